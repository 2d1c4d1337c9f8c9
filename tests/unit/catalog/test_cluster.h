// A simulated cluster of real meta servers. Stores, gateways and sites are reduced to what the catalog sees of them.
#pragma once

#include <gmock/gmock.h>

#include <functional>
#include <map>
#include <set>

#include "catalog/catalog_commands.h"
#include "meta/meta_server.h"
#include "runtime/synchronization.h"
#include "simulator/simulator.h"

namespace rowan {

struct TestClusterOptions {
  uint64_t seed = 1;
  size_t store_count = 4;
  size_t gateway_count = 1;
  size_t site_count = 3;
};

NodeInfo MakeNode(uint64_t id, const std::string& name, NodeKind kind);

class TestCluster {
 public:
  // Returns once the cluster is healthy.
  explicit TestCluster(TestClusterOptions options = {});

  Simulator& simulator() { return simulator_; }
  Runtime& runtime() { return simulator_.runtime(); }
  SimulatedHost& GetHost(const std::string& name) { return simulator_.GetHost(name); }
  ClusterView& GetView(const std::string& name) { return *views_.at(name); }
  GroupClient& catalog() { return *catalog_; }
  GroupClient& GetShard(GroupId group) { return shards_.at(group); }

  void AddHost(const NodeInfo& node);
  void StartNode(const std::string& name);
  // Sums a metric over the meta servers.
  uint64_t GetMetric(const std::string& name);

  // Fills in a new request id, unless the request has one.
  template <typename Request>
  Result<typename Request::Response> Call(Request request) {
    if constexpr (requires { request.request_id; }) {
      if (!request.request_id) request.request_id = MakeRequestId();
    }
    return simulator_.Run(catalog_->Call(request, 30s));
  }
  RequestId MakeRequestId() { return {++request_count_}; }

  ClusterStatus GetStatus() { return *Call(GetClusterStatusRequest()); }
  Topology GetTopology() { return *Call(GetTopologyRequest()); }
  std::string GetCatalogLeaderName();
  [[nodiscard]] bool WaitUntil(const std::function<bool()>& predicate, Duration timeout = 2min);
  [[nodiscard]] bool WaitUntilHealthy();

  VolumeInfo CreateVolume(const std::string& name) { return *Call(CreateVolumeRequest{.name = name}); }
  Result<Answer> Query(const VolumeInfo& volume, Version snapshot, rowan::Query query);
  std::vector<SnapshotInfo> ListSnapshots(const VolumeInfo& volume);

  // These stores do not report their changing groups as filled, and these sites stage nothing new.
  std::set<std::string> stalled_nodes;

 private:
  Task<> RunNode(Runtime& runtime, NodeInfo node, bool is_bootstrap);
  Task<> RunStore(ClusterView& view);
  Task<> RunSite(Runtime& runtime, ClusterView& view);

  std::vector<NodeInfo> initial_nodes_;
  std::map<std::string, NodeInfo> nodes_;
  std::set<std::string> started_nodes_;
  std::map<std::string, ClusterView*> views_;
  uint64_t request_count_ = 0;
  Simulator simulator_;
  RpcClient rpc_client_{simulator_.runtime()};
  std::optional<GroupClient> catalog_;
  std::map<GroupId, GroupClient> shards_;
};

// A write session on one volume, which commits directly at the shard.
class TestWriter {
 public:
  TestWriter(TestCluster& cluster, VolumeInfo volume);

  // Retries until the mutation has a definite result.
  Task<Result<MutationResult>> Mutate(Operation operation);
  MutationResult Apply(Operation operation) { return *cluster_.simulator().Run(Mutate(std::move(operation))); }

 private:
  TestCluster& cluster_;
  VolumeInfo volume_;
  NodeId node_;
  Generation generation_;
  SessionId session_;
  uint64_t next_sequence_ = 0;
};

MATCHER_P2(IsError, code, text, "") {
  const Status status = GetStatus(arg);
  *result_listener << "status is " << GetErrorName(status.code) << ": " << status.message;
  return status.code == code && status.message.find(text) != std::string::npos;
}

MATCHER(IsOk, "") {
  *result_listener << "status is " << GetStatus(arg).ToString();
  return arg.ok();
}

}  // namespace rowan
