// The catalog group on one meta server: its state machine, its RPC handlers, and the work that its leader drives.
#pragma once

#include <memory>
#include <vector>

#include "cluster/cluster_view.h"
#include "raft/raft_host.h"

namespace rowan {

struct CatalogOptions {
  // The nodes of a new cluster. The first leader derives groups and placement from them; later they are ignored.
  std::vector<NodeInfo> initial_nodes;
  // Shards per cell; 0 is one per meta server.
  uint32_t shards_per_cell = 0;
};

class CatalogService {
 public:
  CatalogService(NodeContext context, CatalogOptions options);
  ~CatalogService();

  // Opens kCatalogGroup with `config`, to which it adds the state machine. It must be destroyed before `raft_host`.
  Task<Result<RaftGroup*>> Start(RaftHost& raft_host, GroupConfig config);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace rowan
