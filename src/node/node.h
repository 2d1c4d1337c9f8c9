// One server process's components, assembled on any Runtime, so that the simulator and `rowan serve` run the same code.
#pragma once

#include <variant>

#include "gateway/gateway_server.h"
#include "meta/server/meta_server.h"
#include "site/site_server.h"
#include "store/store_server.h"

namespace rowan {

struct NodeConfig {
  ClusterId cluster_id;
  NodeInfo self;
  // If empty, the node listens on `self.address`.
  Address listen_address;
  // The catalog's initial members. They override `cluster_view.catalog_addresses` and `meta.catalog_members`.
  std::vector<GroupMember> catalog_members;

  RpcClientOptions rpc_client;
  RpcServerOptions rpc_server;
  ClusterViewOptions cluster_view;
  // Only the options of `self.kind` are used. `meta.is_bootstrap` is ignored: see MarkForBootstrap.
  MetaOptions meta;
  StoreOptions store;
  GatewayOptions gateway;
  SiteOptions site;
};

// Lets the meta server that starts next on `disk` format itself as a voter of a new cluster. Its first successful Start
// removes the marker, so a data directory that is wiped later joins as a learner (I15). If the marker is restored
// from a copy, the server has no vote until its peers have shown what it lacks.
Task<Status> MarkForBootstrap(Disk& disk);

class Node {
 public:
  Node(Runtime& runtime, NodeConfig config);
  ~Node();

  // Recovers and starts serving, without waiting for other nodes. Refuses a data directory that belongs to another
  // cluster or node, or that has an unknown format version.
  Task<Status> Start();

  // Call it before a planned stop; it takes at most 2 s. A meta server passes on the groups that it leads. A gateway or
  // site refuses new requests, so that its clients fail over, returns its leases and finishes the requests in progress.
  Task<Status> HandOver();

  NodeContext context() { return {runtime_, rpc_client_, rpc_server_, cluster_view_}; }

 private:
  Task<Status> StartMetaServer();
  // Completes once the data directory has the latest format version.
  Task<> FollowFeatureVersion();

  Runtime& runtime_;
  const NodeConfig config_;
  RpcClient rpc_client_;
  RpcServer rpc_server_;
  ClusterView cluster_view_;
  std::variant<std::monostate, MetaServer, StoreServer, GatewayServer, SiteServer> server_;
  TaskGroup tasks_;
};

}  // namespace rowan
