#include "rpc/client_throttle.h"

#include <algorithm>
#include <utility>

#include "rpc/schema/rate_limit_names.h"
#include "runtime/task.h"

namespace rowan {
namespace {

// The idle time that a client may make up for.
constexpr double kBurstSeconds = 0.25;
constexpr Duration kMinMeasurementInterval = 250ms;
// Beyond this count, further hosts share the account of their default limit, and so do further users.
constexpr size_t kMaxAccountCount = 16384;
// For an account of a default limit. It is longer than a request can wait for tokens.
constexpr Duration kAccountIdleTimeout = 60s;

}  // namespace

void ClientThrottle::Bucket::Charge(double amount, uint64_t amount_per_second) {
  if (amount_per_second == 0) return;
  const double cost = amount / static_cast<double>(amount_per_second);
  balance -= cost;
  used += cost;
}

void ClientThrottle::Account::Refill(TimePoint now) {
  // Another thread may have read the clock later and taken the lock first.
  now = std::max(now, refill_time);
  const double elapsed_seconds = ConvertToSeconds(now - std::exchange(refill_time, now));
  for (Bucket* bucket : {&requests, &bytes}) {
    bucket->balance = std::min(bucket->balance + elapsed_seconds * share, kBurstSeconds * share);
  }
}

const RateLimit* ClientThrottle::FindLimit(const std::string& key) const {
  auto found = limits_.find(key);
  if (const size_t colon = key.find(':'); found == limits_.end() && colon != std::string::npos) {
    found = limits_.find(key.substr(0, colon + 1).append(kDefaultLimitSuffix));
  }
  return found != limits_.end() ? &found->second : nullptr;
}

void ClientThrottle::SetLimits(const RateLimits& limits) {
  const std::lock_guard lock(mutex_);
  limits_ = limits;
  absl::erase_if(accounts_, [&](const auto& entry) {
    const RateLimit* limit = FindLimit(entry.first);
    return limit == nullptr || *limit != entry.second.limit;
  });
  for (const auto& [key, limit] : limits) accounts_[key].limit = limit;
  const auto has_prefix = [&](std::string_view prefix) {
    return std::ranges::any_of(limits, [&](const auto& entry) { return entry.first.starts_with(prefix); });
  };
  has_limits_ = !limits.empty();
  has_host_limits_ = has_prefix(kHostLimitPrefix);
  has_user_limits_ = has_prefix(kUserLimitPrefix);
}

ClientThrottle::Accounts ClientThrottle::GetAccounts(const PeerIdentity& peer, uint32_t user_id) {
  Accounts accounts;
  if (const auto found = accounts_.find(peer.name); found != accounts_.end()) accounts.push_back(&found->second);
  // A server's request is made for a host that has already been charged, or for none.
  if (peer.role == Role::kServer) return accounts;
  const auto add_account = [&](std::string_view prefix, const std::string& name) {
    std::string key = std::string(prefix) + name;
    auto found = accounts_.find(key);
    if (found == accounts_.end()) {
      const RateLimit* limit = FindLimit(key);
      if (limit == nullptr) return;
      if (accounts_.size() >= kMaxAccountCount) key = std::string(prefix).append(kDefaultLimitSuffix);
      found = accounts_.try_emplace(key, Account{.limit = *limit}).first;
    }
    accounts.push_back(&found->second);
  };
  if (has_host_limits_ && !peer.host_name.empty()) add_account(kHostLimitPrefix, peer.host_name);
  if (has_user_limits() && user_id != kUnknownUserId) add_account(kUserLimitPrefix, std::to_string(user_id));
  return accounts;
}

Duration ClientThrottle::TryAcquire(const PeerIdentity& peer, uint32_t user_id, size_t byte_count, TimePoint now) {
  const std::lock_guard lock(mutex_);
  const Accounts accounts = GetAccounts(peer, user_id);
  double delay_seconds = 0;
  for (Account* account : accounts) {
    account->Refill(now);
    if (const double balance = std::min(account->requests.balance, account->bytes.balance); balance < 0) {
      account->has_delayed = true;
      delay_seconds = std::max(delay_seconds, -balance / account->share);
    }
  }
  if (delay_seconds > 0) return std::chrono::ceil<Duration>(std::chrono::duration<double>(delay_seconds));
  for (Account* account : accounts) {
    account->requests.Charge(1, account->limit.requests_per_second);
    account->bytes.Charge(static_cast<double>(byte_count), account->limit.bytes_per_second);
  }
  return {};
}

void ClientThrottle::ChargeBytes(const PeerIdentity& peer, uint32_t user_id, int64_t byte_count) {
  if (!has_limits()) return;
  const std::lock_guard lock(mutex_);
  for (Account* account : GetAccounts(peer, user_id)) {
    account->bytes.Charge(static_cast<double>(byte_count), account->limit.bytes_per_second);
  }
}

RateUsages ClientThrottle::MeasureUsage(TimePoint now) {
  const std::lock_guard lock(mutex_);
  if (now - measurement_time_ >= kMinMeasurementInterval) {
    const double seconds = ConvertToSeconds(now - std::exchange(measurement_time_, now));
    for (auto& [name, account] : accounts_) {
      const double used =
          std::max({std::exchange(account.requests.used, 0), std::exchange(account.bytes.used, 0), 0.0});
      const bool has_delayed = std::exchange(account.has_delayed, false);
      // A server that is paying off a large request uses its share, although it starts nothing.
      const double share = has_delayed && used == 0 ? account.share : std::min(used / seconds, account.share);
      account.usage = {static_cast<uint64_t>(share * RateUsage::kWholeLimit), share > 0, has_delayed};
    }
    absl::erase_if(accounts_, [&](const auto& entry) {
      return now > entry.second.refill_time + kAccountIdleTimeout && !limits_.contains(entry.first);
    });
  }
  RateUsages usages;
  for (const auto& [name, account] : accounts_) {
    if (account.usage.server_count > 0) usages.emplace(name, account.usage);
  }
  return usages;
}

void ClientThrottle::UpdateShares(const RateUsages& usage_of_other_servers) {
  const std::lock_guard lock(mutex_);
  for (auto& [name, account] : accounts_) {
    const auto found = usage_of_other_servers.find(name);
    const RateUsage others = found == usage_of_other_servers.end() ? RateUsage() : found->second;
    const double own_share = static_cast<double>(account.usage.used_share) / RateUsage::kWholeLimit;
    const double unused_share = 1 - own_share - static_cast<double>(others.used_share) / RateUsage::kWholeLimit;
    account.share = std::max(own_share + unused_share / static_cast<double>(others.delaying_server_count + 1),
                             1 / static_cast<double>(others.server_count + 1));
  }
}

}  // namespace rowan
