#include "volume/operations/mutation_dispatch.h"

#include "volume/backup/mirror_target.h"
#include "volume/backup/staged_changes.h"
#include "volume/branch/transactions.h"
#include "volume/operations/cache_locks.h"
#include "volume/operations/confinement.h"
#include "volume/operations/directory_quotas.h"
#include "volume/operations/quotas.h"
#include "volume/operations/sessions.h"
#include "volume/operations/squash_policy.h"
#include "volume/operations/uncommitted_changes.h"
#include "volume/operations/unfinished_files.h"
#include "volume/operations/write_leases.h"
#include "volume/tree/tree_jobs.h"

namespace rowan::volume {
namespace {

Status CheckMayChangeFiles(const VolumeHeader& header, SessionId id, const Cached<Session>& session) {
  if (!session->is_writer) return MakeError(ErrorCode::kReadOnly, "session {} is read-only", id);
  if (GetOpeningVersion(session) < header.first_writer_version) {
    return MakeError(ErrorCode::kReadOnly, "session {} was fenced by an exclusive writer", id);
  }
  if (header.hold) return MakeError(ErrorCode::kVolumeHeld, "volume is held for a snapshot");
  return {};
}

// Whether a mirror accepts `mutation`, and a volume whose revert is staging. A mirror has no creations to abandon.
bool LeavesRecordsUnchanged(const VolumeHeader& header, const Mutation& mutation) {
  const Operation& operation = mutation.operation;
  if (const auto* open = std::get_if<OpenSession>(&operation)) {
    return !open->is_exclusive;
  }
  if (!mutation.abandoned_creations.empty() && !header.backup.IsMirror()) {
    return false;
  }
  return std::holds_alternative<CloseSession>(operation) || std::holds_alternative<CreatePin>(operation) ||
         std::holds_alternative<DeletePin>(operation) || std::holds_alternative<SetLock>(operation) ||
         std::holds_alternative<ReturnLockDelegation>(operation) ||
         std::holds_alternative<AbortTransaction>(operation) || std::holds_alternative<KeepTransaction>(operation) ||
         std::holds_alternative<KeepChangeFeed>(operation);
}

// Returns the round whose data `operation` brings, or null.
MirrorRound* FindRoundOfWrite(const OperationContext& context, const Operation& operation) {
  return std::holds_alternative<WriteData>(operation) ? FindMirrorRound(context.volume, context.session) : nullptr;
}

// Call it after `operation` has changed files outside a transaction.
void RecordDirectChange(const OperationContext& context, const Operation& operation, const MutationResult& result) {
  if (!HasImportMark(context.volume, context.session)) return RecordUncommittedOperation(context.volume, operation);
  if (const auto* creation = std::get_if<CreateInode>(&operation); creation != nullptr && result.attributes) {
    RecordImportedInode(context, *creation, result.attributes->inode);
  }
}

OperationResult ExecuteOperation(const OperationContext& context, const Operation& operation) {
  const auto* xattr = std::get_if<SetXattr>(&operation);
  const bool removes_xattr =
      xattr != nullptr && xattr->mode == XattrMode::kRemove && context.feature_version >= kFeatureVersion4;
  const FileEffect effect = GetProperties(operation).effect;
  // Where transactions are required, nothing else can delete files. The changes in it are checked one by one.
  const bool begins_transaction =
      std::holds_alternative<BeginTransaction>(operation) && context.feature_version >= kFeatureVersion6;
  if (context.is_space_low && effect == FileEffect::kGrows && !removes_xattr && !begins_transaction) {
    return MakeError(ErrorCode::kNoSpace, "a meta server's disk is full");
  }
  ROWAN_RETURN_IF_ERROR(CheckQuotaTrees(context.volume, operation));
  ROWAN_RETURN_IF_ERROR(CheckChargeTransfer(context, operation));
  Version& version = context.volume.header.version;
  ++version;
  MirrorRound* const round = FindRoundOfWrite(context, operation);
  OperationResult result = round != nullptr ? ApplyMirrorWrite(context, *round, std::get<WriteData>(operation))
                                            : ApplyUnlessCached(context, operation);
  if (result.ok()) {
    result->version = context.volume.GetVisibleVersion();
    if (const auto* rename = std::get_if<RenameEntry>(&operation);
        rename != nullptr && context.feature_version >= kFeatureVersion6) {
      RecordMoveOutOfImports(context.volume, *rename);
    }
    if (round == nullptr && !context.branch && ChangesFiles(operation, effect)) {
      RecordDirectChange(context, operation, *result);
    }
  } else {
    version = version - 1;
  }
  return result;
}

OperationResult ExecuteWithPrivilege(OperationContext context, const Mutation& mutation) {
  if (FindRoundOfWrite(context, mutation.operation) == nullptr) {
    ROWAN_ASSIGN_OR_RETURN(context.branch, AdmitOperation(context, mutation.operation));
    ROWAN_RETURN_IF_ERROR(CheckTreeJobsAllow(context.volume, mutation.operation));
  }
  if (mutation.privilege == Privilege::kUnrestricted) return ExecuteOperation(context, mutation.operation);
  ROWAN_ASSIGN_OR_RETURN(const Operation operation, SquashOperation(context, mutation.privilege, mutation.operation));
  return ExecuteOperation(context, operation);
}

void FinishAbandonedCreations(const OperationContext& context, const Session& session, const Mutation& mutation) {
  for (const uint64_t sequence : mutation.abandoned_creations) {
    const auto found = session.results.find(sequence);
    if (found == session.results.end() || !found->second.ok() || !found->second->attributes) continue;
    const InodeId inode = found->second->attributes->inode;
    // The session has the results of all later sequences for as long as it has this one.
    const bool has_own_change = std::any_of(std::next(found), session.results.end(), [&](const auto& later) {
      return later.second.ok() && later.second->attributes && later.second->attributes->inode == inode;
    });
    FinishAbandonedCreation(context, inode, has_own_change);
  }
}

Status MakeExpiryError(SessionId session) {
  return MakeError(ErrorCode::kSessionExpired, "session {} is closed or has expired", session);
}

// The client takes a final `refusal` for the outcome of all attempts, including those that came before its cause.
OperationResult RefuseMutation(const OperationContext& context, const Mutation& mutation, const Status& refusal) {
  if (IsRetryable(refusal.code) || std::holds_alternative<OpenSession>(mutation.operation)) return refusal;
  Cached<Session>& session = LoadSession(context.volume, mutation.session);
  if (!IsOpenFor(session, mutation.principal)) return MakeExpiryError(mutation.session);
  if (const auto found = session->results.find(mutation.sequence); found != session->results.end()) {
    return ConvertResult<MutationResult>(found->second);
  }
  // A delayed attempt must not apply after a promotion. BeginSequence would drop the results of abandoned creations.
  if (context.feature_version >= kFeatureVersion4 && mutation.abandoned_creations.empty()) {
    ROWAN_RETURN_IF_ERROR(BeginSequence(context.volume, session, mutation));
    RecordResult(context.volume, session, mutation.sequence, refusal);
  }
  return refusal;
}

// A client that was interrupted while it reclaimed locks names the session of that attempt too. It continues one of the
// same sessions, and ends as at an expiry, so that its locks can be reclaimed again.
void EndInterruptedSuccessors(const OperationContext& context, const Mutation& mutation) {
  const std::vector<SessionId>& ids = std::get<OpenSession>(mutation.operation).continued_sessions;
  for (const SessionId id : ids) {
    Cached<Session>& session = LoadSession(context.volume, id);
    if (id != context.session && IsOpenFor(session, mutation.principal) &&
        std::ranges::find_first_of(ids, session->continued_sessions) != ids.end()) {
      EndSession(context.volume, id);
    }
  }
}

OperationResult ApplySessionOpening(const OperationContext& context, const Mutation& mutation) {
  LiveVolume& volume = context.volume;
  auto operation = std::get<OpenSession>(mutation.operation);
  ROWAN_RETURN_IF_ERROR(CheckFloor(volume, mutation.floor));
  // Otherwise a delayed duplicate would fence the session that its retry has opened.
  if (operation.is_exclusive && volume.header.first_writer_version > mutation.floor) {
    return MakeError(ErrorCode::kConflict, "an exclusive session was opened at version {}, after the floor {}",
                     volume.header.first_writer_version, mutation.floor);
  }
  if (!IsOpenFor(LoadSession(volume, operation.predecessor), mutation.principal)) operation.predecessor = SessionId();
  OperationResult result = ExecuteOperation(context, operation);
  if (result.ok()) {
    Cached<Session>& opened = LoadSession(volume, context.session);
    opened->principal = mutation.principal;
    volume.map.cache().Write(opened);
  }
  if (result.ok() && context.feature_version >= kFeatureVersion4) EndInterruptedSuccessors(context, mutation);
  return result;
}

}  // namespace

Status CheckFloor(LiveVolume& volume, Version floor) {
  if (volume.header.version_history.WasSkipped(volume.store(), volume.map.volume(), floor)) {
    return MakeError(ErrorCode::kUnavailable,
                     "the volume has never had the version {}, which this client has seen; if the cluster was restored "
                     "from a backup, mount the volume again with an empty state directory",
                     floor);
  }
  if (floor <= volume.header.version) return {};
  return MakeError(ErrorCode::kUnavailable, "volume is at version {}, below the floor {}", volume.header.version,
                   floor);
}

OperationResult ApplyMutation(const OperationContext& context, const Mutation& mutation, const Status& admission) {
  LiveVolume& volume = context.volume;
  const OperationProperties properties = GetProperties(mutation.operation);
  const bool is_mirror_write = FindRoundOfWrite(context, mutation.operation) != nullptr;
  if (mutation.needs_mirror_round && !is_mirror_write) {
    return MakeError(ErrorCode::kReadOnly, "session {} belongs to no mirror round", context.session);
  }
  // In another history, the session's id may belong to another client.
  if (context.feature_version >= kFeatureVersion4) ROWAN_RETURN_IF_ERROR(CheckFloor(volume, mutation.floor));
  if (!is_mirror_write && !LeavesRecordsUnchanged(volume.header, mutation)) {
    if (Status status = CheckNotStaging(volume.header); !status.ok()) return RefuseMutation(context, mutation, status);
  }
  if (properties.deduplication == Deduplication::kOpensSession) {
    ROWAN_RETURN_IF_ERROR(admission);
    return ApplyConfinedMutation(context, mutation, [&] { return ApplySessionOpening(context, mutation); });
  }
  Cached<Session>& session = LoadSession(volume, mutation.session);
  if (!IsOpenFor(session, mutation.principal)) {
    if (properties.deduplication == Deduplication::kClosesSession) return MutationResult{volume.GetVisibleVersion()};
    return MakeExpiryError(mutation.session);
  }
  FinishAbandonedCreations(context, session.value, mutation);
  ROWAN_ASSIGN_OR_RETURN(const Result<RecordedResult>* earlier_result, BeginSequence(volume, session, mutation));
  if (earlier_result != nullptr) {
    return ConvertResult<MutationResult>(*earlier_result);
  }
  ROWAN_RETURN_IF_ERROR(admission);
  ROWAN_RETURN_IF_ERROR(CheckFloor(volume, mutation.floor));
  if (properties.effect != FileEffect::kNone && !is_mirror_write) {
    ROWAN_RETURN_IF_ERROR(CheckMayChangeFiles(volume.header, mutation.session, session));
  }
  OperationResult result =
      ApplyConfinedMutation(context, mutation, [&] { return ExecuteWithPrivilege(context, mutation); });
  if (mutation.is_from_old_host && result.code() == ErrorCode::kCrossDevice) {
    result = Status{ErrorCode::kNotPermitted, result.status().message};
  }
  if (result.ok() && mutation.requests_write_lease && HasRoomForWriteLease(context, mutation, *result)) {
    GrantWriteLease(context, *result);
  }
  if (result.ok()) GrantAllowance(context, mutation, *result);
  RecordResult(volume, session, mutation.sequence, result);
  return result;
}

}  // namespace rowan::volume
