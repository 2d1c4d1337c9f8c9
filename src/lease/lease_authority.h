// A leader's leases for one Raft term. It grants only keys that no unapplied entry can touch, and that are unlikely to
// be revoked soon. It lets no change be appended until the key's leases, and all of earlier leaders, have ended.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <list>
#include <vector>

#include "lease/lease_keys.h"
#include "lease/watch_table.h"

namespace rowan {

struct LeaseOptions {
  // How long a key must have been unchanged to be leased, if changes keep revoking it.
  Duration quiet_period = 2s;
  // Most keys change in one burst and are then read, so the period starts here and doubles with repeated revocations.
  Duration first_quiet_period = 100ms;
  size_t max_lease_count = kDefaultMaxLeaseCount;  // As in LeaseGrantor.
};

class LeaseAuthority {
 public:
  // The keys that a change affects, judging by the applied state. None is kAllLeaseKeys: see RunVolumeChange.
  using KeyLister = std::function<std::vector<LeaseKey>()>;
  struct CommitKeys {
    std::vector<LeaseKey> keys;  // What the KeyLister returns now.
    // Those of the directory entries that the commit changes. Only the inodes behind them can make `keys` outdated.
    std::vector<LeaseKey> name_keys;
  };

  // Create it when the term begins. Earlier leaders have granted and renewed nothing for `predecessor_silence`.
  LeaseAuthority(Runtime& runtime, LeaseOptions options, Duration predecessor_silence = {});

  // For an answer that was just read from confirmed state. Its keys must have been unchanged for their quiet period.
  // An answer may also be older, if `settled_time` is a result of GetSettledTime from before it was read.
  std::optional<LeaseGrant> Grant(LeaseHolderId holder, LeaseKeys keys, VolumeId volume = {},
                                  std::optional<TimePoint> settled_time = {});
  // As Grant, but the keys need not be quiet, because the caller expects no revocation: the holder has changed them
  // itself and returns them with its next change, their writer has finished, or writes leave them alone. They must not
  // be contended, except for the entry with `allows_contended_entry`.
  std::optional<LeaseGrant> GrantAfterChange(LeaseHolderId holder, LeaseKeys keys, VolumeId volume = {},
                                             std::optional<TimePoint> settled_time = {},
                                             bool allows_contended_entry = false);
  // A key is contended for a quiet period after each revocation, as where several hosts take turns, and after this.
  void MarkContended(LeaseKey key);
  bool IsContended(LeaseKey key);
  // Grants GetTreeKey, without which an answer under a path grant gets no lease. The arguments are as for Grant.
  std::optional<LeaseGrant> GrantTree(LeaseHolderId holder, VolumeId volume, InodeId root,
                                      std::optional<TimePoint> settled_time);
  // Unless this is true when it starts, a change need not list keys of trees.
  bool MayHaveTreeLeases(VolumeId volume) const { return first_tree_times_.contains(volume); }
  // Every change that has started before this time has applied.
  TimePoint GetSettledTime() const;
  // Starts to move what a grant of `keys` reads into the CPU's cache.
  void Prefetch(LeaseKeys keys) {
    for (const LeaseKey key : {keys.subject, keys.entry}) __builtin_prefetch(&GetHistory(key));
  }
  // For a WatchInodeQuery that was just answered from confirmed state.
  std::optional<LeaseGrant> GrantWatch(LeaseHolderId holder, VolumeId volume, const WatchInodeQuery& query) {
    return MayGrant() ? std::optional(watches_.Grant(holder, volume, query)) : std::nullopt;
  }
  WatchTable& watches() { return watches_; }
  RevocationRounds& rounds() { return grantor_.rounds(); }
  void HandleReturn(const LeaseReturn& lease_return) { grantor_.HandleReturn(lease_return); }
  void RecordRenewal(const LeaseSync& sync) { grantor_.RecordRenewal(sync); }
  Task<Result<LeaseUpdate>> HandleSync(LeaseSync sync) { return grantor_.HandleSync(std::move(sync)); }

  // Before a leadership transfer: starts to revoke every lease, and grants none for a while. Returns true once all
  // those of this term have ended.
  bool RevokeAll();
  // Includes those of earlier leaders.
  bool HaveAllLeasesEnded() { return runtime_.Now() >= predecessor_expiry_time_ && grantor_.IsIdle(); }
  // Requires that HaveAllLeasesEnded was true for the previous term, after its end.
  void EndWaitForPredecessor();

  // The first step of RunChange, for a change that follows soon. Returns the rounds for which it would wait now.
  std::vector<RevocationRounds::SharedRound> StartRevocations(std::span<const LeaseKey> keys);

