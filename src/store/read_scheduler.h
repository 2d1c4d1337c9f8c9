// Gives a store's disk to the hosts' reads first, and what is left to repair and scrubbing (journal/disk-priority.md).
//
// A host's read never waits here for a background read. While hosts read, one background read runs at a time, which
// bounds their delay on a disk that serves requests in turn. A disk with a quota of operations instead is fast until
// the quota is spent, so the rate of background reads also falls until few of the hosts' reads are slow. It has a lower
// bound, so a repair always ends.
#pragma once

#include <array>

#include "base/buffer.h"
#include "runtime/synchronization.h"

namespace rowan {

// The highest first. The rate limit does not apply to kUrgent.
enum class BackgroundPriority : uint8_t { kUrgent, kRepair, kScrub };

class ReadScheduler {
 public:
  static constexpr size_t kMaxHostReadCount = 96;
  // A read that has waited longer fails with kOverloaded, because its caller would not wait for the disk too.
  static constexpr Duration kMaxHostWait = 1s;
  static constexpr Duration kMaxRepairWait = 15s;

  explicit ReadScheduler(Runtime& runtime) : runtime_(runtime) { tasks_.Spawn(GrantBackgroundReads()); }

  template <typename T>
  Task<Result<T>> RunHostRead(Task<Result<T>> read) {
    const TimePoint start_time = runtime_.Now();
    std::optional<Semaphore::Permit> permit = host_permits_.TryAcquire();
    if (!permit) {
      permit = co_await host_permits_.Acquire();
      if (runtime_.Now() > start_time + kMaxHostWait) co_return RefuseRead(kMaxHostWait);
    }
    last_host_read_time_ = start_time;
    Result<T> result = co_await read;
    RecordHostRead(runtime_.Now() - start_time);
    co_return result;
  }

  Task<Result<Buffer>> RunBackgroundRead(BackgroundPriority priority, Task<Result<Buffer>> read);

 private:
  struct Request : internal::ListHook {
    std::optional<Semaphore::Permit> permit;
    WaitQueue granted;
  };

  // Events per second, in the last complete window.
  class RateMeter {
   public:
    void RecordEvent(TimePoint now);
    double GetRate(TimePoint now);

   private:
    TimePoint window_start_time_;
    double event_count_ = 0;
    double rate_ = 0;
  };

  Status RefuseRead(Duration max_wait);
  void RecordHostRead(Duration latency);
  bool AreHostsReading() const;
  double GetMinBackgroundRate();
  Task<> GrantBackgroundReads();
  // Completes when a background read is waiting, and the rate limit allows it.
  Task<> WaitForStartableRequest();

  static constexpr size_t kMaxBackgroundReadCount = 8;

  Runtime& runtime_;
  Semaphore host_permits_{kMaxHostReadCount};
  Semaphore background_permits_{kMaxBackgroundReadCount};
  std::array<internal::IntrusiveList<Request>, 3> requests_by_priority_;
  WaitQueue request_added_;
  TimePoint last_host_read_time_ = TimePoint::min();
  TimePoint last_grant_time_ = TimePoint::min();
  RateMeter host_meter_;
  RateMeter background_meter_;
  // A running estimate of the median of background reads. Unlike the hosts' reads, they seldom hit the page cache.
  Duration typical_latency_ = 1ms;
  double max_background_rate_ = 0;
  bool is_slow_start_ = true;
  TaskGroup tasks_;
};

}  // namespace rowan
