#include "lease/lease_authority.h"

#include <algorithm>

namespace rowan {
namespace {

constexpr size_t kHistorySlotCount = 65521;  // Prime, so that every bit of a key counts.
constexpr size_t kMaxListedChangeCount = 16;

}  // namespace

LeaseAuthority::LeaseAuthority(Runtime& runtime, LeaseOptions options, Duration predecessor_silence)
    : runtime_(runtime),
      options_(options),
      grantor_(runtime),
      predecessor_expiry_time_(runtime.Now() + kLeaseDuration - predecessor_silence),
      histories_(kHistorySlotCount) {}

std::optional<LeaseGrant> LeaseAuthority::Grant(LeaseHolderId holder, LeaseKeys keys) {
  if (!keys.subject || !MayGrant() || !IsQuiet(keys.subject) || (keys.entry && !IsQuiet(keys.entry))) {
    return std::nullopt;
  }
  return grantor_.Grant(holder, keys);
}

std::vector<std::optional<LeaseGrant>> LeaseAuthority::GrantAfterChange(LeaseHolderId holder,
                                                                        std::span<const LeaseKeys> requests) {
  const absl::flat_hash_set<LeaseKey> unapplied_keys = ListUnappliedKeys();
  const bool grants_any = MayGrant() && !unapplied_keys.contains(kAllLeaseKeys);
  const auto is_grantable = [&](LeaseKey key) {
    const KeyHistory& history = GetHistory(key);
    return !unapplied_keys.contains(key) && history.revocation_time < runtime_.Now() - GetQuietPeriod(history);
  };
  std::vector<std::optional<LeaseGrant>> grants;
  for (const LeaseKeys& keys : requests) {
    const bool is_granted =
        grants_any && keys.subject && is_grantable(keys.subject) && (!keys.entry || is_grantable(keys.entry));
    grants.push_back(is_granted ? std::optional(grantor_.Grant(holder, keys)) : std::nullopt);
  }
  return grants;
}

// An inode that exists now can come behind a name only by a change that lists it now, so no key is missed.
absl::flat_hash_set<LeaseKey> LeaseAuthority::ListUnappliedKeys() const {
  if (unapplied_changes_.size() > kMaxListedChangeCount) return {kAllLeaseKeys};
  absl::flat_hash_set<LeaseKey> keys;
  for (const UnappliedChange& change : unapplied_changes_) {
    for (const LeaseKey key : (*change.list_keys)()) keys.insert(key);
  }
  return keys;
}

bool LeaseAuthority::RevokeAll() {
  suspension_end_time_ = runtime_.Now() + kLeaseDuration;
  grantor_.Revoke(kAllLeaseKeys);
  return !grantor_.IsAnyKeyInUse();
}

void LeaseAuthority::EndWaitForPredecessor() {
  predecessor_expiry_time_ = TimePoint::min();
  predecessor_expired_.NotifyAll();
}

Duration LeaseAuthority::GetQuietPeriod(const KeyHistory& history) const {
  return std::min(std::max(history.quiet_period, options_.first_quiet_period), options_.quiet_period);
}

bool LeaseAuthority::IsQuiet(LeaseKey key) {
  const KeyHistory& history = GetHistory(key);
  const TimePoint applied_time = unapplied_changes_.empty() ? runtime_.Now() : unapplied_changes_.front().start_time;
  return std::max(history.change_time, last_total_change_time_) < applied_time - GetQuietPeriod(history);
}

Task<> LeaseAuthority::RevokeKeys(const KeyLister& list_keys) {
  for (bool is_first_round = true;; is_first_round = false) {
    const std::vector<LeaseKey> keys = list_keys();
    MarkChanged(keys);
    for (const LeaseKey key : keys) {
      // Only watches are granted meanwhile. Their holders acquire them again before each acknowledgement.
      if (key == kAllLeaseKeys && !is_first_round) continue;
      if (grantor_.Revoke(key)) MarkRevoked(key);
    }
    if (!keys.empty() && runtime_.Now() < predecessor_expiry_time_) {
      co_await WaitUntil(runtime_, predecessor_expired_, predecessor_expiry_time_);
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
