// A SimulatedCluster whose stores, gateways and sites are reduced to what the catalog sees of them.
#pragma once

#include <map>
#include <set>

#include "catalog/state/catalog_commands.h"
#include "simulation/simulated_cluster.h"

namespace rowan {

struct TestClusterOptions {
  uint64_t seed = 1;
  size_t store_count = 4;
  size_t gateway_count = 1;
  size_t site_count = 3;
};

NodeInfo MakeNode(uint64_t id, const std::string& name, NodeKind kind);

// A base class of TestCluster, so that it exists while SimulatedCluster starts and stops the nodes.
class StubNodes {
 public:
  ClusterView& GetView(const std::string& name) { return *views_.at(name); }

  // These stores do not report their changing groups as filled, and these sites stage nothing new.
  std::set<std::string> stalled_nodes;

 protected:
  Task<> RunStub(Runtime& runtime, NodeConfig config);

 private:
  void FillStoreReport(ClusterView& view, NodeReport& report) const;
  Task<> RunSite(Runtime& runtime, ClusterView& view);

  std::map<std::string, ClusterView*> views_;
};

class TestCluster : public StubNodes, public SimulatedCluster {
 public:
  explicit TestCluster(TestClusterOptions options = {});

  template <typename Request>
  Result<typename Request::Response> Call(Request request) {
    return Run(CallCatalog(std::move(request)));
  }

  // Stubs copy no data, so they get less time than the nodes of a SimulatedCluster.
  Status WaitUntilHealthy() {
    return WaitUntilOk([this] { return CheckHealth(); }, 2min);
  }

  ClusterStatus GetStatus() { return *Call(GetClusterStatusRequest()); }
  Topology GetTopology() { return *Call(GetTopologyRequest()); }
  Result<Answer> Query(const VolumeInfo& volume, Version snapshot, rowan::Query query);
  std::vector<SnapshotInfo> ListSnapshots(const VolumeInfo& volume);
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

}  // namespace rowan
