#include "lease/watch_table.h"

#include <algorithm>

#include "lease/lease_keys.h"

namespace rowan {
namespace {

constexpr size_t kMinSweptWatchCount = 1024;
// A probe adds a round trip to the file's watchers to a write. Between probes, the notices of the writes themselves end
// the watches of readers that have closed the file.
constexpr Duration kProbeInterval = 2s;
constexpr size_t kMaxProbedFileCount = 64 * 1024;

bool IsWatchable(const OperationTarget& target) {
  return target.kind != OperationTarget::kSource && target.kind != OperationTarget::kEntry;
}

}  // namespace

WatchTable::WatchTable(Runtime& runtime, LeaseGrantor& grantor)
    : runtime_(runtime), grantor_(grantor), probes_(kMaxProbedFileCount) {}

LeaseGrant WatchTable::Grant(LeaseHolderId holder, VolumeId volume, const WatchInodeQuery& query) {
  has_granted_ = true;
  const LeaseKey key = GetWatchedKey(volume, query);
  if (query.is_shared || !query.session) {
    return grantor_.Grant(holder, {GetSharedWatchKey(key)}, GetWatchScope(volume), query.session);
  }
  if (session_watches_.size() >= std::max(2 * size_after_sweep_, kMinSweptWatchCount)) {
    absl::erase_if(session_watches_,
                   [this](const Watch& watch) { return !grantor_.IsInUse(GetWatchKey(watch.first, watch.second)); });
    size_after_sweep_ = session_watches_.size();
  }
  const LeaseGrant grant = grantor_.Grant(holder, {GetWatchKey(key, query.session)}, GetWatchScope(volume));
  if (grant.holder) session_watches_.emplace(key, query.session);
  return grant;
}

void WatchTable::RecordArrival(VolumeId volume) {
  const TimePoint now = runtime_.Now();
  std::erase_if(arrival_deadlines_, [now](const auto& entry) { return entry.second <= now; });
  arrival_deadlines_[volume] = now + kLeaseDuration;
}

TimePoint WatchTable::GetArrivalDeadline(VolumeId volume) const {
  const auto found = arrival_deadlines_.find(volume);
  return found != arrival_deadlines_.end() ? found->second : TimePoint::min();
}

bool WatchTable::MayHaveWatches(VolumeId volume) const {
  return has_granted_ && (!grantor_.rounds().empty() || grantor_.HasScope(GetWatchScope(volume)));
}

// A watch that an earlier change is still revoking counts too: its holder reads the inode before it acknowledges.
void WatchTable::AppendWatches(LeaseKey key, SessionId session, std::vector<Watch>& watches) const {
  if (grantor_.IsWatchedByOthers(GetSharedWatchKey(key), session)) watches.emplace_back(key, SessionId());
  for (auto watch = session_watches_.lower_bound({key, SessionId()});
       watch != session_watches_.end() && watch->first == key; ++watch) {
    if (watch->second != session && grantor_.IsInUse(GetWatchKey(key, watch->second))) watches.push_back(*watch);
  }
}

std::vector<WatchTable::Watch> WatchTable::ListWatchesAgainstWriteLease(const Mutation& mutation) const {
  std::vector<Watch> watches;
  if (!mutation.requests_write_lease || !MayHaveWatches(mutation.volume)) return watches;
  for (const OperationTarget& target : GetProperties(mutation.operation).targets) {
    if (!IsWatchable(target)) continue;
    AppendWatches(GetContentKey(mutation.volume, target.inode), mutation.session, watches);
    AppendWatches(GetPermissionsKey(mutation.volume, target.inode), mutation.session, watches);
  }
  return watches;
}

bool WatchTable::PreventsWriteLease(const Mutation& mutation) const {
  return !ListWatchesAgainstWriteLease(mutation).empty();
}

std::vector<RevocationRounds::SharedRound> WatchTable::StartWriteLeaseProbe(const Mutation& mutation) {
  const std::vector<Watch> watches = ListWatchesAgainstWriteLease(mutation);
  if (watches.empty()) return {};
  std::vector<LeaseKey> keys;
  keys.reserve(watches.size());
  for (const auto& [key, session] : watches) keys.push_back(GetWatchKey(key, session));
  const OperationTargets targets = GetProperties(mutation.operation).targets;
  const LeaseKey file_key = GetContentKey(mutation.volume, std::ranges::find_if(targets, IsWatchable)->inode);
  RevocationRounds& rounds = grantor_.rounds();
  const Probe* probe = probes_.Find(file_key);
  if (probe == nullptr || probe->start_time <= runtime_.Now() - kProbeInterval) {
    const uint64_t first_number = rounds.next_number();
    for (size_t index = 0; index < watches.size(); ++index) {
      if (watches[index].second) {
        grantor_.Revoke(keys[index]);
      } else {
        grantor_.Notify(keys[index], {.session = mutation.session});
      }
    }
    probe = &probes_.Insert(file_key, {runtime_.Now(), {first_number, rounds.next_number()}});
  }
  return rounds.ListRounds(keys, probe->rounds);
}

std::vector<DeferredMutations> WatchTable::StartNotices(std::span<const Mutation> mutations,
                                                        std::span<const Result<MutationResult>> results,
                                                        AttributeReader read_attributes) {
  struct ChangedInode {
    VolumeId volume;
    InodeId inode;
    SessionId session;  // If only one has changed it.
  };
  std::map<LeaseKey, ChangedInode> changed_inodes;  // By the key of the shared watch.
  std::map<std::pair<VolumeId, std::vector<LeaseKey>>, std::vector<uint32_t>> groups;
  RevocationRounds& rounds = grantor_.rounds();
  const uint64_t first_number = rounds.next_number();
  const TimePoint now = runtime_.Now();
  for (uint32_t index = 0; index < mutations.size(); ++index) {
    const Mutation& mutation = mutations[index];
    const bool has_arrived = GetArrivalDeadline(mutation.volume) > now;
    if (!results[index].ok() || !(has_arrived || MayHaveWatches(mutation.volume))) continue;
    const OperationTargets targets = GetProperties(mutation.operation).targets;
    std::vector<LeaseKey> keys;
    for (const OperationTarget& target : targets) {
      if (!IsWatchable(target)) continue;
      std::vector<Watch> watches;
      AppendWatches(GetContentKey(mutation.volume, target.inode), mutation.session, watches);
      if (target.kind != OperationTarget::kContent) {
        AppendWatches(GetPermissionsKey(mutation.volume, target.inode), mutation.session, watches);
      }
      for (const auto& [watched_key, session] : watches) {
        const LeaseKey key = keys.emplace_back(GetWatchKey(watched_key, session));
        if (session) {
          grantor_.Revoke(key);
          continue;
        }
        ChangedInode& changed =
            changed_inodes.try_emplace(key, mutation.volume, target.inode, mutation.session).first->second;
        // The notice has the attributes of one inode, which a collision of two hashes would get wrong.
        if (changed.volume != mutation.volume || changed.inode != target.inode) grantor_.Revoke(key);
        if (changed.session != mutation.session) changed.session = SessionId();
      }
    }
    if (!keys.empty() || (has_arrived && std::ranges::any_of(targets, IsWatchable))) {
      groups[{mutation.volume, std::move(keys)}].push_back(index);
    }
  }
  for (const auto& [key, changed] : changed_inodes) {
    const VersionedAnswer answer = read_attributes(changed.volume, changed.inode);
    if (const Attributes* attributes = GetAttributes(answer.answer)) {
      grantor_.Notify(key, {.session = changed.session, .version = answer.version, .attributes = *attributes});
    } else {
      grantor_.Revoke(key);
    }
  }
  std::vector<DeferredMutations> deferred;
  for (auto& [id, indexes] : groups) {
    deferred.push_back({std::move(indexes), PendingWatches{id.first, id.second, first_number, rounds.next_number()}});
  }
  return deferred;
}

Task<> WatchTable::WaitForWatchers(PendingWatches pending) {
  RevocationRounds& rounds = grantor_.rounds();
  co_await rounds.WaitForRounds(rounds.ListRounds(pending.keys, {pending.begin_round, pending.end_round}));
  const TimePoint deadline = GetArrivalDeadline(pending.volume);
  if (const TimePoint now = runtime_.Now(); now < deadline) co_await runtime_.Sleep(deadline - now);
}

Task<> WatchTable::RevokeForKeys(VolumeId volume, std::span<const LeaseKey> keys) {
  std::vector<Watch> watches;
  for (const LeaseKey key : keys) AppendWatches(key, SessionId(), watches);
  PendingWatches pending{.volume = volume, .begin_round = grantor_.rounds().next_number()};
  for (const auto& [key, session] : watches) grantor_.Revoke(pending.keys.emplace_back(GetWatchKey(key, session)));
  pending.end_round = grantor_.rounds().next_number();
  co_await WaitForWatchers(std::move(pending));
}

Task<> WatchTable::StartRevokingVolume(VolumeId volume) { return grantor_.RevokeScope(GetWatchScope(volume)); }

Task<> WatchTable::RevokeVolume(VolumeId volume) {
  co_await StartRevokingVolume(volume);
  co_await grantor_.rounds().WaitForRounds(grantor_.rounds().ListRoundsOfScope(GetWatchScope(volume)));
}

void WatchTable::StartRevokingAll() {
  if (has_granted_) grantor_.Revoke(kAllLeaseKeys);
}

}  // namespace rowan