  // Runs `proposal` once no lease on its keys is left. The proposal must fail unless this term still lasts.
  template <typename T>
  Task<T> RunChange(KeyLister list_keys, Task<T> proposal) {
    return RunRegisteredChange(std::move(list_keys), std::nullopt, VolumeId(), std::move(proposal));
  }
  // The same with fewer calls of `list_keys`. Nothing may suspend between the listing of `keys` and this task's start.
  template <typename T>
  Task<T> RunCommit(KeyLister list_keys, CommitKeys keys, Task<T> proposal) {
    return RunRegisteredChange(std::move(list_keys), std::move(keys), VolumeId(), std::move(proposal));
  }
  // The same for a change of any number of the inodes of `volume`. Its watches are left to WatchTable::RevokeVolume.
  template <typename T>
  Task<T> RunVolumeChange(VolumeId volume, Task<T> proposal) {
    const auto list_scope = [volume] { return std::vector{GetLeaseScope(volume)}; };
    return RunRegisteredChange(list_scope, std::nullopt, volume, std::move(proposal));
  }

 private:
  struct KeyHistory {
    TimePoint change_time = TimePoint::min();
    TimePoint revocation_time = TimePoint::min();
    Duration quiet_period{};  // As of `revocation_time`.
  };

  struct UnappliedChange {
    TimePoint start_time;
    KeyLister list_keys;
    VolumeId volume;  // If all of it changes.
    std::vector<LeaseKey> keys;
    std::optional<std::vector<LeaseKey>> name_keys;  // Absent if they are unknown.
  };
  using ChangePosition = std::list<UnappliedChange>::iterator;

  // Registers a change as unapplied while it exists.
  class Change {
   public:
    Change(LeaseAuthority& authority, ChangePosition position) : authority_(authority), position_(position) {}
    Change(const Change&) = delete;
    Change& operator=(const Change&) = delete;
    ~Change() { authority_.RemoveChange(position_); }
    UnappliedChange& operator*() const { return *position_; }

   private:
    LeaseAuthority& authority_;
    ChangePosition position_;
  };

  template <typename T>
  Task<T> RunRegisteredChange(KeyLister list_keys, std::optional<CommitKeys> keys, VolumeId volume, Task<T> proposal) {
    const Change change(*this, AddChange(std::move(list_keys), std::move(keys), volume));
    co_await RevokeKeys(*change);
    T result = co_await proposal;
    // The entry may still apply, at a time that nothing here will notice.
    if (GetStatus(result).code == ErrorCode::kOutcomeUnknown) {
      grants_leases_ = false;
      watches_.StartRevokingAll();
    }
    MarkApplied(*change);
    co_return result;
  }

  ChangePosition AddChange(KeyLister list_keys, std::optional<CommitKeys> keys, VolumeId volume);
  void RemoveChange(ChangePosition position);
  void SetKeys(UnappliedChange& change, std::vector<LeaseKey> keys);
  Task<> RevokeKeys(UnappliedChange& change);
  void MarkApplied(UnappliedChange& change);

  Duration GetQuietPeriod(const KeyHistory& history) const;
  bool MayGrant() const {
    return grants_leases_ && (suspension_end_time_ == TimePoint::min() || runtime_.Now() >= suspension_end_time_);
  }
  bool IsQuiet(LeaseKey key, VolumeId volume, TimePoint settled_time);
  TimePoint GetChangeTime(LeaseKey key, VolumeId volume);
  void MarkChanged(std::span<const LeaseKey> keys);
  void MarkVolumeChanged(VolumeId volume);
  // The lowest bit of a key is no part of its hash.
  KeyHistory& GetHistory(LeaseKey key) { return histories_[(key.value() >> 1) & (histories_.size() - 1)]; }

  Runtime& runtime_;
  LeaseOptions options_;
  LeaseGrantor grantor_;
  WatchTable watches_{runtime_, grantor_};
  TimePoint predecessor_expiry_time_;
  WaitQueue predecessor_expired_;
  TimePoint suspension_end_time_ = TimePoint::min();
  bool grants_leases_ = true;
  // By key hash. A collision only delays a grant. The size is a power of 2, and grows with the rate of changes.
  std::vector<KeyHistory> histories_;
  TimePoint mark_period_end_time_ = TimePoint::min();
  size_t mark_count_ = 0;                              // In that period.
  std::map<VolumeId, TimePoint> volume_change_times_;  // Of each volume's last RunVolumeChange.
  std::map<VolumeId, TimePoint> first_tree_times_;     // Of each volume's first GrantTree.
  std::list<UnappliedChange> unapplied_changes_;       // Oldest first.
  size_t unknown_names_count_ = 0;                     // Of those, how many have no `name_keys`.
  absl::flat_hash_map<LeaseKey, uint32_t> unapplied_key_counts_;
};

}  // namespace rowan
