// Layout: magic, checksum of the remainder (8 bytes, little-endian), format version (1 byte), value. A padded record
// has the value's size (2 bytes, little-endian) before the value, and zeros after it, so only its first sector changes.
#include "runtime/record_file.h"

#include <boost/endian/conversion.hpp>

#include "base/check.h"
#include "base/checksum.h"

namespace rowan {
namespace {

constexpr std::string_view kMagic = "ROWANREC";
constexpr size_t kChecksumSize = sizeof(uint64_t);
constexpr size_t kHeaderSize = kMagic.size() + kChecksumSize;
constexpr uint8_t kFormatVersion = 1;
constexpr uint8_t kPaddedFormatVersion = 2;
constexpr size_t kMaxPaddedValueSize = kPageBytes - kHeaderSize - 1 - sizeof(uint16_t);

std::string EncodeHeader(std::string_view body) {
  const uint64_t checksum = boost::endian::native_to_little(ComputeChecksum(body));
  return std::string(kMagic).append(reinterpret_cast<const char*>(&checksum), kChecksumSize);
}

}  // namespace

std::string EncodeRecordFile(std::string bytes) {
  bytes.insert(bytes.begin(), static_cast<char>(kFormatVersion));
  return EncodeHeader(bytes) + bytes;
}

Task<Status> OverwriteRecordBytes(File& file, std::string bytes, Durability durability) {
  const Buffer record = Buffer::Copy(EncodeRecordFile(std::move(bytes)));
  if (file.GetSize() > record.size()) ROWAN_CO_RETURN_IF_ERROR(co_await file.Truncate(record.size()));
  co_return co_await file.Write(0, record, durability);
}

Task<Status> OverwriteRecordPage(File& file, std::string_view bytes) {
  ROWAN_CHECK(bytes.size() <= kMaxPaddedValueSize);
  std::string body{static_cast<char>(kPaddedFormatVersion), static_cast<char>(bytes.size()),
                   static_cast<char>(bytes.size() >> 8)};
  body.append(bytes).resize(kPageBytes - kHeaderSize);
  return file.WriteUncachedOnWorker(0, Buffer::Copy(EncodeHeader(body) + body));
}

Task<Status> SaveRecordBytes(Disk& disk, std::string path, std::string bytes) {
  const std::string temporary_path = path + ".tmp";
  ROWAN_CO_ASSIGN_OR_RETURN(const auto file, co_await disk.OpenFile(temporary_path, Disk::OpenMode::kCreateIfMissing));
  ROWAN_CO_RETURN_IF_ERROR(co_await OverwriteRecordBytes(*file, std::move(bytes)));
  co_return co_await disk.Rename(temporary_path, path);
}

Task<Result<std::string>> LoadRecordBytes(Disk& disk, std::string path) {
  ROWAN_CO_ASSIGN_OR_RETURN(const auto file, co_await disk.OpenFile(path, Disk::OpenMode::kExisting));
  ROWAN_CO_ASSIGN_OR_RETURN(const Buffer content, co_await file->Read(0, file->GetSize()));
  if (content.size() <= kHeaderSize || !content.view().starts_with(EncodeHeader(content.view().substr(kHeaderSize)))) {
    co_return MakeError(ErrorCode::kCorrupt, "record file {:?} is corrupt: wrong magic or checksum", path);
  }
  const auto version = static_cast<uint8_t>(content.view()[kHeaderSize]);
  const std::string_view value = content.view().substr(kHeaderSize + 1);
  if (version == kFormatVersion) co_return std::string(value);
  if (version != kPaddedFormatVersion || content.size() != kPageBytes) {
    co_return MakeError(ErrorCode::kNotSupported,
                        "record file {:?} has format version {}; this build reads version {}, and {} in one page", path,
                        version, kFormatVersion, kPaddedFormatVersion);
  }
  const size_t value_size = boost::endian::load_little_u16(reinterpret_cast<const unsigned char*>(value.data()));
  co_return std::string(value.substr(sizeof(uint16_t), value_size));
}

}  // namespace rowan
