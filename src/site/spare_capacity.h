// Decides how fast a site answers prefetches, so that they delay no read that a program waits for
// (journal/spare-capacity.md). All workers share one object, and any thread may call it.
//
// A site does not know its link's rate. So its rate limit grows with its traffic until replies queue, and then returns
// to a fraction of the rate that it has delivered. Prefetches get what reads leave of that limit, and nothing while
// replies queue. Reads are never limited.
#pragma once

#include <absl/container/flat_hash_set.h>

#include "runtime/network.h"
#include "runtime/spin_mutex.h"

namespace rowan {

// What the connections of one worker have done during `duration`.
struct SendSample {
  Duration duration{};
  uint64_t acknowledged_bytes = 0;
  // The connections whose replies have provably taken less than `duration`, and more.
  uint32_t prompt_count = 0;
  uint32_t late_count = 0;
};

class SpareCapacity {
 public:
  // The fields are those of PrefetchResponse.
  struct Decision {
    bool is_admitted() const { return retry_delay == Duration::zero(); }

    uint64_t bytes_per_second = 0;
    Duration retry_delay{};
  };

  // `host` is the identity of a session. Only its address is used, to count the sessions.
  Decision AdmitPrefetch(const PeerIdentity& host, uint64_t byte_count, TimePoint now);
  // For the bytes of every reply that a program waits for.
  void RecordRead(uint64_t byte_count) { read_bytes_.fetch_add(byte_count, std::memory_order_relaxed); }
  void AddSample(const SendSample& sample, TimePoint now);
  // The bytes per second that all prefetches may take together.
  uint64_t GetSpareRate() const;

 private:
  static constexpr double kInitialRateLimit = 32 * kMiB;

  void FinishInterval(Duration duration, TimePoint now);

  std::atomic<uint64_t> read_bytes_ = 0;  // In the current interval.

  // Guards the other members. Rates are in bytes per second.
  mutable SpinMutex mutex_;
  TimePoint interval_start_time_;
  TimePoint last_sample_time_;
  // The sum of the interval's samples. Its `duration` counts only those in which most connections were late.
  SendSample interval_;
  // The sum of `late_count` times `duration`.
  Duration interval_late_time_{};

  // Moving averages.
  double read_rate_ = 0;
  double delivered_rate_ = 0;
  double rate_limit_ = kInitialRateLimit;
  double spare_rate_ = kInitialRateLimit;
  // From when `rate_limit_` may grow again; unset before the first queue.
  std::optional<TimePoint> probe_time_;

  // A token bucket that fills at `spare_rate_`. It may be in debt.
  double token_bytes_ = 0;
  TimePoint refill_time_;

  // The sessions that have asked for a prefetch in the current period, and the count of the previous period.
  absl::flat_hash_set<const PeerIdentity*> hosts_;
  size_t previous_host_count_ = 0;
  TimePoint host_period_end_time_;
};

}  // namespace rowan
