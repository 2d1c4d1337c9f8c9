// How a Raft group calls its witnesses: the stores that take part in each commit and election that lacks a voter (I15).
#pragma once

#include <algorithm>

#include "rpc/schema/raft.h"

namespace rowan {

struct WitnessResponse {
  // Random, and part of the witness's record, so it changes when the record is lost.
  DiskId disk;
  // The highest term before this request, and the highest position after it.
  Term term;
  LogPosition position;
};

// Raises the witness's term and position of `group`, unless its term is above `term`. The response describes a durable
// record. A leader sends a position that is durable on a majority. A candidate sends none, and has the witness's vote
// if it was the first to send its term. A restarted member sends neither, and only reads.
struct WitnessRequest {
  // A member with an old disk may not know the store from its topology.
  static constexpr Method kMethod{701, "Witness", Role::kServer, MethodKind::kDiscovery};
  using Response = WitnessResponse;

  GroupId group;
  NodeId receiver;
  Term term;
  LogPosition position;
};

// What a witness keeps for one group.
struct WitnessedGroup {
  using Format = StoredRecordFormat;
  Term term;
  LogPosition position;

  // The response may be sent once this record is durable.
  WitnessResponse ApplyRequest(const WitnessRequest& request, DiskId disk) {
    const Term previous_term = term;
    if (request.term >= term) *this = {request.term, std::max(position, request.position)};
    return {disk, previous_term, position};
  }
  bool operator==(const WitnessedGroup&) const = default;
};

}  // namespace rowan
