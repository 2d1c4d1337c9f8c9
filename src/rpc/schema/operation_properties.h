// What clients, gateways and leaders need to know about an operation, apart from its logic.
//
// Every operation in mutation.h returns an OperationProperties from GetProperties. No property has a default, so an
// operation that omits one does not compile.
#pragma once

#include <boost/container/static_vector.hpp>
#include <string_view>

#include "base/ids.h"

namespace rowan {

// The grant on the volume that the gateway demands of the sender.
enum class RequiredGrant : uint8_t { kRead, kWrite };

enum class FileEffect : uint8_t {
  kNone,
  // It needs a writer's session, and waits while the volume is held for a snapshot.
  kChanges,
  // As kChanges, and it fails while the leader's disk is nearly full, so that deletion still works.
  kGrows,
};

// Why a retry is harmless (I4).
enum class Deduplication : uint8_t {
  kBySequence,     // The session keeps the result.
  kOpensSession,   // There is no session yet. A retry opens another, which then expires.
  kClosesSession,  // The result is deleted with the session, so a missing session means success.
};

// Whether a mount asks for read leases with the result: see MutationResult::leased_answers.
enum class FollowUpLeases : uint8_t { kNone, kRequested };

// An inode or directory entry that an operation uses. The targets decide which leases must end before it applies.
struct OperationTarget {
  enum Kind : uint8_t {
    kSource,       // The operation reads the data of `inode`.
    kContent,      // It changes the data, size or times of `inode`.
    kPermissions,  // It may also change the mode, owner, xattrs or links of `inode`.
    kLeased,       // It makes a BufferedChange of any kind to `inode`, which recalls no write lease.
    kEntry,  // It adds, replaces or removes `name` in the directory `inode`, which also changes the inode behind it.
  };

  Kind kind = kContent;
  InodeId inode;
  std::string_view name;  // It refers to the operation's own string.
};

using OperationTargets = boost::container::static_vector<OperationTarget, 2>;

struct OperationProperties {
  OperationProperties(RequiredGrant required_grant, FileEffect file_effect, Deduplication deduplication_method,
                      FollowUpLeases leases, OperationTargets operation_targets)
      : grant(required_grant),
        effect(file_effect),
        deduplication(deduplication_method),
        follow_up_leases(leases),
        targets(std::move(operation_targets)) {}

  RequiredGrant grant;
  FileEffect effect;
  Deduplication deduplication;
  FollowUpLeases follow_up_leases;
  OperationTargets targets;
};

}  // namespace rowan
