// Write leases and lock delegations, which let one session buffer a file's writes or grant its locks locally.
//
// Both are committed, so a new leader knows them, and both are named by their epoch: the version at which they began.
// Whoever else needs the file asks the leader to recall the lease. The holder learns that from its watch, commits what
// it has buffered, and returns the lease.
//
// The leader breaks the write lease of a holder whose watches have stopped for kWriteLeaseDuration (I18). The holder
// answers from its buffer only while it is sure that this has not happened: for a shorter time, measured from when it
// sent its last answered watch. A lock delegation is never broken, and ends with its session as locks do.
#pragma once

#include <optional>
#include <vector>

#include "base/status.h"
#include "rpc/method.h"

namespace rowan {

// The same on every node. It outlasts the failure of a gateway or a leader, so that a healthy holder keeps its leases.
inline constexpr Duration kWriteLeaseDuration = 5s;
// The longest that a leader delays its reply to a watch or a recall.
inline constexpr Duration kMaxRecallWait = 1s;
// How far BufferedChange::index may be ahead of the changes that have applied.
inline constexpr uint64_t kBufferedChangeWindow = 64;

// Marks a change that its host has already acknowledged to a program. It fails with kIoError if the lease `epoch` was
// returned, or if it was broken and the file's content has changed since.
//
// The changes of one lease become visible in the order of `index`, so they may be sent at once through any gateways.
// One that arrives early succeeds without effect, and applies together with the last of its predecessors.
struct BufferedChange {
  using Format = FrozenValueFormat;
  Version epoch;
  uint64_t index = 0;  // From 0.
  // The attributes that the host has shown since the change. An absent one is not set.
  std::optional<WallTime> access_time;
  std::optional<WallTime> modification_time;
  std::optional<WallTime> change_time;
  std::optional<uint32_t> mode;
  std::optional<uint32_t> user_id;
  std::optional<uint32_t> group_id;

  static constexpr size_t kBaseFieldCount = 8;
  std::optional<uint32_t> caller_id;  // As in RemoveEntry, for the three fields above.
};

// How much the holder of a write lease may buffer, so that no buffered write fails for lack of room. A lease without
// one has no limit. A holder that has one must not buffer a change of the file's owner.
struct WriteAllowance {
  using Format = FrozenValueFormat;
  // For the payload of all changes of the lease together. It only grows, except that 0 ends the buffering of writes.
  uint64_t limit_bytes = 0;
};

enum class LeaseKind : uint8_t { kWriteLease, kLockDelegation };

struct Recall {
  LeaseKind kind = LeaseKind::kWriteLease;
  InodeId inode;
  Version epoch;

  auto operator<=>(const Recall&) const = default;
};

struct RecallNotice {
  std::vector<Recall> recalls;  // Sorted. They are repeated until their leases have ended.
  // The session's write leases of up to this epoch may have been broken.
  Version last_break_version;
  // For this long after the watch was sent, no other lease of the session can end without its consent.
  Duration validity{};
};

// From a holder to a gateway. It is answered after a quorum round that began after it arrived, and when there is a
// recall that the holder does not know, or else after kMaxRecallWait at the latest. kSessionExpired if the session is.
struct WatchRecallsRequest {
  static constexpr Method kMethod{530, "WatchRecalls", Role::kClient};
  using Response = RecallNotice;

  VolumeId volume;
  SessionId session;
  bool waits = false;                 // If false, it is answered at once.
  std::vector<Recall> known_recalls;  // Those of the last RecallNotice.
  PrincipalId principal;              // Set by the gateway.
};

inline constexpr size_t kMaxRecallsPerNotice = 1024;

struct WatchShardRecallsRequest {
  static constexpr Method kMethod{351, "WatchShardRecalls", Role::kServer};
  using Response = std::vector<Result<RecallNotice>>;

  GroupId group;
  std::vector<WatchRecallsRequest> watches;  // All are answered as soon as one is.
};

enum class RecallState : uint8_t {
  kEnded,         // The lease that existed when the request arrived has ended.
  kPending,       // It has not ended within kMaxRecallWait.
  kHolderSilent,  // Of a lock delegation, which then lasts until its holder returns or its session expires.
};

// From a client to a gateway. The answer is only a hint that the client should repeat its query or mutation.
struct RecallRequest {
  static constexpr Method kMethod{531, "Recall", Role::kClient};
  using Response = RecallState;

  VolumeId volume;
  LeaseKind kind = LeaseKind::kWriteLease;
  InodeId inode;  // InodeId() for the write leases of all linked files, as before a snapshot.
  // If set, leases that began after this version are left alone, so that repeating the request ends.
  Version max_epoch;
};

struct RecallFromShardRequest {
  static constexpr Method kMethod{352, "RecallFromShard", Role::kServer};
  using Response = RecallState;

  GroupId group;
  RecallRequest recall;
};

}  // namespace rowan
