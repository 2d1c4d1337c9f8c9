// Chooses which copies a full site deletes, with the CLOCK algorithm: a cursor cycles through the log's index, and
// deletes the copies that no host has read since it last passed them. The reference bits are indexed by a hash of the
// object, so their memory is bounded, and a collision costs at most one more fetch.
#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "object_log/object_log.h"

namespace rowan {

class EvictionClock {
 public:
  using EvictionHandler = std::function<void(const ObjectId& log_object)>;

  explicit EvictionClock(ObjectLog& log, EvictionHandler on_eviction = [](const ObjectId&) {});

  // `log_object` is the id under which the log has the copy.
  void RecordRead(const ObjectId& log_object) { reference_bits_[GetBitIndex(log_object)] = true; }
  // Advances the cursor by a bounded number of copies, and stops early once it has freed `byte_count` bytes. Returns
  // the bytes freed, which may be 0, or kNoSpace if the log is empty.
  // Calls must not overlap.
  Task<Result<uint64_t>> EvictCopies(uint64_t byte_count);

 private:
  size_t GetBitIndex(const ObjectId& log_object) const;

  ObjectLog& log_;
  EvictionHandler on_eviction_;
  std::vector<bool> reference_bits_;
  std::optional<ObjectId> cursor_;
};

}  // namespace rowan
