// The meta role: hosts this node's shards and, on the first cell, the catalog.
#pragma once

#include <memory>

#include "catalog/catalog_service.h"
#include "cluster/cluster_view.h"
#include "raft/raft_options.h"
#include "volume/shard_state.h"

namespace rowan {

struct MetaOptions {
  RaftOptions raft;
  CatalogOptions catalog;
  ShardStateOptions shard_state;
};

class MetaServer {
 public:
  MetaServer(NodeContext context, MetaOptions options);
  ~MetaServer();

  Task<Status> Start();

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace rowan
