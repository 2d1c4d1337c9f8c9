// The catalog group on one meta server: its state machine, its RPC handlers, and the work that its leader drives.
#pragma once

#include <memory>

#include "catalog/service/catalog_options.h"
#include "cluster/cluster_view.h"
#include "raft/raft_host.h"

namespace rowan {

class LeaseAuthority;

class CatalogService {
 public:
  CatalogService(NodeContext context, CatalogOptions options);
  ~CatalogService();

  // Opens kCatalogGroup with `config`, to which it adds the state machine. It must be destroyed before `raft_host`.
  Task<Result<RaftGroup*>> Start(RaftHost& raft_host, GroupConfig config);
  // Null unless this node leads the catalog.
  std::shared_ptr<LeaseAuthority> FindLeaseAuthority() const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace rowan
