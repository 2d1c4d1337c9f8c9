// A file volume's audit trail (rpc/schema/audit.h).
//
// An operation appends its record in the log entry that applies it, after its last check. So a record exists exactly
// if its change has committed, a retry adds none (I4), and the records move with the volume. They are not versioned:
// snapshots, reverts and mirrors neither copy nor change them.
#pragma once

#include <absl/functional/function_ref.h>

#include "rpc/schema/audit.h"
#include "volume/operations/operations.h"

namespace rowan::volume {

// Whether the operations of `context` are recorded. The two functions below require it.
inline bool IsAuditing(const OperationContext& context) {
  return context.feature_version >= kFeatureVersion3 && !context.volume.header.is_block;
}
// Returns the path of the entry `name` of `directory`, as in AuditRecord::path.
std::string BuildAuditPath(LiveVolume& volume, InodeId directory, std::string_view name,
                           FeatureVersion feature_version = kLatestFeatureVersion);
// Sets the time and the client of `record`, and the host if `context` has a session, and appends it.
void AppendAuditRecord(const OperationContext& context, AuditRecord record);

// A record of an operation on a branch waits there. This appends it when the transaction commits, with that time.
// `translate_path` returns the live path for one of the branch.
void MoveBranchAuditRecord(const OperationContext& context, TransactionId transaction, uint64_t index,
                           absl::FunctionRef<std::string(std::string)> translate_path);
// Appends a record under a current name of `inode`, if IsAuditing and `inode` has a link.
void AuditInodeChange(const OperationContext& context, const Inode& inode, AuditRecord record);

// The change feed shares these four.
bool IsPathAtOrBelow(std::string_view path, std::string_view ancestor);
// Returns the first of `count` new indexes, whose records the caller stores. Drops the oldest beyond the limits.
uint64_t ReserveAuditIndexes(AuditState& audit, WallTime time, uint64_t count, uint64_t byte_count);
// Drops the records that are beyond the limits at `time`.
void DropAuditRecords(AuditState& audit, WallTime time);
// Deletes a bounded number of dropped records from `table`, and returns that number.
size_t DeleteDroppedAuditRecords(LiveVolume& volume, AuditState& audit, VolumeTable table);

// Examines up to `max_count` records.
AuditPage ListAuditRecords(LiveVolume& volume, const ListAuditRecordsRequest& request, size_t max_count);

}  // namespace rowan::volume
