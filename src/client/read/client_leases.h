// A client's leases from its current gateway or site, and their expiry. Renewals run only while they are of use.
#pragma once

#include <span>

#include "client/read/lease_expiry.h"
#include "lease/lease_holder.h"

namespace rowan {

// A cache outside this process, which cannot check a ticket at each use.
class ExternalCache {
 public:
  virtual ~ExternalCache() = default;
  // True if nothing under `key` is cached any more.
  virtual bool TryDrop(LeaseKey key) = 0;
  // Completes when that holds for all `keys`, which may include kAllLeaseKeys.
  virtual Task<> Drop(std::vector<LeaseKey> keys) = 0;
  // For a cache that acquires shared watches. It has passed each of `notices` to ViewReader::ApplyNotice or DropWatch
  // when it returns, and its task completes when the cache has their changes.
  virtual std::optional<Task<>> HandleNotices(std::span<const LeaseRevocation> /*notices*/) { return std::nullopt; }
};

class ClientLeases {
 public:
  // `volume` is VolumeId() for the leases of a site.
  ClientLeases(ServerPool& pool, VolumeId volume);

  // Replacing `cache` cancels its tasks, and their revocations then last until the leases expire.
  void SetExternalCache(ExternalCache* cache);
  const LeaseExpiry& expiry() const { return expiry_; }

  // Call it when a read begins, before any cache is consulted.
  LeaseClaim BeginRead() const;
  // Call it when the read that began with `claim` has been answered at or above the client's floor.
  void ConfirmFloor(LeaseClaim claim) { is_floor_unconfirmed_ &= claim.is_unexpired; }
  // Nothing unless the lease is held.
  std::optional<LeaseTicket> Accept(const std::optional<LeaseGrant>& grant);
  // True if what was cached under `ticket` is a fresh answer for the read that began with `claim` (I5).
  bool CanAnswer(LeaseClaim claim, const LeaseTicket& ticket);

  // For leases that are needed only for their revocations.
  void KeepRenewing() { is_needed_ = true; }

  bool Holds(LeaseKey key) const { return holder_.Holds(key); }
  bool Holds(const LeaseTicket& ticket) const { return holder_.Holds(ticket); }
  // Gives `keys` up, for a mutation that changes them.
  LeaseReturn ReturnKeys(std::span<const LeaseKey> keys);
  void DropWatch(LeaseKey key) { holder_.DropWatch(key); }

  Task<> Close();

 private:
  Task<Result<LeaseUpdate>> Send(LeaseSync sync, Duration timeout);
  Duration GetRenewalInterval(Duration idle_duration) const;
  Task<> RunRenewals();
  Task<> HandleRevocations(std::span<const LeaseRevocation> revocations);
  Task<> DropFromExternalCache(std::vector<LeaseKey> keys);

  ServerPool& pool_;
  VolumeId volume_;
  // The server that the holder's id belongs to.
  Address grantor_address_;
  LeaseExpiry expiry_;
  // Only the shard can tell that the floor belongs to a history that a restore has discarded (I7). So the leases of a
  // new grantor are not claimed until it has answered a read.
  bool is_floor_unconfirmed_ = false;
  // Since the last renewal.
  bool was_used_ = false;
  bool is_needed_ = false;
  // Whether a read has been answered from the cache since the renewals began.
  bool has_answered_ = false;
  ExternalCache* external_cache_ = nullptr;
  LeaseHolder holder_;
  TaskGroup renewals_;
};

}  // namespace rowan
