#include "runtime/posix/rocksdb_table.h"

#include <fcntl.h>

#include <boost/endian/conversion.hpp>

#include "base/checksum.h"
#include "base/codec.h"
#include "base/units.h"
#include "runtime/file_descriptor.h"

namespace rowan {
namespace {

// A table ends with the properties block, the index of the meta blocks, and the footer.
constexpr size_t kTailBytes = 16 * kKiB;
constexpr std::string_view kPropertiesKey = "rocksdb.properties";
// After each block: the compression type, which is 0 for this one, and the low half of the block's XXH3.
constexpr size_t kTrailerBytes = 5;

uint32_t LoadInteger(const char* bytes) {
  return boost::endian::load_little_u32(reinterpret_cast<const unsigned char*>(bytes));
}

}  // namespace

Status CheckTableProperties(const std::string& path) {
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  const off_t file_size = file.is_valid() ? lseek(file.get(), 0, SEEK_END) : 0;
  if (file_size <= 0) return {};
  std::string tail(std::min<size_t>(file_size, kTailBytes), '\0');
  const uint64_t tail_offset = file_size - tail.size();
  if (pread(file.get(), tail.data(), tail.size(), static_cast<off_t>(tail_offset)) != std::ssize(tail)) return {};

  // The key occurs last in the index of the meta blocks, followed by the block's offset and size.
  const size_t key_offset = tail.rfind(kPropertiesKey);
  if (key_offset == std::string::npos) return {};
  Decoder handle(std::string_view(tail).substr(key_offset + kPropertiesKey.size()));
  const uint64_t offset = handle.ReadVarint() - tail_offset;
  const uint64_t size = handle.ReadVarint();
  if (offset > key_offset || size > key_offset - offset || key_offset - offset - size < kTrailerBytes) return {};

  const uint32_t expected = LoadInteger(tail.data() + offset + size + 1);
  // Zeros are a page that an interrupted flush did not write.
  if (expected == 0 || expected == static_cast<uint32_t>(ComputeChecksum({tail.data() + offset, size}))) return {};
  return MakeError(ErrorCode::kCorrupt, "table {:?} has a checksum mismatch in its properties block", path);
}

}  // namespace rowan
