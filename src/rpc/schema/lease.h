// Read leases. A grantor promises a holder to revoke a key, or to wait until the holder's leases expire, before the
// data behind the key changes. Leaders grant to gateways and sites, which pass their leases on to clients.
//
// Their duration is measured by the client alone, from when it sent its renewal. A relay answers a renewal only after a
// renewal of its own that began later, and a leader only after a quorum round that began later. So the clock of a
// gateway, a site or a deposed leader can never make a read stale.
#pragma once

#include <optional>
#include <vector>

#include "rpc/method.h"
#include "rpc/schema/file_types.h"

namespace rowan {

// The same on every node, because a new leader waits until its predecessor's leases have expired.
inline constexpr Duration kLeaseDuration = 800ms;
// What a client uses of it. Reads are fresh while no grantor's clock runs 25% faster than a client's.
inline constexpr Duration kUsableLeaseDuration = kLeaseDuration * 4 / 5;
// How long a change waits for a holder that keeps renewing while it handles the revocation. It bounds the effect of a
// host whose kernel is stuck, and is shorter than a client's timeout for one attempt.
inline constexpr Duration kMaxAcknowledgementDelay = 5s;

// A hash of what is leased; a collision only causes a needless revocation.
using LeaseKey = Id<struct LeaseKeyTag>;
// Random, and chosen by the grantor, so that a new leader or a restarted relay knows none.
using LeaseHolderId = Id<struct LeaseHolderIdTag>;

// As a revocation, it stands for every key.
inline constexpr LeaseKey kAllLeaseKeys{};

// What an answer depends on: an inode or channel, and for a lookup also the directory entry.
struct LeaseKeys {
  LeaseKey subject;
  LeaseKey entry;
};

// With no holder it is an offer: the answer could be leased, so renewals are worth their cost.
struct LeaseGrant {
  LeaseHolderId holder;
  // How many revocations the holder had been sent. It refuses the grant if a later one has one of `keys`.
  uint64_t revocation_count = 0;
  LeaseKeys keys;
  // The number of the holder's last LeaseReturn. It refuses a grant that precedes a return of the same key.
  uint64_t return_count = 0;
};

// Keys that a holder has given up, sent with the mutation that would otherwise have to revoke them. It takes effect
// whatever becomes of that mutation. A return that is lost or overtaken only leaves its keys to be revoked.
struct LeaseReturn {
  using Format = FrozenValueFormat;
  LeaseHolderId holder;
  uint64_t number = 0;  // From 1. The grantor ignores a return unless its number is the highest so far.
  std::vector<LeaseKey> keys;
};

// Sent with a client's read.
struct LeaseClaim {
  LeaseHolderId holder;
  // True if the client's leases had not expired when the read began: the relay may then answer under its own leases.
  bool is_unexpired = false;
  bool accepts_grants = false;  // False for a client without a cache.
};

enum class LeaseSyncKind : uint8_t {
  kRenew,        // Extends the leases. An unknown holder gets a new id.
  kWatch,        // Waits a few seconds for a revocation.
  kAcknowledge,  // The holder, and all that it granted to, have stopped using the keys received so far.
  kClose,        // As kAcknowledge, for every key and for good.
};

// A shared watch that only `session` still uses, so that the changes of that session need no notice.
struct SoleWatcher {
  LeaseKey key;
  SessionId session;
};

struct LeaseSync {
  LeaseSyncKind kind = LeaseSyncKind::kRenew;
  LeaseHolderId holder;
  uint64_t received_count = 0;
  uint64_t lost_return_count = 0;  // Of kRenew: the returns up to this number that have not arrived are lost.

  static constexpr size_t kBaseFieldCount = 4;
  // Of kAcknowledge: the revocations with these numbers are complete too, although an earlier one is not.
  uint64_t first_early_number = 0;
  uint64_t last_early_number = 0;
  // The following fields need LeaseUpdate::accepts_acknowledging_polls. With them, a kWatch also acknowledges.
  uint64_t completed_count = 0;         // The revocations up to this number are complete.
  std::vector<uint64_t> early_numbers;  // So are these.
  LeaseReturn lease_return;
  std::vector<SoleWatcher> sole_watchers;  // Part of `lease_return`, and ignored together with it.
  // Of kRenew, unless it is 0: the holder is still handling this revocation. The grantor then keeps waiting for the
  // unacknowledged ones from here to `received_count`.
  uint64_t first_running_number = 0;
};

// Takes the place of the revocation of a shared watch (WatchInodeQuery), which stays held. It is numbered and
// acknowledged as that revocation would be. A holder that no longer needs the watch returns it with the
// acknowledgement.
struct WatchNotice {
  uint64_t number = 0;
  SessionId session;  // The one whose change it is, if it is only one. That session gets no notice.
  Version version;    // Of the volume, as of `attributes`.
  // Absent if nothing has changed: the leader only needs to know whether the watch is still in use.
  std::optional<Attributes> attributes;
};

struct LeaseUpdate {
  LeaseHolderId holder;
  uint64_t revocation_count = 0;
  // The last of those revocations, at least from LeaseSync::received_count on.
  // If they are too many, it is empty, and stands for kAllLeaseKeys.
  std::vector<LeaseKey> revoked_keys;

  static constexpr size_t kBaseFieldCount = 3;
  std::vector<WatchNotice> notices;  // Ordered by number.
  bool accepts_acknowledging_polls = false;
};

// From a gateway to a shard's leader.
struct SyncShardLeasesRequest {
  static constexpr Method kMethod{304, "SyncShardLeases", Role::kServer};
  using Response = LeaseUpdate;

  GroupId group;
  LeaseSync sync;
};

// From a site to the catalog's leader.
struct SyncCatalogLeasesRequest {
  static constexpr Method kMethod{259, "SyncCatalogLeases", Role::kServer};
  using Response = LeaseUpdate;

  LeaseSync sync;
};

// From a client to a gateway, for a volume, or to a site.
struct SyncClientLeasesRequest {
  static constexpr Method kMethod{507, "SyncClientLeases", Role::kClient};
  using Response = LeaseUpdate;

  VolumeId volume;
  LeaseSync sync;
};

}  // namespace rowan
