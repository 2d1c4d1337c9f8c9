// Verified payload in memory, as disjoint runs of whole blocks. A run is present from the start of its fetch, so that
// concurrent misses share it, and it owns its allocation, so that it pins no network frame.
//
// Eviction is segmented LRU: a run is protected once it has been hit, so a scan displaces only unprotected runs.
// Large fetched runs wait for that hit in a short queue of their own, so that a stream reuses the same memory instead
// of faulting in the whole cache (journal/page-faults.md).
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <array>
#include <boost/intrusive/list.hpp>
#include <memory>
#include <vector>

#include "base/buffer.h"
#include "base/status.h"
#include "rpc/schema/object.h"
#include "runtime/task.h"

namespace rowan {

class Mailbox;

// Not thread-safe: see SharedBlockCache.
class BlockCache {
 public:
  static constexpr uint32_t kMaxRunBytes = 256 * kKiB;

  static constexpr uint32_t kMinStreamedRunBytes = 128 * kKiB;
  static constexpr size_t kMaxStreamedBytes = 64 * kMiB;

  enum class Segment : uint8_t { kStreamed, kUnprotected, kProtected };

  // A task that waits for a pending run. Only the loop of `mailbox` may notify `completed`.
  struct RunWaiter {
    std::shared_ptr<Mailbox> mailbox;
    WaitQueue completed;
  };

  struct Run : internal::ListHook {
    // Whole blocks. `data` is shorter if the object ends first.
    ObjectRange range;
    bool is_pending = true;
    Segment segment = Segment::kUnprotected;
    Result<Buffer> data;
    std::vector<std::shared_ptr<RunWaiter>> waiters;
  };

  // A full cache admits a short read only if the same miss has occurred recently: most blocks are not read again before
  // they would be evicted, and caching one costs as much as fetching it. A block that was just overwritten is admitted
  // at once, because each version of a hot block gets only a few reads.
  enum class Admission : uint8_t { kAlways, kIfRepeated };

  enum class RunState : uint8_t {
    kComplete,
    kPending,
    kReserved,     // The run is new, and covers as much of the range as it can. The caller must pass it to Complete.
    kNotAdmitted,  // No run overlaps the range, and `run` is null.
  };

  struct Lookup {
    RunState state;
    std::shared_ptr<Run> run;
  };

  explicit BlockCache(size_t capacity_bytes, size_t max_streamed_bytes = kMaxStreamedBytes)
      : capacity_bytes_(capacity_bytes), max_streamed_bytes_(std::min(max_streamed_bytes, capacity_bytes / 4)) {}

  // Finds the run that contains the first byte of `range`.
  Lookup FindOrReserve(const ObjectRange& range, Admission admission = Admission::kAlways);
  // A run that failed leaves the cache. A write that is cached is not part of a stream.
  void Complete(const std::shared_ptr<Run>& run, Result<Buffer> data, bool is_write = false);

  size_t size_bytes() const { return queues_[0].size_bytes + queues_[1].size_bytes + queues_[2].size_bytes; }

 private:
  struct RunReference {
    uint32_t offset;
    uint32_t end_offset;
    std::shared_ptr<Run> run;
  };
  struct Queue {
    // Starts with the least recently used run.
    internal::IntrusiveList<Run> runs;
    size_t size_bytes = 0;
  };
  struct NewestObject {
    Generation generation;
    uint64_t sequence = 0;
  };

  bool IsRecentlyWritten(const ObjectId& object);
  // Records a miss, and returns whether to cache it.
  bool Admit(const ObjectRange& range);
  static size_t GetCost(const Run& run);
  Queue& GetQueue(Segment segment) { return queues_[static_cast<size_t>(segment)]; }
  void MoveToSegment(Run& run, Segment segment);
  void Protect(Run& run);
  // Short reads leave many small runs. For a long read, fetching them once more is cheaper than visiting each every
  // time.
  void EvictIfFragmented(const ObjectRange& range);
  void EvictOldest(Segment segment) { Evict(GetQueue(segment).runs.front()); }
  void Evict(Run& victim);
  void Erase(const Run& run);

  size_t capacity_bytes_;
  size_t max_streamed_bytes_;
  std::array<Queue, 3> queues_;
  // Fingerprints of recent misses, by hash.
  std::vector<uint16_t> recent_misses_;
  // Among the objects of misses, by generation.
  std::array<NewestObject, 128> newest_objects_;
  // Sorted by offset.
  absl::flat_hash_map<ObjectId, absl::InlinedVector<RunReference, 1>> runs_;
};

}  // namespace rowan
