// Converts between the cookies of a volume's directory entries, which are 63-bit hashes, and the offsets of READDIR,
// which must fit into 31 bits for a 32-bit program without large file support (journal/32-bit-programs.md).
//
// An offset names one of about 2^30 buckets of cookies, and a listing continues after that bucket. If the next entry is
// in the same bucket, the offset instead names the entry's exact cookie, which is kept for the lifetime of the mount.
// If that is impossible, the offset is the cookie itself. So no listing ever skips or repeats an entry.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <span>
#include <vector>

#include "client/state/retained_memory.h"
#include "rpc/schema/query.h"

namespace rowan {

class DirectoryOffsets {
 public:
  // Takes over the exact cookies of the mount's previous process. `memory` may be null.
  explicit DirectoryOffsets(RetainedMemory* memory);

  // The offset that follows `page[index]`. nullopt if it depends on the next page, and so must wait for the next reply.
  std::optional<uint64_t> AssignOffset(std::span<const DirectoryEntry> page, size_t index, bool is_last_page);
  // The `after_cookie` with which a listing continues at `offset`. Offset 0 is the start.
  uint64_t GetCookie(uint64_t offset) const;

 private:
  RetainedMemory* memory_;
  absl::flat_hash_map<uint64_t, uint64_t> exact_cookies_by_bucket_;
  std::vector<RetainedRecord> records_;
};

}  // namespace rowan
