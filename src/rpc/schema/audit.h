// A file volume's audit trail: who removed, renamed or truncated a file, or changed its permissions (docs/audit.md).
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/feature_version.h"
#include "rpc/schema/mutation.h"

namespace rowan {

enum class AuditAction : uint8_t {
  kRemove,
  kRemoveDirectory,
  kRename,
  kReplace,  // A rename that removes the previous file at its target.
  kExchange,
  kTruncate,
  kChangeMode,
  kChangeOwner,
  kChangeGroup,
  kChangeAccessAcl,
  kChangeDefaultAcl,
  kRemoveTree,  // Feature version 5.
};

struct AuditRecord {
  using Format = FrozenValueFormat;
  WallTime time{};  // Of the commit, by the leader's clock.
  AuditAction action = AuditAction::kRemove;
  std::string client_name;          // From the sender's certificate.
  std::string host_name;            // As the host has named itself in its session.
  std::optional<uint32_t> user_id;  // As the host has reported it. A host of release 0.2 reports none.
  // From the volume's root, before the change. "//...//" replaces the middle of a path beyond kMaxAuditPathBytes. A
  // path whose start is unknown has no leading slash.
  std::string path;
  std::string target_path;  // Of a rename.
  // The size, mode, user id or group id before and after the change.
  uint64_t old_value = 0;
  uint64_t new_value = 0;

  bool operator==(const AuditRecord&) const = default;
};

inline constexpr size_t kMaxAuditPathBytes = 4096;

struct AuditPage {
  std::vector<AuditRecord> records;  // In commit order. A filter may leave none even before the last page.
  // A volume numbers its records from 0. It keeps those in [first_index, end_index).
  uint64_t first_index = 0;
  uint64_t end_index = 0;
  uint64_t next_index = 0;       // The `start_index` of the next page.
  WallTime last_dropped_time{};  // No record below `first_index` is newer.
};

// A fresh read that examines a bounded number of records.
struct ListAuditRecordsRequest {
  static constexpr Method kMethod{396, "ListAuditRecords", Role::kAdmin};
  using Response = AuditPage;

  GroupId group;
  VolumeId volume;
  uint64_t start_index = 0;
  WallTime min_time{};
  // Empty, or a normalized absolute path. It selects the records of that path, of all below it, and the renames of the
  // directories above it.
  std::string path;
};

inline bool SetsPermissions(const auto& change) { return change.mode || change.user_id || change.group_id; }

// Whether `operation` can add a record to the audit trail.
inline bool IsAudited(const Operation& operation) {
  if (const auto* write = std::get_if<WriteData>(&operation)) {
    return write->buffered && SetsPermissions(*write->buffered);
  }
  if (const auto* commit = std::get_if<CommitAttributes>(&operation)) return SetsPermissions(commit->change);
  if (const auto* set = std::get_if<SetAttributes>(&operation)) return set->size || SetsPermissions(*set);
  if (const auto* set = std::get_if<SetXattr>(&operation)) return IsAclName(set->name);
  return std::holds_alternative<RemoveEntry>(operation) || std::holds_alternative<RenameEntry>(operation) ||
         std::holds_alternative<RemoveTree>(operation);
}

// Returns `operation` with `user_id` as its `caller_id`, if it is audited.
inline Operation AddCaller(Operation operation, uint32_t user_id) {
  const auto set_caller = [&](auto& typed) {
    if constexpr (requires { typed.caller_id; }) typed.caller_id = user_id;
  };
  if (IsAudited(operation)) std::visit(set_caller, operation);
  return operation;
}

}  // namespace rowan
