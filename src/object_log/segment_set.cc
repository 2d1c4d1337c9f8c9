#include "object_log/segment_set.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>

namespace rowan {
namespace {

constexpr std::string_view kFormatVersion = "v1";

}  // namespace

std::string SegmentSet::GetPath(SegmentNumber number, uint64_t salt) const {
  return fmt::format("{}/{:012}.{}.{}", directory_, number, salt, kFormatVersion);
}

Task<Status> SegmentSet::Load() {
  ROWAN_CO_ASSIGN_OR_RETURN(const auto names, co_await runtime_.disk().ListDirectory(directory_));
  for (const std::string& name : names) {
    const std::vector<std::string> fields = absl::StrSplit(name, '.');
    SegmentNumber number = 0;
    uint64_t salt = 0;
    if (fields.size() != 3 || !absl::SimpleAtoi(fields[0], &number) || !absl::SimpleAtoi(fields[1], &salt)) continue;
    if (fields[2] != kFormatVersion) {
      co_return MakeError(ErrorCode::kNotSupported, "segment {:?} in {:?} has format version {:?}; expected {:?}", name,
                          directory_, fields[2], kFormatVersion);
    }
    if (!segments_.contains(number)) ROWAN_CO_RETURN_IF_ERROR(co_await Add(number, salt, Disk::OpenMode::kExisting));
    RaiseNextNumber(number + 1);
  }
  co_return Status();
}

Task<Status> SegmentSet::Add(SegmentNumber number, uint64_t salt, Disk::OpenMode mode) {
  ROWAN_CO_ASSIGN_OR_RETURN(const std::shared_ptr<File> file,
                            co_await runtime_.disk().OpenFile(GetPath(number, salt), mode));
  segments_[number].salt = salt;
  SetSize(number, file->GetSize());
  open_files_.Insert(number, file);
  co_return Status();
}

Task<Result<std::shared_ptr<File>>> SegmentSet::Open(SegmentNumber number) {
  if (const auto* file = open_files_.Find(number)) co_return *file;
  if (const auto found = segments_.find(number); found != segments_.end()) {
    auto opened = co_await runtime_.disk().OpenFile(GetPath(number, found->second.salt), Disk::OpenMode::kExisting);
    if (opened.ok()) {
      const std::shared_ptr<File> file = *std::move(opened);
      if (segments_.contains(number)) open_files_.Insert(number, file);
      co_return file;
    }
    if (opened.code() != ErrorCode::kNotFound) co_return opened.status();
  }
  co_return MakeError(ErrorCode::kCorrupt, "segment {} is missing from {:?}", number, directory_);
}

Task<Result<SegmentNumber>> SegmentSet::Create(CachePolicy policy, bool has_large_writes) {
  const SegmentNumber number = next_number_++;
  const uint64_t salt = runtime_.GetRandom();
  // Creating a file syncs the directory, which a rename has done already.
  const auto mode = spares_.empty() ? Disk::OpenMode::kCreateIfMissing : Disk::OpenMode::kExisting;
  if (!spares_.empty()) {
    // A spare keeps its cached pages. Large writes leave large folios, each of which a small write dirties as a whole.
    const SegmentNumber spare = std::ranges::min(spares_, {}, [&](SegmentNumber candidate) {
      const Segment& segment = segments_.at(candidate);
      const bool is_alike = segment.policy == policy && segment.has_large_writes == has_large_writes;
      return std::pair(!is_alike, segment.policy == CachePolicy::kCached);
    });
    const Segment& recycled = segments_.at(spare);
    has_large_writes |= recycled.policy == CachePolicy::kCached && recycled.has_large_writes;
    const std::string spare_path = GetPath(spare, recycled.salt);
    Forget(spare);
    ROWAN_CO_RETURN_IF_ERROR(co_await runtime_.disk().Rename(spare_path, GetPath(number, salt)));
  }
  ROWAN_CO_RETURN_IF_ERROR(co_await Add(number, salt, mode));
  segments_.at(number).policy = policy;
  segments_.at(number).has_large_writes = has_large_writes;
  co_return number;
}

Task<Status> SegmentSet::Remove(SegmentNumber number) {
  const auto found = segments_.find(number);
  if (found == segments_.end()) co_return Status();
  RemoveSpare(number);
  ROWAN_CO_RETURN_IF_ERROR(co_await runtime_.disk().Remove(GetPath(number, found->second.salt)));
  Forget(number);
  co_return Status();
}

void SegmentSet::SetSize(SegmentNumber number, uint64_t size) {
  total_bytes_ += size - std::exchange(segments_.at(number).size, size);
  changed_segments_.insert(number);
}

void SegmentSet::AddSpare(SegmentNumber number) {
  if (spares_.insert(number).second) spare_bytes_ += segments_.at(number).size;
  changed_segments_.insert(number);
}

void SegmentSet::RemoveSpare(SegmentNumber number) {
  if (spares_.erase(number) > 0) spare_bytes_ -= segments_.at(number).size;
  changed_segments_.insert(number);
}

void SegmentSet::ClearSpares() {
  while (!spares_.empty()) RemoveSpare(*spares_.begin());
}

void SegmentSet::Forget(SegmentNumber number) {
  RemoveSpare(number);
  SetSize(number, 0);
  segments_.erase(number);
  open_files_.Erase(number);
}

}  // namespace rowan
