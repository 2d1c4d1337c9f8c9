#include "rpc/client_throttle.h"

#include <algorithm>
#include <utility>

namespace rowan {
namespace {

// The idle time that a client may make up for.
constexpr double kBurstSeconds = 0.25;
constexpr Duration kMinMeasurementInterval = 250ms;

}  // namespace

void ClientThrottle::Bucket::Charge(double amount, uint64_t amount_per_second) {
  if (amount_per_second == 0) return;
  const double cost = amount / static_cast<double>(amount_per_second);
  balance -= cost;
  used += cost;
}

void ClientThrottle::SetLimits(const RateLimits& limits) {
  const std::lock_guard lock(mutex_);
  absl::erase_if(clients_, [&](const auto& entry) {
    const auto limit = limits.find(entry.first);
    return limit == limits.end() || limit->second != entry.second.limit;
  });
  for (const auto& [name, limit] : limits) clients_[name].limit = limit;
  has_limits_ = !limits.empty();
}

Duration ClientThrottle::TryAcquire(const std::string& client_name, size_t byte_count, TimePoint now) {
  const std::lock_guard lock(mutex_);
  const auto found = clients_.find(client_name);
  if (found == clients_.end()) return {};
  Client& client = found->second;
  // Another thread may have read the clock later and taken the lock first.
  now = std::max(now, client.refill_time);
  const double elapsed_seconds = ConvertToSeconds(now - std::exchange(client.refill_time, now));
  for (Bucket* bucket : {&client.requests, &client.bytes}) {
    bucket->balance = std::min(bucket->balance + elapsed_seconds * client.share, kBurstSeconds * client.share);
  }
  if (const double balance = std::min(client.requests.balance, client.bytes.balance); balance < 0) {
    client.has_delayed = true;
    return std::chrono::ceil<Duration>(std::chrono::duration<double>(-balance / client.share));
  }
  client.requests.Charge(1, client.limit.requests_per_second);
  client.bytes.Charge(static_cast<double>(byte_count), client.limit.bytes_per_second);
  return {};
}

void ClientThrottle::ChargeBytes(const std::string& client_name, int64_t byte_count) {
  if (!has_limits()) return;
  const std::lock_guard lock(mutex_);
  if (const auto found = clients_.find(client_name); found != clients_.end()) {
    found->second.bytes.Charge(static_cast<double>(byte_count), found->second.limit.bytes_per_second);
  }
}

RateUsages ClientThrottle::MeasureUsage(TimePoint now) {
  const std::lock_guard lock(mutex_);
  if (now - measurement_time_ >= kMinMeasurementInterval) {
    const double seconds = ConvertToSeconds(now - std::exchange(measurement_time_, now));
    for (auto& [name, client] : clients_) {
      const double used = std::max({std::exchange(client.requests.used, 0), std::exchange(client.bytes.used, 0), 0.0});
      const bool has_delayed = std::exchange(client.has_delayed, false);
      // A server that is paying off a large request uses its share, although it starts nothing.
      const double share = has_delayed && used == 0 ? client.share : std::min(used / seconds, client.share);
      client.usage = {static_cast<uint64_t>(share * RateUsage::kWholeLimit), share > 0, has_delayed};
    }
  }
  RateUsages usages;
  for (const auto& [name, client] : clients_) {
    if (client.usage.server_count > 0) usages.emplace(name, client.usage);
  }
  return usages;
}

void ClientThrottle::UpdateShares(const RateUsages& usage_of_other_servers) {
  const std::lock_guard lock(mutex_);
  for (auto& [name, client] : clients_) {
    const auto found = usage_of_other_servers.find(name);
    const RateUsage others = found == usage_of_other_servers.end() ? RateUsage() : found->second;
    const double own_share = static_cast<double>(client.usage.used_share) / RateUsage::kWholeLimit;
    const double unused_share = 1 - own_share - static_cast<double>(others.used_share) / RateUsage::kWholeLimit;
    client.share = std::max(own_share + unused_share / static_cast<double>(others.delaying_server_count + 1),
                            1 / static_cast<double>(others.server_count + 1));
  }
}

}  // namespace rowan
