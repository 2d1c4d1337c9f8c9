// Client sessions, and the results that make their mutations apply at most once (I4).
#pragma once

#include <algorithm>

#include "rpc/schema/recorded_result.h"
#include "volume/operations/operations.h"

namespace rowan::volume {

struct Session {
  using Format = StoredRecordFormat;
  size_t EstimateHeapBytes() const {
    constexpr size_t kNodeBytes = 48;
    // After a stall, every busy session keeps thousands of results until its client has caught up. If those could evict
    // the session, each of its mutations would decode them all, and the shard would never catch up.
    constexpr size_t kMaxChargedResultCount = 8;
    return host_name.size() +
           std::min(results.size(), kMaxChargedResultCount) * (sizeof(Result<RecordedResult>) + kNodeBytes) +
           pins.size() * kNodeBytes;
  }

  std::string host_name;
  bool is_writer = false;
  uint64_t lowest_unfinished_sequence = 1;
  std::map<uint64_t, Result<RecordedResult>> results;  // By sequence, from `lowest_unfinished_sequence`.
  std::set<Version> pins;
  PrincipalId principal;

  static constexpr size_t kBaseFieldCount = 6;
  std::vector<SessionId> continued_sessions;  // As in OpenSession.
  Version last_break_version;                 // As in RecallNotice.
  std::set<InodeId> broken_lease_inodes;      // Includes those whose allowances it retains. Feature version 4.
  std::optional<std::string> import_path;     // Of its last MarkImport, unless that has finished. Feature version 6.
};

inline Cached<Session>& LoadSession(LiveVolume& volume, SessionId id) {
  return volume.map.cache().Load<Session>(volume.MakeKey(VolumeTable::kSessions, id));
}

// A session's record is stamped with the version at which it was opened.
inline Version GetOpeningVersion(const Cached<Session>& session) { return session.stamp; }

inline bool IsOpenFor(const Cached<Session>& session, PrincipalId principal) {
  return session.exists() && session.value.principal == principal;
}

// Returns each open session with its opening version.
std::map<SessionId, Version> ListSessions(LiveVolume& volume);
// Ends the session `id`, if it exists. Its locks remain for its host to reclaim, unless the caller removes them.
void EndSession(LiveVolume& volume, SessionId id);

// Fails if the sequence of `mutation`, which has no result yet, is too old, or if `session` has too many results.
Status CheckSequence(const Session& session, const Mutation& mutation);
// Records which sequences `mutation` reports as finished or abandoned. Returns the result of an earlier attempt of
// `mutation`, or null if it may apply now, or the error with which its sequence is refused.
Result<const Result<RecordedResult>*> BeginSequence(LiveVolume& volume, Cached<Session>& session,
                                                    const Mutation& mutation);
// Keeps `result` for retries of `sequence`, unless a retry could succeed or the operation has closed `session`.
void RecordResult(LiveVolume& volume, Cached<Session>& session, uint64_t sequence, const OperationResult& result);

}  // namespace rowan::volume
