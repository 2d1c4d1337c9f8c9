#include "volume/sessions.h"

#include "volume/squash_policy.h"

namespace rowan::volume {
namespace {

constexpr size_t kMaxHostNameBytes = 255;
constexpr uint64_t kMaxSessions = 1 << 18;
constexpr size_t kMaxUnfinishedResults = 16384;

Status CheckMayChangeFiles(const VolumeHeader& header, SessionId id, const Cached<Session>& session) {
  if (!session->is_writer) return MakeError(ErrorCode::kReadOnly, "session {} is read-only", id);
  if (session.stamp < header.first_writer_version) {
    return MakeError(ErrorCode::kReadOnly, "session {} was fenced by an exclusive writer", id);
  }
  if (header.hold) return MakeError(ErrorCode::kUnavailable, "volume is held for a snapshot");
  return {};
}

bool GrowsMap(const Operation& operation) {
  return std::holds_alternative<WriteData>(operation) || std::holds_alternative<CreateInode>(operation) ||
         std::holds_alternative<CreateLink>(operation) || std::holds_alternative<CopyRange>(operation) ||
         std::holds_alternative<SetXattr>(operation);
}

OperationResult ExecuteOperation(const OperationContext& context, const Operation& operation) {
  if (context.is_space_low && GrowsMap(operation)) {
    return MakeError(ErrorCode::kNoSpace, "a meta server's disk is full");
  }
  Version& version = context.volume.header.version;
  ++version;
  OperationResult result = std::visit([&](const auto& typed) { return ApplyOperation(context, typed); }, operation);
  if (result.ok()) {
    result->version = version;
  } else {
    version = version - 1;
  }
  return result;
}

OperationResult ExecuteWithPrivilege(const OperationContext& context, const Mutation& mutation) {
  if (mutation.privilege == Privilege::kUnrestricted) return ExecuteOperation(context, mutation.operation);
  ROWAN_ASSIGN_OR_RETURN(const Operation operation,
                         SquashOperation(context.volume, mutation.privilege, mutation.operation));
  return ExecuteOperation(context, operation);
}

void FinishAbandonedCreations(const OperationContext& context, const Session& session, const Mutation& mutation) {
  for (const uint64_t sequence : mutation.abandoned_creations) {
    const auto found = session.results.find(sequence);
    if (found == session.results.end() || !found->second.ok() || !found->second->attributes) continue;
    FinishAbandonedCreation(context, found->second->attributes->inode);
  }
}

void ForgetFinishedResults(LiveVolume& volume, Cached<Session>& session, uint64_t lowest_unfinished_sequence) {
  if (lowest_unfinished_sequence <= session->lowest_unfinished_sequence) return;
  session->lowest_unfinished_sequence = lowest_unfinished_sequence;
  auto& results = session->results;
  while (!results.empty() && results.begin()->first < lowest_unfinished_sequence) results.erase(results.begin());
  volume.map.cache().MarkDirty(session);
}

Status RefuseAbandonedSequences(LiveVolume& volume, Cached<Session>& session, const std::vector<uint64_t>& sequences) {
  if (sequences.empty()) return {};
  if (session->results.size() + sequences.size() > 2 * kMaxUnfinishedResults) {
    return MakeError(ErrorCode::kUnavailable, "session has {} results and abandons {} more sequences",
                     session->results.size(), sequences.size());
  }
  for (const uint64_t sequence : sequences) {
    if (sequence < session->lowest_unfinished_sequence) continue;
    session->results.try_emplace(sequence, MakeError(ErrorCode::kConflict, "sequence {} was abandoned", sequence));
  }
  volume.map.cache().MarkDirty(session);
  return {};
}

Status CheckSequence(const Session& session, const Mutation& mutation) {
  if (mutation.sequence < session.lowest_unfinished_sequence) {
    return MakeError(ErrorCode::kConflict, "sequence {} of session {} is below the lowest unfinished sequence {}",
                     mutation.sequence, mutation.session, session.lowest_unfinished_sequence);
  }
  // The lowest sequence is always accepted, because only its completion lets the client release the others.
  if (session.results.size() >= kMaxUnfinishedResults && mutation.sequence > session.lowest_unfinished_sequence) {
    return MakeError(ErrorCode::kUnavailable, "session {} has {} results after its unfinished sequence {}",
                     mutation.session, session.results.size(), session.lowest_unfinished_sequence);
  }
  return {};
}

}  // namespace

Status CheckFloor(const LiveVolume& volume, Version floor) {
  if (floor <= volume.header.version) return {};
  return MakeError(ErrorCode::kUnavailable, "volume is at version {}, below the floor {}", volume.header.version,
                   floor);
}

std::map<SessionId, Version> ListSessions(LiveVolume& volume) {
  std::map<SessionId, Version> sessions;
  if (volume.header.session_count == 0) return sessions;
  ScanPrefix(volume.store(), volume.MakeKey(VolumeTable::kSessions), [&](std::string_view key, std::string_view value) {
    sessions.emplace_hint(sessions.end(), SessionId(KeyReader::SkipVolumePrefix(key).ReadInteger()),
                          SplitStamp(volume.store(), value).stamp);
    return sessions.size() < volume.header.session_count;
  });
  return sessions;
}

void EndSession(LiveVolume& volume, SessionId id) {
  Cached<Session>& session = LoadSession(volume, id);
  if (!session.exists()) return;
  for (const Version pin : session->pins) volume.map.history().RemoveSnapshotReference(pin);
  if (volume.header.exclusive_session == id) volume.header.exclusive_session = SessionId();
  --volume.header.session_count;
  volume.map.cache().Delete(session);
}

OperationResult ApplyMutation(const OperationContext& context, const Mutation& mutation, const Status& admission) {
  LiveVolume& volume = context.volume;
  if (const auto* open = std::get_if<OpenSession>(&mutation.operation)) {
    ROWAN_RETURN_IF_ERROR(admission);
    ROWAN_RETURN_IF_ERROR(CheckFloor(volume, mutation.floor));
    // Otherwise a delayed duplicate would fence the session that its retry has opened.
    if (open->is_exclusive && volume.header.first_writer_version > mutation.floor) {
      return MakeError(ErrorCode::kConflict, "an exclusive session was opened at version {}, after the floor {}",
                       volume.header.first_writer_version, mutation.floor);
    }
    OpenSession operation = *open;
    if (!IsOpenFor(LoadSession(volume, operation.predecessor), mutation.principal)) operation.predecessor = SessionId();
    OperationResult result = ExecuteOperation(context, operation);
    if (result.ok()) {
      Cached<Session>& opened = LoadSession(volume, context.session);
      opened->principal = mutation.principal;
      volume.map.cache().Write(opened);
    }
    return result;
  }
  Cached<Session>& session = LoadSession(volume, mutation.session);
  if (!IsOpenFor(session, mutation.principal)) {
    // The result of a CloseSession is deleted with its session.
    if (std::holds_alternative<CloseSession>(mutation.operation)) return MutationResult{volume.header.version};
    return MakeError(ErrorCode::kSessionExpired, "session {} is closed or has expired", mutation.session);
  }
  FinishAbandonedCreations(context, session.value, mutation);
  ForgetFinishedResults(volume, session, mutation.lowest_unfinished_sequence);
  ROWAN_RETURN_IF_ERROR(RefuseAbandonedSequences(volume, session, mutation.abandoned_sequences));
  if (const auto found = session->results.find(mutation.sequence); found != session->results.end()) {
    return found->second;
  }
  ROWAN_RETURN_IF_ERROR(CheckSequence(session.value, mutation));
  ROWAN_RETURN_IF_ERROR(admission);
  ROWAN_RETURN_IF_ERROR(CheckFloor(volume, mutation.floor));
  if (ChangesFiles(mutation.operation)) {
    ROWAN_RETURN_IF_ERROR(CheckMayChangeFiles(volume.header, mutation.session, session));
  }
  OperationResult result = ExecuteWithPrivilege(context, mutation);
  if (session.exists() && !IsRetryable(result.code())) {
    session->results.emplace_hint(session->results.end(), mutation.sequence, result);
    volume.map.cache().MarkDirty(session);
  }
  return result;
}

OperationResult ApplyOperation(const OperationContext& context, const OpenSession& operation) {
  LiveVolume& volume = context.volume;
  VolumeHeader& header = volume.header;
  if (operation.host_name.size() > kMaxHostNameBytes) {
    return MakeError(ErrorCode::kInvalidArgument, "host_name has {} bytes, but the limit is {}",
                     operation.host_name.size(), kMaxHostNameBytes);
  }
  if (operation.is_exclusive && !operation.is_writer) {
    return MakeError(ErrorCode::kInvalidArgument, "is_exclusive requires is_writer");
  }
  if (operation.is_writer && !operation.is_exclusive && header.exclusive_session &&
      header.exclusive_session != operation.predecessor) {
    return MakeError(ErrorCode::kBusy, "host {:?} is the exclusive writer of the volume",
                     LoadSession(volume, header.exclusive_session)->host_name);
  }
  if (header.session_count >= kMaxSessions) {
    return MakeError(ErrorCode::kBusy, "volume has reached the limit of {} sessions", kMaxSessions);
  }
  if (LoadSession(volume, operation.predecessor).exists()) ReleaseSessionLocks(volume, operation.predecessor);
  EndSession(volume, operation.predecessor);
  if (operation.is_exclusive) {
    header.exclusive_session = context.session;
    header.first_writer_version = header.version;
  }
  ++header.session_count;
  Cached<Session>& session = LoadSession(volume, context.session);
  session.stamp = header.version;
  session.value = {operation.host_name, operation.is_writer};
  volume.map.cache().Write(session);
  return MutationResult{.session = context.session};
}

OperationResult ApplyOperation(const OperationContext& context, const CloseSession&) {
  ReleaseSessionLocks(context.volume, context.session);
  EndSession(context.volume, context.session);
  return MutationResult();
}

}  // namespace rowan::volume
