// Client sessions, and the results that make their mutations apply at most once (I4).
#pragma once

#include "volume/operations.h"

namespace rowan::volume {

// Its stamp is the version at which it was opened.
struct Session {
  size_t EstimateHeapBytes() const {
    constexpr size_t kNodeBytes = 48;
    return host_name.size() + results.size() * (sizeof(OperationResult) + kNodeBytes) + pins.size() * kNodeBytes;
  }

  std::string host_name;
  bool is_writer = false;
  uint64_t lowest_unfinished_sequence = 1;
  std::map<uint64_t, OperationResult> results;  // By sequence, from `lowest_unfinished_sequence`.
  std::set<Version> pins;
  PrincipalId principal;
};

inline Cached<Session>& LoadSession(LiveVolume& volume, SessionId id) {
  return volume.map.cache().Load<Session>(volume.MakeKey(VolumeTable::kSessions, id));
}

inline bool IsOpenFor(const Cached<Session>& session, PrincipalId principal) {
  return session.exists() && session.value.principal == principal;
}

std::map<SessionId, Version> ListSessions(LiveVolume& volume);
// A missing session is ignored. Its locks remain for its host to reclaim, unless the caller releases them.
void EndSession(LiveVolume& volume, SessionId id);

// Applies `mutation`, or returns its original result. `admission` is the verdict on its attachment and object: if it is
// an error, it is the result of a mutation that has not applied yet. `context.session` is the mutation's session, or
// the unused id for an OpenSession.
OperationResult ApplyMutation(const OperationContext& context, const Mutation& mutation, const Status& admission);

// kUnavailable if the volume has not reached `floor` (I7).
Status CheckFloor(const LiveVolume& volume, Version floor);

}  // namespace rowan::volume
