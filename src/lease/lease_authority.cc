#include "lease/lease_authority.h"

#include <algorithm>

namespace rowan {
namespace {

constexpr size_t kHistorySlotCount = 65521;  // Prime, so that every bit of a key counts.

}  // namespace

LeaseAuthority::LeaseAuthority(Runtime& runtime, LeaseOptions options, Duration predecessor_silence)
    : runtime_(runtime),
      options_(options),
      grantor_(runtime),
      predecessor_expiry_time_(runtime.Now() + kLeaseTerm - predecessor_silence),
      histories_(kHistorySlotCount) {}

std::optional<LeaseGrant> LeaseAuthority::Grant(LeaseHolderId holder, LeaseKeys keys) {
  if (!keys.subject || !grants_leases_ || !IsQuiet(keys.subject) || (keys.entry && !IsQuiet(keys.entry))) {
    return std::nullopt;
  }
  return grantor_.Grant(holder, keys);
}

bool LeaseAuthority::IsQuiet(LeaseKey key) {
  const KeyHistory& history = GetHistory(key);
  const TimePoint applied_time = change_start_times_.empty() ? runtime_.Now() : *change_start_times_.begin();
  const Duration quiet_period =
      std::min(std::max(history.quiet_period, options_.first_quiet_period), options_.quiet_period);
  return std::max(history.change_time, last_total_change_time_) < applied_time - quiet_period;
}

Task<> LeaseAuthority::RevokeKeys(const KeyLister& list_keys) {
  while (true) {
    const std::vector<LeaseKey> keys = list_keys();
    MarkChanged(keys);
    for (const LeaseKey key : keys) {
      if (grantor_.Revoke(key)) MarkRevoked(key);
    }
    if (const Duration remaining = predecessor_expiry_time_ - runtime_.Now();
        !keys.empty() && remaining > Duration::zero()) {
      co_await runtime_.Sleep(remaining);
    } else if (grantor_.IsRevoking(keys)) {
      co_await grantor_.WaitForProgress();
    } else {
      co_return;
    }
  }
}

void LeaseAuthority::MarkRevoked(LeaseKey key) {
  KeyHistory& history = GetHistory(key);
  const TimePoint now = runtime_.Now();
  const bool is_repeated = std::exchange(history.revocation_time, now) > now - 2 * options_.quiet_period;
  history.quiet_period =
      is_repeated ? std::min(2 * history.quiet_period, options_.quiet_period) : options_.first_quiet_period;
}

void LeaseAuthority::MarkChanged(const std::vector<LeaseKey>& keys) {
  const TimePoint now = runtime_.Now();
  for (const LeaseKey key : keys) (key == kAllLeaseKeys ? last_total_change_time_ : GetHistory(key).change_time) = now;
}

}  // namespace rowan
