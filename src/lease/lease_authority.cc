#include "lease/lease_authority.h"

#include <algorithm>

namespace rowan {
namespace {

constexpr size_t kChangeTimeSlotCount = 65521;  // Prime, so that every bit of a key counts.

}  // namespace

LeaseAuthority::LeaseAuthority(Runtime& runtime, LeaseOptions options, bool has_predecessor)
    : runtime_(runtime),
      options_(options),
      grantor_(runtime),
      predecessor_expiry_time_(runtime.Now() + (has_predecessor ? kLeaseTerm : Duration::zero())),
      change_times_(kChangeTimeSlotCount, TimePoint::min()) {}

std::optional<LeaseGrant> LeaseAuthority::Grant(LeaseHolderId holder, LeaseKeys keys) {
  if (!keys.subject || !grants_leases_) return std::nullopt;
  TimePoint change_time = std::max(GetChangeTime(keys.subject), last_total_change_time_);
  if (keys.entry) change_time = std::max(change_time, GetChangeTime(keys.entry));
  const TimePoint applied_time = change_start_times_.empty() ? runtime_.Now() : *change_start_times_.begin();
  if (change_time >= applied_time - options_.quiet_period) return std::nullopt;
  return grantor_.Grant(holder, keys);
}

Task<> LeaseAuthority::RevokeKeys(const KeyLister& list_keys) {
  while (true) {
    const std::vector<LeaseKey> keys = list_keys();
    MarkChanged(keys);
    for (const LeaseKey key : keys) grantor_.Revoke(key);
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

void LeaseAuthority::MarkChanged(const std::vector<LeaseKey>& keys) {
  const TimePoint now = runtime_.Now();
  for (const LeaseKey key : keys) (key == kAllLeaseKeys ? last_total_change_time_ : GetChangeTime(key)) = now;
}

}  // namespace rowan
