#include "fuse/device/directory_offsets.h"

namespace rowan {
namespace {

constexpr uint64_t kMaxShortOffset = INT32_MAX;
constexpr uint64_t kFirstOffset = 4;  // Above those of "." and "..".
constexpr uint64_t kExactFlag = 1;
constexpr uint64_t kBucketCount = (kMaxShortOffset - kFirstOffset) / 2;
constexpr uint64_t kCookiesPerBucket = INT64_MAX / kBucketCount + 1;
// A directory with a million entries needs about 500.
constexpr size_t kMaxExactCookies = 65536;

}  // namespace

DirectoryOffsets::DirectoryOffsets(RetainedMemory* memory)
    : memory_(memory), records_(TakeInheritedRecords(memory, RecordKind::kDirectoryCookie)) {
  for (const RetainedRecord& record : records_) {
    const auto cookie = record.Load<uint64_t>();
    exact_cookies_by_bucket_[cookie / kCookiesPerBucket] = cookie;
  }
}

std::optional<uint64_t> DirectoryOffsets::AssignOffset(std::span<const DirectoryEntry> page, size_t index,
                                                       bool is_last_page) {
  const uint64_t cookie = page[index].cookie;
  const uint64_t bucket = cookie / kCookiesPerBucket;
  const uint64_t bucket_offset = kFirstOffset + 2 * bucket;
  const bool has_next = index + 1 < page.size();
  if (has_next ? page[index + 1].cookie / kCookiesPerBucket != bucket : is_last_page) return bucket_offset;
  // A page's only entry cannot wait, because an empty reply ends the listing.
  if (!has_next && index > 0) return std::nullopt;
  if (records_.size() < kMaxExactCookies && exact_cookies_by_bucket_.try_emplace(bucket, cookie).second) {
    records_.emplace_back(memory_, RecordKind::kDirectoryCookie).Store(cookie);
  }
  const auto found = exact_cookies_by_bucket_.find(bucket);
  return found != exact_cookies_by_bucket_.end() && found->second == cookie ? bucket_offset | kExactFlag : cookie;
}

uint64_t DirectoryOffsets::GetCookie(uint64_t offset) const {
  if (offset < kFirstOffset || offset > kMaxShortOffset) return offset;
  const uint64_t bucket = (offset - kFirstOffset) / 2;
  const auto found = exact_cookies_by_bucket_.find(bucket);
  if ((offset & kExactFlag) == 0) return (bucket + 1) * kCookiesPerBucket - 1;
  // An NFS client may have the offset from another mount. Repeating an entry is then safer than skipping the next.
  return found != exact_cookies_by_bucket_.end() ? found->second : bucket * kCookiesPerBucket;
}

}  // namespace rowan
