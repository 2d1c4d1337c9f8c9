// Verified payload in memory, as disjoint runs of whole blocks. A run is present from the start of its fetch, so that
// concurrent misses share it, and it owns its allocation, so that it pins no network frame.
//
// Eviction is segmented LRU: a run is protected once it has been hit, so a scan displaces only unprotected runs.
#pragma once

#include <absl/container/btree_map.h>

#include <boost/intrusive/list.hpp>
#include <memory>

#include "base/buffer.h"
#include "base/status.h"
#include "rpc/schema/object.h"
#include "runtime/task.h"

namespace rowan {

class BlockCache {
 public:
  static constexpr uint32_t kMaxRunBytes = 256 * kKiB;

  struct Run : internal::ListHook {
    // Whole blocks. `data` is shorter if the object ends first.
    ObjectRange range;
    bool is_pending = true;
    bool is_protected = false;
    Result<Buffer> data;
    WaitQueue completed;
  };

  explicit BlockCache(size_t capacity_bytes) : capacity_bytes_(capacity_bytes) {}

  // The run that contains the first byte of `range`, and whether it is new. A new run is pending and covers as much of
  // `range` as it can; the caller must pass it to Complete.
  std::pair<std::shared_ptr<Run>, bool> FindOrReserve(const ObjectRange& range);
  // Wakes the run's waiters. A run that failed leaves the cache.
  void Complete(const std::shared_ptr<Run>& run, Result<Buffer> data);

  size_t size_bytes() const { return size_bytes_; }

 private:
  struct Key {
    uint64_t sequence;
    uint64_t generation;
    uint64_t volume;
    uint32_t end_offset;
    auto operator<=>(const Key&) const = default;
  };

  static Key MakeKey(const ObjectId& object, uint32_t end_offset);
  static size_t GetCost(const Run& run);
  void Protect(Run& run);
  void Erase(const Run& run);

  size_t capacity_bytes_;
  size_t size_bytes_ = 0;
  size_t protected_bytes_ = 0;
  // Both start with the least recently used run.
  internal::IntrusiveList<Run> unprotected_runs_;
  internal::IntrusiveList<Run> protected_runs_;
  absl::btree_map<Key, std::shared_ptr<Run>> runs_;
};

}  // namespace rowan
