// Who holds which lease, and the revocations on their way to the holders.
//
// A revocation is complete when its holder acknowledges it, or at the expiry time that the holder had when it began:
// every later renewal delivers it first.
#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <deque>
#include <map>
#include <optional>
#include <span>

#include "rpc/schema/lease.h"
#include "runtime/synchronization.h"

namespace rowan {

class LeaseGrantor {
 public:
  static constexpr size_t kMaxKeysPerHolder = 256 * 1024;

  explicit LeaseGrantor(Runtime& runtime);

  // Leases `keys` to `holder`. Returns only an offer if `holder` is unknown, or if too many keys are leased; a few of
  // those are then revoked, so that a later grant succeeds.
  LeaseGrant Grant(LeaseHolderId holder, LeaseKeys keys);
  bool HasHolder(LeaseHolderId holder) const { return holders_.contains(holder); }
  // Ends the holder's leases on the returned keys.
  void HandleReturn(const LeaseReturn& lease_return);
  // False once no holder can be using `key`.
  bool IsInUse(LeaseKey key) { return holder_counts_.contains(key) || IsRevoking({&key, 1}); }
  bool IsAnyKeyInUse() { return !holder_counts_.empty() || IsRevoking({&kAllLeaseKeys, 1}); }
  // Starts to revoke `key`, which may be kAllLeaseKeys, from its holders. Returns false if it has none.
  bool Revoke(LeaseKey key);
  // True until every started revocation of `keys` is complete.
  bool IsRevoking(std::span<const LeaseKey> keys);
  // Completes after some revocation has, or when the earliest must have.
  Task<> WaitForProgress();
  // Ends their watches. Call it only when no holder can be using any key.
  void RemoveAllHolders();

  // The caller has proven, since a kRenew arrived, that it may still grant.
  Task<Result<LeaseUpdate>> HandleSync(LeaseSync sync);

 private:
  struct Holder {
    TimePoint expiry_time;
    absl::btree_set<LeaseKey> keys;
    uint64_t revocation_count = 0;
    uint64_t return_count = 0;
    std::deque<LeaseKey> undelivered_keys;  // The last of the revocations.
    WaitQueue revoked;
  };
  struct PendingRevocation {
    LeaseHolderId holder;
    uint64_t number = 0;
    LeaseKey key;
    TimePoint deadline;
  };

  Result<LeaseUpdate> Renew(LeaseSync sync);
  static void ForgetDeliveredKeys(Holder& holder, uint64_t received_count);
  LeaseUpdate MakeUpdate(LeaseHolderId id, Holder& holder, uint64_t received_count);
  void RevokeFromHolder(LeaseHolderId id, Holder& holder, LeaseKey key);
  void EvictKeys(LeaseHolderId id, Holder& holder);
  void DropKeys(Holder& holder);
  void RemoveHolder(LeaseHolderId id);
  void CompleteRevocations(const std::function<bool(const PendingRevocation&)>& is_complete);

  Runtime& runtime_;
  std::map<LeaseHolderId, Holder> holders_;
  absl::flat_hash_map<LeaseKey, uint32_t> holder_counts_;
  std::vector<PendingRevocation> pending_;
  absl::flat_hash_map<LeaseKey, uint32_t> pending_counts_;
  TimePoint next_sweep_time_;
  WaitQueue progress_;
  uint64_t& grant_count_;
  uint64_t& revocation_count_;
};

}  // namespace rowan
