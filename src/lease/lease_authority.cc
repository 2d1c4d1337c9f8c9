#include "lease/lease_authority.h"

#include <algorithm>

namespace rowan {
namespace {

constexpr size_t kMinHistorySlotCount = 64 * 1024;
constexpr size_t kMaxHistorySlotCount = 4 * 1024 * 1024;
// The table doubles when more than this part of it is marked in one period. A change marks each key twice, so about
// one grant in 160 is then refused by a collision within the first quiet period.
constexpr size_t kSlotsPerMark = 8;
constexpr Duration kMarkPeriod = 1s;

}  // namespace

LeaseAuthority::LeaseAuthority(Runtime& runtime, LeaseOptions options, Duration predecessor_silence)
    : runtime_(runtime),
      options_(options),
      grantor_(runtime, LeaseGrantor::HolderKind::kRelay, options.max_lease_count),
      predecessor_expiry_time_(runtime.Now() + kLeaseDuration - predecessor_silence),
      histories_(kMinHistorySlotCount) {}

std::optional<LeaseGrant> LeaseAuthority::Grant(LeaseHolderId holder, LeaseKeys keys, VolumeId volume,
                                                std::optional<TimePoint> settled_time) {
  if (!keys.subject || !MayGrant()) return std::nullopt;
  const TimePoint time = settled_time ? *settled_time : GetSettledTime();
  if (!IsQuiet(keys.subject, volume, time) || (keys.entry && !IsQuiet(keys.entry, volume, time))) return std::nullopt;
  return grantor_.Grant(holder, keys, GetLeaseScope(volume));
}

std::optional<LeaseGrant> LeaseAuthority::GrantAfterChange(LeaseHolderId holder, LeaseKeys keys, VolumeId volume,
                                                           std::optional<TimePoint> settled_time,
                                                           bool allows_contended_entry) {
  const auto is_grantable = [&](LeaseKey key) {
    if (settled_time && GetChangeTime(key, volume) >= *settled_time) return false;
    return !unapplied_key_counts_.contains(key) && ((allows_contended_entry && key == keys.entry) || !IsContended(key));
  };
  if (!keys.subject || !MayGrant() || !is_grantable(keys.subject) || (keys.entry && !is_grantable(keys.entry))) {
    return std::nullopt;
  }
  const LeaseKey scope = GetLeaseScope(volume);
  return unapplied_key_counts_.contains(scope) ? std::nullopt : std::optional(grantor_.Grant(holder, keys, scope));
}

std::optional<LeaseGrant> LeaseAuthority::GrantTree(LeaseHolderId holder, VolumeId volume, InodeId root,
                                                    std::optional<TimePoint> settled_time) {
  // The changes that have started before the first call have listed no keys of trees.
  const TimePoint first_time = first_tree_times_.try_emplace(volume, runtime_.Now()).first->second;
  if (first_time >= settled_time.value_or(GetSettledTime())) return std::nullopt;
  return Grant(holder, {GetTreeKey(volume, root)}, volume, settled_time);
}

bool LeaseAuthority::RevokeAll() {
  suspension_end_time_ = runtime_.Now() + kLeaseDuration;
  grantor_.Revoke(kAllLeaseKeys);
  return grantor_.IsIdle();
}

void LeaseAuthority::EndWaitForPredecessor() {
  predecessor_expiry_time_ = TimePoint::min();
  predecessor_expired_.NotifyAll();
}

Duration LeaseAuthority::GetQuietPeriod(const KeyHistory& history) const {
  return std::min(std::max(history.quiet_period, options_.first_quiet_period), options_.quiet_period);
}

TimePoint LeaseAuthority::GetSettledTime() const {
  return unapplied_changes_.empty() ? runtime_.Now() : unapplied_changes_.front().start_time;
}

TimePoint LeaseAuthority::GetChangeTime(LeaseKey key, VolumeId volume) {
  const auto found = volume_change_times_.find(volume);
  return std::max(GetHistory(key).change_time, found != volume_change_times_.end() ? found->second : TimePoint::min());
}

bool LeaseAuthority::IsQuiet(LeaseKey key, VolumeId volume, TimePoint settled_time) {
  return GetChangeTime(key, volume) < settled_time - GetQuietPeriod(GetHistory(key));
}

LeaseAuthority::ChangePosition LeaseAuthority::AddChange(KeyLister list_keys, std::optional<CommitKeys> keys,
                                                         VolumeId volume) {
  UnappliedChange& change = unapplied_changes_.emplace_back(runtime_.Now(), std::move(list_keys), volume);
  if (keys) change.name_keys = std::move(keys->name_keys);
  unknown_names_count_ += !keys;
  SetKeys(change, keys ? std::move(keys->keys) : change.list_keys());
  return std::prev(unapplied_changes_.end());
}

void LeaseAuthority::RemoveChange(ChangePosition position) {
  SetKeys(*position, {});
  unknown_names_count_ -= !position->name_keys;
  unapplied_changes_.erase(position);
}

void LeaseAuthority::SetKeys(UnappliedChange& change, std::vector<LeaseKey> keys) {
  for (const LeaseKey key : keys) {
    ROWAN_CHECK(key != kAllLeaseKeys);
    ++unapplied_key_counts_[key];
  }
  for (const LeaseKey key : std::exchange(change.keys, std::move(keys))) {
    if (const auto found = unapplied_key_counts_.find(key); --found->second == 0) unapplied_key_counts_.erase(found);
  }
}

std::vector<RevocationRounds::SharedRound> LeaseAuthority::StartRevocations(std::span<const LeaseKey> keys) {
  for (const LeaseKey key : keys) {
    if (grantor_.Revoke(key)) MarkContended(key);
  }
  std::vector<RevocationRounds::SharedRound> pending = rounds().ListRounds(keys);
  if (!pending.empty()) MarkChanged(keys);
  return pending;
}

Task<> LeaseAuthority::RevokeKeys(UnappliedChange& change) {
  if (change.volume) {
    MarkVolumeChanged(change.volume);
    co_await grantor_.RevokeScope(GetLeaseScope(change.volume));
    co_await rounds().WaitForRounds(rounds().ListRoundsOfScope(GetLeaseScope(change.volume)));
  }
  for (;; SetKeys(change, change.list_keys())) {
    std::vector<RevocationRounds::SharedRound> pending = StartRevocations(change.keys);
    MarkChanged(change.keys);
    if (!change.keys.empty() && runtime_.Now() < predecessor_expiry_time_) {
      co_await WaitUntil(runtime_, predecessor_expired_, predecessor_expiry_time_);
    } else if (!pending.empty()) {
      co_await rounds().WaitForRounds(std::move(pending));
    } else {
      co_return;
    }
  }
}

// An entry that moved a name makes later ones, whose keys were listed before it applied, affect other keys. Marking its
// keys now keeps Grant from leasing them until those entries have applied too. For GrantAfterChange, those entries list
// their keys again: an inode that exists now can come behind a name only by a change that lists it now.
void LeaseAuthority::MarkApplied(UnappliedChange& change) {
  if (change.volume) MarkVolumeChanged(change.volume);
  const bool has_names = !change.name_keys || !change.name_keys->empty();
  MarkChanged(has_names ? change.list_keys() : change.keys);
  if (!has_names || change.keys.empty()) return;
  SetKeys(change, {});
  std::vector<LeaseKey> shared_names = change.name_keys.value_or(std::vector<LeaseKey>());
  std::erase_if(shared_names, [this](LeaseKey key) { return !unapplied_key_counts_.contains(key); });
  if (shared_names.empty() && unknown_names_count_ == 0) return;
  for (UnappliedChange& other : unapplied_changes_) {
    if (&other == &change || (other.name_keys && other.name_keys->empty())) continue;
    if (!change.name_keys || !other.name_keys ||
        std::ranges::find_first_of(shared_names, *other.name_keys) != shared_names.end()) {
      SetKeys(other, other.list_keys());
    }
  }
}

bool LeaseAuthority::IsContended(LeaseKey key) {
  const KeyHistory& history = GetHistory(key);
  return history.revocation_time >= runtime_.Now() - GetQuietPeriod(history);
}

void LeaseAuthority::MarkContended(LeaseKey key) {
  KeyHistory& history = GetHistory(key);
  const TimePoint now = runtime_.Now();
  const bool is_repeated = std::exchange(history.revocation_time, now) > now - 2 * options_.quiet_period;
  history.quiet_period =
      is_repeated ? std::min(2 * history.quiet_period, options_.quiet_period) : options_.first_quiet_period;
}

void LeaseAuthority::MarkChanged(std::span<const LeaseKey> keys) {
  const TimePoint now = runtime_.Now();
  if (now >= mark_period_end_time_) {
    mark_period_end_time_ = now + kMarkPeriod;
    mark_count_ = 0;
  }
  mark_count_ += keys.size();
  if (const size_t size = histories_.size(); mark_count_ > size / kSlotsPerMark && size < kMaxHistorySlotCount) {
    // Both slots that a key can have now start with the history of its old one.
    histories_.resize(2 * size);
    std::copy_n(histories_.begin(), size, histories_.begin() + static_cast<ptrdiff_t>(size));
  }
  for (const LeaseKey key : keys) __builtin_prefetch(&GetHistory(key), /*rw=*/1);
  for (const LeaseKey key : keys) GetHistory(key).change_time = now;
}

void LeaseAuthority::MarkVolumeChanged(VolumeId volume) { volume_change_times_[volume] = runtime_.Now(); }

}  // namespace rowan
