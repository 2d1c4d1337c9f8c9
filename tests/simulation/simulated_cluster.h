// A whole cluster of production Nodes in the simulator, with an administrator on the simulator's own runtime.
// Nodes are named meta-0, store-0, gateway-0, site-0 and so on, and each is its own failure domain.
#pragma once

#include <gmock/gmock.h>

#include <functional>
#include <map>
#include <set>

#include "node/node.h"
#include "rpc/schema/catalog.h"
#include "rpc/schema/catalog_admin.h"
#include "rpc/schema/gateway.h"
#include "rpc/schema/release_admin.h"
#include "rpc/schema/shard_admin.h"
#include "simulator/simulator.h"

namespace rowan {

struct SimulatedClusterOptions {
  uint64_t seed = 1;
  size_t cell_count = 1;
  size_t meta_count = 3;  // Of each cell.
  size_t store_count = 4;
  size_t gateway_count = 2;
  size_t site_count = 0;
  // Applied once, after ScaleTunablesDown, to the configuration that all nodes share.
  std::function<void(NodeConfig&)> configure;
  // Called before any node starts.
  std::function<void(Simulator&)> prepare_simulator;
  // If set, it runs instead of every node that is not a meta server.
  std::function<Task<>(Runtime&, NodeConfig)> run_stub;
};

class SimulatedCluster {
 public:
  static constexpr ClusterId kClusterId{7};
  static constexpr Duration kCallTimeout = 30s;

  // Returns once the cluster is healthy.
  explicit SimulatedCluster(const SimulatedClusterOptions& options = {});

  Simulator& simulator() { return simulator_; }
  Runtime& runtime() { return simulator_.runtime(); }
  SimulatedHost& GetHost(const std::string& name) { return simulator_.GetHost(name); }
  // Changes take effect when a node next starts.
  NodeConfig& config() { return config_; }
  const NodeInfo& GetNode(const std::string& name) const { return nodes_.at(name); }
  // The names of the nodes that have not been removed.
  std::vector<std::string> ListNodes(std::optional<NodeKind> kind = std::nullopt) const;
  std::vector<Endpoint> ListEndpoints(NodeKind kind) const;
  const std::vector<GroupId>& shard_ids() const { return shard_ids_; }
  // Nodes and clients.
  const std::vector<std::string>& host_names() const { return host_names_; }

  // A node whose start fails tries again every second, as under a service manager.
  void StartNode(const std::string& name);
  // As at SIGTERM. Completes with the result of Node::HandOver.
  Task<Status> StopNode(std::string name);
  // The outcome of the node's last start.
  Status GetStartStatus(const std::string& name) { return start_statuses_[name]; }
  // Registers a node with the catalog and starts it. Completes with its name.
  Task<std::string> AddNode(NodeKind kind, uint32_t cell = 0, std::string storage_class = {});
  // Starts a node that the catalog has registered.
  void AddNodeHost(const NodeInfo& node);
  // Removes the node from the catalog and stops it.
  Task<Status> RemoveNode(std::string name);

  // Blocks both directions between `side` and all other hosts. The administrator stays with the others.
  void SetPartitioned(const std::set<std::string>& side, bool is_partitioned);
  void SetLinkCut(const std::string& first, const std::string& second, bool is_cut) {
    simulator_.SetLinkBlocked(first, second, is_cut);
    simulator_.SetLinkBlocked(second, first, is_cut);
  }

