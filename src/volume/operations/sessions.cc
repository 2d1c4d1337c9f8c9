#include "volume/operations/sessions.h"

#include "rpc/schema/session_limits.h"
#include "volume/branch/transactions.h"
#include "volume/operations/quotas.h"
#include "volume/shard/object_lifecycle.h"

namespace rowan::volume {
namespace {

constexpr size_t kMaxHostNameBytes = 255;
constexpr uint64_t kMaxSessions = 1 << 18;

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

GroupId GetOpeningShard(SessionId session) { return GroupId(session.value() >> kShardCounterBits); }

// Whether an exclusive session has fenced the expired sessions that `operation` continues.
bool ContinuesFencedSession(const VolumeHeader& header, const OpenSession& operation) {
  if (operation.first_opening_version) return operation.first_opening_version < header.first_writer_version;
  // A host of an earlier release sends only the last ids, which increase within one shard. Unless they prove that it
  // began after the fence, it counts as fenced.
  if (header.sessions_since_fence.empty()) return false;
  // A full list may have dropped an id from before the fence. All later sessions of that host were then fenced too.
  bool is_unfenced = operation.continued_sessions.size() < kMaxContinuedSessions;
  for (const SessionId id : operation.continued_sessions) {
    const auto found = header.sessions_since_fence.find(GetOpeningShard(id));
    if (found == header.sessions_since_fence.end() || id < found->second.first_session) return true;
    is_unfenced |= id > found->second.last_fenced_session;
  }
  return !is_unfenced;
}

}  // namespace

Status CheckSequence(const Session& session, const Mutation& mutation) {
  if (mutation.sequence < session.lowest_unfinished_sequence) {
    return MakeError(ErrorCode::kConflict, "sequence {} of session {} is below the lowest unfinished sequence {}",
                     mutation.sequence, mutation.session, session.lowest_unfinished_sequence);
  }
  // The lowest sequence is always accepted, because only its completion lets the shard forget the others.
  if (session.results.size() >= kMaxUnfinishedResults && mutation.sequence > session.lowest_unfinished_sequence) {
    return MakeError(ErrorCode::kUnavailable, "session {} has {} results after its unfinished sequence {}",
                     mutation.session, session.results.size(), session.lowest_unfinished_sequence);
  }
  return {};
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
  ReleaseRetainedAllowances(volume, id);
  AbortSessionTransactions(volume, id);
  if (volume.header.exclusive_session == id) volume.header.exclusive_session = SessionId();
  --volume.header.session_count;
  volume.map.cache().Delete(session);
}

Result<const Result<RecordedResult>*> BeginSequence(LiveVolume& volume, Cached<Session>& session,
                                                    const Mutation& mutation) {
  ForgetFinishedResults(volume, session, mutation.lowest_unfinished_sequence);
  ROWAN_RETURN_IF_ERROR(RefuseAbandonedSequences(volume, session, mutation.abandoned_sequences));
  if (const auto found = session->results.find(mutation.sequence); found != session->results.end()) {
    return &found->second;
  }
  ROWAN_RETURN_IF_ERROR(CheckSequence(session.value, mutation));
  return static_cast<const Result<RecordedResult>*>(nullptr);
}

void RecordResult(LiveVolume& volume, Cached<Session>& session, uint64_t sequence, const OperationResult& result) {
  if (session.exists() && !IsRetryable(result.code())) {
    session->results.emplace_hint(session->results.end(), sequence, ConvertResult<RecordedResult>(result));
    volume.map.cache().MarkDirty(session);
  }
}

OperationResult ApplyOperation(const OperationContext& context, const OpenSession& operation) {
  LiveVolume& volume = context.volume;
  VolumeHeader& header = volume.header;
  if (operation.host_name.size() > kMaxHostNameBytes) {
    return MakeError(ErrorCode::kInvalidArgument, "host_name has {} bytes, but the limit is {}",
                     operation.host_name.size(), kMaxHostNameBytes);
  }
  if (operation.continued_sessions.size() > kMaxContinuedSessions) {
    return MakeError(ErrorCode::kInvalidArgument, "continued_sessions has {} elements, but the limit is {}",
                     operation.continued_sessions.size(), kMaxContinuedSessions);
  }
  if (operation.is_exclusive && !operation.is_writer) {
    return MakeError(ErrorCode::kInvalidArgument, "is_exclusive requires is_writer");
  }
  if (operation.is_exclusive && !header.is_block && context.feature_version >= kFeatureVersion4) {
    return MakeError(ErrorCode::kInvalidArgument, "is_exclusive requires a block volume");
  }
  const bool is_fenced = !operation.is_exclusive && ContinuesFencedSession(header, operation);
  const bool is_writer = operation.is_writer && !is_fenced;
  if (is_writer && !operation.is_exclusive && header.exclusive_session &&
      header.exclusive_session != operation.predecessor) {
    return MakeError(ErrorCode::kBusy, "host {:?} is the exclusive writer of the volume",
                     LoadSession(volume, header.exclusive_session)->host_name);
  }
  if (header.session_count >= kMaxSessions) {
    return MakeError(ErrorCode::kBusy, "volume has reached the limit of {} sessions", kMaxSessions);
  }
  if (LoadSession(volume, operation.predecessor).exists()) RemoveSessionLocks(context, operation.predecessor);
  EndSession(volume, operation.predecessor);
  if (operation.is_exclusive) {
    header.exclusive_session = context.session;
    header.first_writer_version = header.version;
    header.sessions_since_fence.clear();
  }
  if (context.feature_version >= kFeatureVersion4 && (operation.is_exclusive || !header.sessions_since_fence.empty())) {
    SessionsSinceFence& sessions = header.sessions_since_fence[GetOpeningShard(context.session)];
    if (!sessions.first_session) sessions.first_session = context.session;
    if (is_fenced) sessions.last_fenced_session = context.session;
  }
  ++header.session_count;
  Cached<Session>& session = LoadSession(volume, context.session);
  session.stamp = volume.GetVisibleVersion();
  session.value = {operation.host_name, is_writer};
  session->continued_sessions = operation.continued_sessions;
  volume.map.cache().Write(session);
  return MutationResult{.session = context.session};
}

OperationResult ApplyOperation(const OperationContext& context, const CloseSession&) {
  RemoveSessionLocks(context, context.session);
  EndSession(context.volume, context.session);
  return MutationResult();
}

}  // namespace rowan::volume
