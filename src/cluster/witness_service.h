// A store as the witness of Raft groups (I15): it keeps the highest term and log position that each has sent.
#pragma once

#include <functional>
#include <map>

#include "cluster/record_saver.h"
#include "rpc/rpc_server.h"
#include "rpc/schema/witness.h"

namespace rowan {

struct WitnessState {
  using Format = StoredRecordFormat;
  DiskId disk;
  std::map<GroupId, WitnessedGroup> groups;
};

class WitnessService {
 public:
  using PositionObserver = std::function<void(GroupId, CommitPoint)>;

  // `observe_position` gets each position that is accepted.
  WitnessService(Runtime& runtime, NodeId self, PositionObserver observe_position);

  // Loads the record, and registers WitnessRequest.
  Task<Status> Start(RpcServer& rpc_server);

 private:
  Task<Result<WitnessResponse>> HandleRequest(const PeerIdentity& peer, WitnessRequest request);

  Runtime& runtime_;
  const NodeId self_;
  const PositionObserver observe_position_;
  WitnessState state_;
  RecordSaver saver_;
};

}  // namespace rowan