  GroupClient& GetGroupClient(GroupId group);
  // Fills in a new request id, unless the request has one.
  template <typename Request>
  Task<Result<typename Request::Response>> CallCatalog(Request request, Duration timeout = kCallTimeout) {
    FillRequestId(request);
    co_return co_await GetGroupClient(kCatalogGroup).Call(request, timeout);
  }
  template <typename Request>
  Task<Result<typename Request::Response>> CallShard(Request request, Duration timeout = kCallTimeout) {
    FillRequestId(request);
    co_return co_await GetGroupClient(request.group).Call(request, timeout);
  }
  // As CallShard, and follows `request.volume` to the shard that has it.
  template <typename Request>
  Task<Result<typename Request::Response>> CallVolume(Request request) {
    FillRequestId(request);  // As in a real command, the attempts at all shards are one request.
    for (const TimePoint deadline = runtime().Now() + kCallTimeout;; co_await runtime().Sleep(50ms)) {
      auto result = co_await CallShard(request);
      if (result.code() != ErrorCode::kVolumeMoved || runtime().Now() >= deadline) co_return result;
      ROWAN_CO_ASSIGN_OR_RETURN(const VolumeInfo volume, co_await CallCatalog(LookUpVolumeRequest{request.volume}));
      request.group = volume.group;
    }
  }
  // Sends a recorded request to every meta server, and ignores the responses.
  Task<> ReplayRequest(uint16_t method_id, Buffer body);
  template <typename Request>
  Task<Result<typename Request::Response>> CallNode(std::string name, Request request) {
    co_return co_await rpc_client_.Call(GetNode(name).address, request, kCallTimeout);
  }
  RequestId MakeRequestId() { return {++request_count_}; }
  // Follows a publish or rollback to its end, through any outage.
  Task<Result<ReleaseNumber>> WaitForPublish(RequestId request_id);
  // On every shard, through any outage.
  Task<Status> SetFence(std::string gateway_name, bool is_fenced);
  // The problems that `rowan status` would list.
  Task<Status> CheckHealth();

  // The functions below run the simulator, so a task must not call them.
  template <typename T>
  T Run(Task<T> task) {
    return simulator_.Run(std::move(task));
  }
  void RunFor(Duration duration) { simulator_.RunFor(duration); }
  [[nodiscard]] bool WaitUntil(const std::function<bool()>& predicate, Duration timeout = 2min,
                               Duration poll_interval = 50ms);
  // Returns the last error if `check` has not succeeded within `timeout`.
  Status WaitUntilOk(const std::function<Task<Status>()>& check, Duration timeout = 3min);
  Status WaitUntilHealthy() {
    return WaitUntilOk([this] { return CheckHealth(); });
  }
  // The client may write every volume and read every channel.
  SimulatedHost& AddClientHost(const std::string& name);
  VolumeInfo CreateVolume(const std::string& name);
  Result<ReleaseNumber> Publish(const std::string& channel, const std::vector<std::string>& volume_names = {});
  // Waits until the group has a leader.
  std::string FindLeader(GroupId group);

  // Of one host, or summed over all. Metrics survive restarts.
  uint64_t GetMetric(const std::string& name, const std::string& host_name = {});

 private:
  template <typename Request>
  void FillRequestId(Request& request) {
    if constexpr (requires { request.request_id; }) {
      if (!request.request_id) request.request_id = MakeRequestId();
    }
  }

  NodeInfo MakeNodeInfo(NodeKind kind, uint32_t cell);
  std::vector<Address> ListMetaAddresses() const;
  Task<> RunNode(Runtime& runtime, std::string name);

  NodeConfig config_;
  std::function<Task<>(Runtime&, NodeConfig)> run_stub_;
  std::map<std::string, NodeInfo> nodes_;
  std::map<NodeKind, size_t> node_counts_;
  std::vector<std::string> host_names_;
  std::set<std::string> unformatted_meta_names_;
  std::map<std::string, Status> start_statuses_;
  // Of each node's current process: the request to stop, and its result.
  std::map<std::string, std::pair<Future<Empty>, Future<Status>>> stops_;
  std::vector<GroupId> shard_ids_;
  uint64_t request_count_ = 0;
  Simulator simulator_;
  RpcClient rpc_client_{simulator_.runtime()};
  std::map<GroupId, GroupClient> group_clients_;
};

MATCHER(IsOk, "") {
  *result_listener << "status is " << GetStatus(arg).ToString();
  return arg.ok();
}

MATCHER_P(HasCode, code, std::string(GetErrorName(code))) {
  *result_listener << "status is " << GetErrorName(GetStatus(arg).code) << ": " << GetStatus(arg).message;
  return GetStatus(arg).code == code;
}

inline void PrintTo(const Status& status, std::ostream* stream) { *stream << GetErrorName(status.code); }
template <typename T>
void PrintTo(const Result<T>& result, std::ostream* stream) {
  PrintTo(result.status(), stream);
}

}  // namespace rowan
