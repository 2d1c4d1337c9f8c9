// A leader's leases for one Raft term. It grants only keys that no unapplied entry can touch, and that are unlikely to
// be revoked soon. It lets no change be appended until the key's leases, and all of earlier leaders, have ended.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <functional>
#include <list>
#include <vector>

#include "lease/watch_table.h"

namespace rowan {

struct LeaseOptions {
  // How long a key must have been unchanged to be leased, if changes keep revoking it.
  Duration quiet_period = 2s;
  // Most keys change in one burst and are then read, so the period starts here and doubles with repeated revocations.
  Duration first_quiet_period = 100ms;
};

class LeaseAuthority {
 public:
  // The keys that a change affects, judging by the applied state. It is called again after each wait.
  using KeyLister = std::function<std::vector<LeaseKey>()>;

  // Create it when the term begins. Earlier leaders have granted and renewed nothing for `predecessor_silence`.
  LeaseAuthority(Runtime& runtime, LeaseOptions options, Duration predecessor_silence = {});

  // For an answer that was just read from confirmed state. Its keys must have been unchanged for their quiet period.
  std::optional<LeaseGrant> Grant(LeaseHolderId holder, LeaseKeys keys);
  // As Grant for each element, but the keys need not be quiet, because the caller expects no revocation: the holder has
  // changed them itself and returns them with its next change, their writer has finished, or writes leave them alone.
  // They must not have been revoked lately, as they are where several hosts take turns.
  std::vector<std::optional<LeaseGrant>> GrantAfterChange(LeaseHolderId holder, std::span<const LeaseKeys> requests);
  // For a WatchInodeQuery that was just answered from confirmed state.
  std::optional<LeaseGrant> GrantWatch(LeaseHolderId holder, VolumeId volume, const WatchInodeQuery& query) {
    return MayGrant() ? std::optional(watches_.Grant(holder, volume, query)) : std::nullopt;
  }
  WatchTable& watches() { return watches_; }
  void HandleReturn(const LeaseReturn& lease_return) { grantor_.HandleReturn(lease_return); }
  Task<Result<LeaseUpdate>> HandleSync(LeaseSync sync) { return grantor_.HandleSync(sync); }

  // Before a leadership transfer: starts to revoke every lease, and grants none for a while. Returns true once all
  // those of this term have ended.
  bool RevokeAll();
  // Includes those of earlier leaders.
  bool HaveAllLeasesEnded() { return runtime_.Now() >= predecessor_expiry_time_ && !grantor_.IsAnyKeyInUse(); }
  // Requires that HaveAllLeasesEnded was true for the previous term, after its end.
  void EndWaitForPredecessor();

  // Runs `proposal` once no lease on its keys is left. The proposal must fail unless this term still lasts.
  template <typename T>
  Task<T> RunChange(KeyLister list_keys, Task<T> proposal) {
    const Change change(*this, list_keys);
    co_await RevokeKeys(list_keys);
    T result = co_await proposal;
    // The entry may still apply, at a time that nothing here will notice.
    if (GetStatus(result).code == ErrorCode::kOutcomeUnknown) {
      grants_leases_ = false;
      watches_.StartRevokingAll();
    }
    // An entry that moved a name makes later ones, whose keys were listed before it applied, affect other keys. Marking
    // its keys now keeps them from being leased until those entries have applied too.
    MarkChanged(list_keys());
    co_return result;
  }

 private:
  struct KeyHistory {
    TimePoint change_time = TimePoint::min();
    TimePoint revocation_time = TimePoint::min();
    Duration quiet_period{};  // As of `revocation_time`.
  };

  struct UnappliedChange {
    TimePoint start_time;
    const KeyLister* list_keys = nullptr;
  };

  // Registers a change as unapplied while it exists.
  class Change {
   public:
    Change(LeaseAuthority& authority, const KeyLister& list_keys)
        : authority_(authority),
          position_(authority.unapplied_changes_.insert(authority.unapplied_changes_.end(),
                                                        {authority.runtime_.Now(), &list_keys})) {}
    Change(const Change&) = delete;
    Change& operator=(const Change&) = delete;
    ~Change() { authority_.unapplied_changes_.erase(position_); }

   private:
    LeaseAuthority& authority_;
    std::list<UnappliedChange>::iterator position_;
  };

  Duration GetQuietPeriod(const KeyHistory& history) const;
  bool MayGrant() const { return grants_leases_ && runtime_.Now() >= suspension_end_time_; }
  bool IsQuiet(LeaseKey key);
  // Every key that an unapplied change can touch; kAllLeaseKeys if listing them would take too long.
  absl::flat_hash_set<LeaseKey> ListUnappliedKeys() const;
  Task<> RevokeKeys(const KeyLister& list_keys);
  void MarkRevoked(LeaseKey key);
  void MarkChanged(const std::vector<LeaseKey>& keys);
  KeyHistory& GetHistory(LeaseKey key) { return histories_[key.value() % histories_.size()]; }

  Runtime& runtime_;
  LeaseOptions options_;
  LeaseGrantor grantor_;
  WatchTable watches_{runtime_, grantor_};
  TimePoint predecessor_expiry_time_;
  WaitQueue predecessor_expired_;
  TimePoint suspension_end_time_ = TimePoint::min();
  bool grants_leases_ = true;
  // By key hash, so that it has a fixed size. A collision only delays a grant.
  std::vector<KeyHistory> histories_;
  TimePoint last_total_change_time_ = TimePoint::min();
  std::list<UnappliedChange> unapplied_changes_;  // Oldest first.
};

}  // namespace rowan
