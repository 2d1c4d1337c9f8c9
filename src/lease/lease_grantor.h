// Who holds which lease, and the revocations and notices on their way to the holders.
//
// Each key has a *scope*, such as its volume, whose keys can be revoked together. The cost of a revocation is
// proportional to the key's own holders.
#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <array>
#include <deque>
#include <map>
#include <optional>

#include "lease/revocation_rounds.h"

namespace rowan {

// A lease takes about 100 bytes.
inline constexpr size_t kDefaultMaxLeaseCount = 4 * 1024 * 1024;

class LeaseGrantor {
 public:
  // How a grantor learns the session of a shared watch. A client has one session at a time, and a relay has many.
  enum class HolderKind : uint8_t { kClient, kRelay };

  // `max_lease_count` bounds the pairs of a key and a holder. One holder gets a quarter of it at most.
  LeaseGrantor(Runtime& runtime, HolderKind holder_kind, size_t max_lease_count = kDefaultMaxLeaseCount);

  // Leases `keys` to `holder`, and for a shared watch to its `session`. Returns only an offer if `holder` is unknown,
  // or if too many keys are leased; a few of those are then revoked, so that a later grant succeeds.
  LeaseGrant Grant(LeaseHolderId holder, LeaseKeys keys, LeaseKey scope = {}, SessionId session = {});
  bool HasHolder(LeaseHolderId holder) const { return holders_.contains(holder); }
  // Ends the holder's leases on the returned keys.
  void HandleReturn(const LeaseReturn& lease_return, std::span<const SoleWatcher> sole_watchers = {});

  // True if no holder can be using any key.
  bool IsIdle() const { return lease_count_ == 0 && !rounds_.IsRevoking(kAllLeaseKeys); }
  // False once no holder can be using `key`.
  bool IsInUse(LeaseKey key) const { return FindKey(key) != nullptr || rounds_.IsRevoking(key); }
  // The same for a shared watch, but `session` itself does not count.
  bool IsWatchedByOthers(LeaseKey key, SessionId session) const;
  bool HasScope(LeaseKey scope) const { return scopes_.contains(scope); }

  // Starts to revoke `key`, which may be kAllLeaseKeys, from its holders. Returns false if it has none.
  bool Revoke(LeaseKey key);
  // Starts to revoke the keys that `scope` has when the task starts, in steps that do not stall the loop.
  Task<> RevokeScope(LeaseKey scope);
  // Sends `notice` to the holders of the shared watch `key`. One whose leases have expired loses the watch instead.
  void Notify(LeaseKey key, const WatchNotice& notice);
  RevocationRounds& rounds() { return rounds_; }
  // Ends their watches. Call it only when no holder can be using any key.
  void RemoveAllHolders();

  // Call it when a kRenew arrives. It grants nothing: it only keeps changes waiting for a holder that is running, also
  // while the proof for HandleSync is slow.
  void RecordRenewal(const LeaseSync& sync);
  // The caller has proven, since a kRenew arrived, that it may still grant.
  Task<Result<LeaseUpdate>> HandleSync(LeaseSync sync);

 private:
  struct Revocation {
    LeaseKey key;
    std::shared_ptr<const WatchNotice> notice;
  };
  struct Holder {
    LeaseHolderId id;
    TimePoint expiry_time;  // No earlier than the holder's own.
    std::optional<TimePoint> renewal_time;
    uint64_t count_at_renewal = 0;             // Of the revocations.
    absl::btree_map<LeaseKey, uint32_t> keys;  // With the index in KeyState::leases.
    uint64_t revocation_count = 0;
    uint64_t return_count = 0;
    std::deque<Revocation> undelivered;                       // The last of the revocations.
    absl::btree_map<uint64_t, RevocationRounds::Slot> slots;  // By the number of the revocation.
    WaitQueue revoked;
  };
  struct Lease {
    Holder* holder = nullptr;
    SessionId session;  // Of a shared watch, if it has only one.
  };
  struct KeyState {
    LeaseKey scope;
    absl::InlinedVector<Lease, 1> leases;
  };
  using KeyTable = absl::flat_hash_map<LeaseKey, KeyState>;
  // So that the growth of one table stalls the loop only briefly.
  static constexpr size_t kKeyTableCount = 61;

  KeyTable& GetKeyTable(LeaseKey key) { return key_tables_[key.value() % kKeyTableCount]; }
  const KeyState* FindKey(LeaseKey key) const;
  void AddLease(Holder& holder, LeaseKey key, LeaseKey scope, SessionId session);
  void RemoveLease(Holder& holder, LeaseKey key);
  void EraseKey(LeaseKey key, LeaseKey scope);
  void RevokeAllKeys();
  void EvictKeys(Holder& holder);
  void SendRevocation(Holder& holder, const RevocationRounds::SharedRound& round,
                      std::shared_ptr<const WatchNotice> notice = nullptr);

  Result<LeaseUpdate> Renew(const LeaseSync& sync);
  void HandleAcknowledgement(Holder& holder, const LeaseSync& sync);
  void EndSlots(Holder& holder, uint64_t first_number, uint64_t last_number);
  static void ForgetDeliveredKeys(Holder& holder, uint64_t received_count);
  static LeaseUpdate MakeUpdate(Holder& holder, uint64_t received_count);
  void RemoveHolder(LeaseHolderId id);
  void FreeRemovedLeases();
  Task<> FreeRemovedLeasesInSteps();

  Runtime& runtime_;
  const HolderKind holder_kind_;
  const size_t max_lease_count_;
  std::map<LeaseHolderId, Holder> holders_;
  // Removed holders whose leases are not freed yet. Those count as in use, but no revocation waits for them.
  std::deque<std::map<LeaseHolderId, Holder>::node_type> removed_holders_;
  size_t freed_lease_count_ = 0;  // In this turn of the loop.
  std::array<KeyTable, kKeyTableCount> key_tables_;
  std::map<LeaseKey, absl::btree_set<LeaseKey>> scopes_;
  size_t lease_count_ = 0;
  RevocationRounds rounds_{runtime_};
  TimePoint next_sweep_time_;
  uint64_t& grant_count_;
  uint64_t& revocation_count_;
  uint64_t& notice_count_;
  TaskGroup freeing_;
};

}  // namespace rowan
