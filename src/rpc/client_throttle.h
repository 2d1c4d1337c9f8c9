// Enforces this server's share of each client name's RateLimit, with token buckets. All threads of a server may use it.
//
// The shares follow the demand: a server keeps what it has used, takes a part of what all have left unused, and may
// always have an equal share. So they approach max-min fairness within a few heartbeats (journal/rate-limits.md).
#pragma once

#include <absl/container/btree_map.h>

#include <atomic>
#include <mutex>

#include "base/units.h"
#include "rpc/schema/rate_limit.h"

namespace rowan {

class ClientThrottle {
 public:
  void SetLimits(const RateLimits& limits);
  bool has_limits() const { return has_limits_.load(std::memory_order_relaxed); }

  // Returns zero if the request may start, and counts it. Otherwise returns the least time until one may start.
  Duration TryAcquire(const std::string& client_name, size_t byte_count, TimePoint now);
  // Corrects the `byte_count` of an admitted request, upward or downward.
  void ChargeBytes(const std::string& client_name, int64_t byte_count);

  // This server's usage, for the clients that have had any. It is measured anew at most four times per second.
  RateUsages MeasureUsage(TimePoint now);
  void UpdateShares(const RateUsages& usage_of_other_servers);

 private:
  // In seconds at the whole limit's rate.
  struct Bucket {
    void Charge(double amount, uint64_t amount_per_second);

    double balance = 0;  // It may be negative, so that a request of any size can start.
    double used = 0;     // Since `measurement_time_`.
  };

  struct Client {
    RateLimit limit;
    double share = 1;
    Bucket requests;
    Bucket bytes;
    TimePoint refill_time;
    bool has_delayed = false;  // Since `measurement_time_`.
    RateUsage usage;
  };

  std::atomic<bool> has_limits_ = false;
  std::mutex mutex_;
  absl::btree_map<std::string, Client> clients_;
  TimePoint measurement_time_;
};

}  // namespace rowan
