// The meta role: hosts this node's shards and, on the first cell, the catalog. Each is a GroupServer on its own event
// loop. The main loop sends heartbeats, and passes each new link to the loop that its route key names.
#pragma once

#include <memory>

#include "catalog/service/catalog_service.h"
#include "cluster/cluster_view.h"
#include "meta/shard/shard_options.h"
#include "raft/raft_options.h"

namespace rowan {

struct MetaOptions {
  // True at the first start of a data directory that `cluster init` prepared, or of a copy of one (I15).
  bool is_bootstrap = false;
  // The catalog's members when the cluster was created.
  std::vector<GroupMember> catalog_members;
  RaftOptions raft;
  CatalogOptions catalog;
  ShardStateOptions shard_state;
  ShardOptions shard;
};

class MetaServer {
 public:
  MetaServer(NodeContext context, MetaOptions options);
  ~MetaServer();

  Task<Status> Start();
  // Passes every group that this node leads to another member, so that a stop needs no election.
  Task<Status> TransferLeaderships();

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace rowan
