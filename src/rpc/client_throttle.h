// Enforces this server's share of each RateLimit, with token buckets. A request must pass the limits of its client
// name, its host and its user. All threads of a server may use it.
//
// The shares follow the demand: a server keeps what it has used, takes a part of what all have left unused, and may
// always have an equal share. So they approach max-min fairness within a few heartbeats (journal/rate-limits.md).
#pragma once

#include <absl/container/inlined_vector.h>
#include <absl/container/node_hash_map.h>

#include <atomic>
#include <mutex>

#include "base/units.h"
#include "rpc/schema/rate_limit.h"
#include "runtime/network.h"

namespace rowan {

class ClientThrottle {
 public:
  void SetLimits(const RateLimits& limits);
  bool has_limits() const { return has_limits_.load(std::memory_order_relaxed); }
  bool has_user_limits() const { return has_user_limits_.load(std::memory_order_relaxed); }

  // Returns zero if the request may start, and counts it. Otherwise returns the least time until one may start.
  Duration TryAcquire(const PeerIdentity& peer, uint32_t user_id, size_t byte_count, TimePoint now);
  // Corrects the `byte_count` of an admitted request, upward or downward.
  void ChargeBytes(const PeerIdentity& peer, uint32_t user_id, int64_t byte_count);

  // This server's usage, for the keys that have had any. It is measured anew at most four times per second.
  RateUsages MeasureUsage(TimePoint now);
  void UpdateShares(const RateUsages& usage_of_other_servers);

 private:
  // In seconds at the whole limit's rate.
  struct Bucket {
    void Charge(double amount, uint64_t amount_per_second);

    double balance = 0;  // It may be negative, so that a request of any size can start.
    double used = 0;     // Since `measurement_time_`.
  };

  struct Account {
    void Refill(TimePoint now);

    RateLimit limit;
    double share = 1;
    Bucket requests;
    Bucket bytes;
    TimePoint refill_time;
    bool has_delayed = false;  // Since `measurement_time_`.
    RateUsage usage;
  };

  using Accounts = absl::InlinedVector<Account*, 3>;

  // The limit of `key`, or else the default of its kind; null if there is neither.
  const RateLimit* FindLimit(const std::string& key) const;
  // Creates those that a default limit needs.
  Accounts GetAccounts(const PeerIdentity& peer, uint32_t user_id);

  std::atomic<bool> has_limits_ = false;
  std::atomic<bool> has_user_limits_ = false;
  std::mutex mutex_;
  bool has_host_limits_ = false;
  RateLimits limits_;
  absl::node_hash_map<std::string, Account> accounts_;
  TimePoint measurement_time_;
};

}  // namespace rowan
