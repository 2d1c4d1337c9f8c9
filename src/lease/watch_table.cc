#include "lease/watch_table.h"

#include <algorithm>

#include "lease/lease_keys.h"

namespace rowan {
namespace {

constexpr size_t kMinSweptWatchCount = 1024;

bool IsWatchable(const OperationTarget& target) {
  return target.kind != OperationTarget::kSource && target.kind != OperationTarget::kEntry;
}

}  // namespace

LeaseGrant WatchTable::Grant(LeaseHolderId holder, VolumeId volume, const WatchInodeQuery& query) {
  if (watches_.size() >= std::max(2 * size_after_sweep_, kMinSweptWatchCount)) {
    absl::erase_if(watches_, [this](const Watch& watch) { return !IsInUse(watch); });
    size_after_sweep_ = watches_.size();
  }
  const LeaseKey key = GetWatchedKey(volume, query);
  const LeaseGrant grant = grantor_.Grant(holder, {GetWatchKey(key, query.session)});
  if (grant.holder) watches_.emplace(key, query.session);
  return grant;
}

void WatchTable::RecordArrival(VolumeId volume) {
  const TimePoint now = runtime_.Now();
  std::erase_if(arrival_deadlines_, [now](const auto& entry) { return entry.second <= now; });
  arrival_deadlines_[volume] = now + kLeaseDuration;
}

bool WatchTable::IsInUse(const Watch& watch) { return grantor_.IsInUse(GetWatchKey(watch.first, watch.second)); }

void WatchTable::AppendForeignWatches(const Mutation& mutation, bool is_for_write_lease,
                                      std::vector<Watch>& watches) const {
  if (watches_.empty() || (is_for_write_lease && !mutation.requests_write_lease)) return;
  const auto append_watches = [&](LeaseKey key) {
    for (auto watch = watches_.lower_bound({key, SessionId()}); watch != watches_.end() && watch->first == key;
         ++watch) {
      if (watch->second != mutation.session) watches.push_back(*watch);
    }
  };
  for (const OperationTarget& target : GetProperties(mutation.operation).targets) {
    if (!IsWatchable(target)) continue;
    append_watches(GetContentKey(mutation.volume, target.inode));
    if (is_for_write_lease || target.kind != OperationTarget::kContent) {
      append_watches(GetPermissionsKey(mutation.volume, target.inode));
    }
  }
}

Task<> WatchTable::RevokeForWriteLeases(std::span<const Mutation> mutations) {
  std::vector<Watch> watches;
  for (const Mutation& mutation : mutations) AppendForeignWatches(mutation, /*is_for_write_lease=*/true, watches);
  return RevokeWatches(std::move(watches));
}

bool WatchTable::PreventsWriteLease(const Mutation& mutation) {
  std::vector<Watch> watches;
  AppendForeignWatches(mutation, /*is_for_write_lease=*/true, watches);
  return std::ranges::any_of(watches, [this](const Watch& watch) { return IsInUse(watch); });
}

Task<> WatchTable::RevokeForChanges(std::span<const Mutation> mutations,
                                    std::span<const Result<MutationResult>> results) {
  std::vector<Watch> watches;
  TimePoint arrival_deadline = runtime_.Now();
  for (size_t index = 0; index < mutations.size(); ++index) {
    if (!results[index].ok()) continue;
    const Mutation& mutation = mutations[index];
    AppendForeignWatches(mutation, /*is_for_write_lease=*/false, watches);
    const auto deadline = arrival_deadlines_.find(mutation.volume);
    if (deadline != arrival_deadlines_.end() && deadline->second > arrival_deadline &&
        std::ranges::any_of(GetProperties(mutation.operation).targets, IsWatchable)) {
      arrival_deadline = deadline->second;
    }
  }
  co_await RevokeWatches(std::move(watches));
  if (const TimePoint now = runtime_.Now(); now < arrival_deadline) co_await runtime_.Sleep(arrival_deadline - now);
}

Task<> WatchTable::RevokeForKeys(VolumeId volume, std::span<const LeaseKey> keys) {
  std::vector<Watch> watches;
  for (const LeaseKey key : keys) {
    for (auto watch = watches_.lower_bound({key, SessionId()}); watch != watches_.end() && watch->first == key;
         ++watch) {
      watches.push_back(*watch);
    }
  }
  co_await RevokeWatches(std::move(watches));
  const auto deadline = arrival_deadlines_.find(volume);
  if (const TimePoint now = runtime_.Now(); deadline != arrival_deadlines_.end() && now < deadline->second) {
    co_await runtime_.Sleep(deadline->second - now);
  }
}

// A watch that an earlier change is still revoking counts too: its holder reads the inode before it acknowledges.
Task<> WatchTable::RevokeWatches(std::vector<Watch> watches) {
  if (watches.empty()) co_return;
  std::vector<LeaseKey> keys;
  keys.reserve(watches.size());
  for (const auto& [key, session] : watches) grantor_.Revoke(keys.emplace_back(GetWatchKey(key, session)));
  co_await WaitForAcknowledgements(std::move(keys));
  for (const Watch& watch : watches) {
    if (!IsInUse(watch)) watches_.erase(watch);
  }
}

void WatchTable::StartRevokingAll() {
  if (!watches_.empty()) grantor_.Revoke(kAllLeaseKeys);
}

Task<> WatchTable::RevokeAll() {
  if (watches_.empty()) co_return;
  StartRevokingAll();
  co_await WaitForAcknowledgements(std::vector(1, kAllLeaseKeys));
}

// The revocations that have begun by now are complete at the deadline. Later ones must not prolong the wait.
Task<> WatchTable::WaitForAcknowledgements(std::vector<LeaseKey> keys) {
  const TimePoint deadline = runtime_.Now() + kLeaseDuration;
  while (runtime_.Now() < deadline && grantor_.IsRevoking(keys)) co_await grantor_.WaitForProgress();
}

}  // namespace rowan
