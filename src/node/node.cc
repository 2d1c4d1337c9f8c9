#include "node/node.h"

#include "cluster/job_reports.h"
#include "cluster/missing_clock_reports.h"
#include "cluster/topology_change.h"
#include "node/directory_identity.h"
#include "runtime/record_file.h"
#include "runtime/synchronization.h"

namespace rowan {
namespace {

constexpr Duration kHandOverTimeout = 1s;
constexpr Duration kDrainTimeout = 2s;
constexpr Duration kDiskRetryInterval = 1s;
constexpr char kBootstrapMarkerPath[] = "bootstrap";

ClusterViewOptions GetClusterViewOptions(const NodeConfig& config) {
  ClusterViewOptions options = config.cluster_view;
  options.catalog_addresses.clear();
  for (const GroupMember& member : config.catalog_members) options.catalog_addresses.push_back(member.address);
  return options;
}

RpcServerOptions GetRpcServerOptions(const NodeConfig& config) {
  RpcServerOptions options = config.rpc_server;
  if (config.self.kind == NodeKind::kGateway) options.max_host_request_count = config.gateway.max_request_count;
  return options;
}

template <typename Server>
Task<Status> DrainServer(Server& server) {
  co_await server.Drain();
  co_return Status{};
}

}  // namespace

Task<Status> MarkForBootstrap(Disk& disk) { return SaveRecord(disk, kBootstrapMarkerPath, Empty{}); }

Node::Node(Runtime& runtime, NodeConfig config)
    : runtime_(runtime),
      config_(std::move(config)),
      rpc_client_(runtime, config_.rpc_client),
      rpc_server_(runtime, GetRpcServerOptions(config_)),
      cluster_view_(runtime, rpc_client_, rpc_server_, config_.self, GetClusterViewOptions(config_)) {}

Node::~Node() { rpc_server_.Stop(); }

Task<Status> Node::Start() {
  // A meta server without a topology counts the answers of these nodes as witnesses.
  Topology initial_topology;
  for (const NodeInfo& node : config_.meta.catalog.initial_nodes) initial_topology.nodes[node.id] = node;
  const auto peers = CreatePeerDirectory(initial_topology);
  rpc_client_.SetPeerDirectory(peers);
  rpc_server_.SetPeerDirectory(peers);

  ROWAN_CO_RETURN_IF_ERROR(co_await ClaimDataDirectory(runtime_.disk(), config_.cluster_id, config_.self.id));
  ROWAN_CO_RETURN_IF_ERROR(
      rpc_server_.Listen(config_.listen_address.empty() ? config_.self.address : config_.listen_address));
  ROWAN_CO_RETURN_IF_ERROR(co_await cluster_view_.Start());
  // Each role replaces this once it has started.
  cluster_view_.SetReportFiller(
      [](NodeReport& report) { report.AddProblem(Severity::kDegraded, "is recovering its data"); });
  tasks_.Spawn(FollowFeatureVersion());
  if (config_.self.kind == NodeKind::kGateway || config_.self.kind == NodeKind::kSite) {
    RegisterMissingClockHandlers(runtime_, rpc_server_);
    RegisterJobReportHandlers(runtime_, rpc_server_);
  }
  switch (config_.self.kind) {
    case NodeKind::kMeta:
      co_return co_await StartMetaServer();
    case NodeKind::kStore:
      co_return co_await server_.emplace<StoreServer>(context(), config_.store).Start();
    case NodeKind::kGateway:
      co_return co_await server_.emplace<GatewayServer>(context(), config_.gateway).Start();
    case NodeKind::kSite:
      co_return co_await server_.emplace<SiteServer>(context(), config_.site).Start();
  }
  co_return MakeError(ErrorCode::kInvalidArgument, "unknown node kind {}", static_cast<int>(config_.self.kind));
}

Task<> Node::FollowFeatureVersion() {
  for (FeatureVersion recorded = kFeatureVersion1; recorded < kLatestFeatureVersion;) {
    while (cluster_view_.topology().feature_version <= recorded) co_await cluster_view_.topology_changed().Wait();
    const FeatureVersion version = cluster_view_.topology().feature_version;
    if ((co_await ClaimDataDirectory(runtime_.disk(), config_.cluster_id, config_.self.id, version)).ok()) {
      recorded = version;
    } else {
      co_await runtime_.Sleep(kDiskRetryInterval);
    }
  }
}

Task<Status> Node::HandOver() {
  if (auto* gateway = std::get_if<GatewayServer>(&server_)) {
    co_return co_await RunWithTimeout(runtime_, kDrainTimeout, DrainServer(*gateway));
  }
  if (auto* site = std::get_if<SiteServer>(&server_)) {
    co_return co_await RunWithTimeout(runtime_, kDrainTimeout, DrainServer(*site));
  }
  if (std::holds_alternative<StoreServer>(server_)) co_await cluster_view_.AnnounceStop();
  auto* meta_server = std::get_if<MetaServer>(&server_);
  if (meta_server == nullptr) co_return {};
  co_return co_await RunWithTimeout(runtime_, kHandOverTimeout, meta_server->TransferLeaderships());
}

Task<Status> Node::StartMetaServer() {
  MetaOptions options = config_.meta;
  options.catalog_members = config_.catalog_members;
  const Result<Empty> marker = co_await LoadRecord<Empty>(runtime_.disk(), kBootstrapMarkerPath);
  if (!marker.ok() && marker.code() != ErrorCode::kNotFound) co_return marker.status();
  options.is_bootstrap = marker.ok();
  ROWAN_CO_RETURN_IF_ERROR(co_await server_.emplace<MetaServer>(context(), std::move(options)).Start());
  co_return marker.ok() ? co_await runtime_.disk().Remove(kBootstrapMarkerPath) : Status();
}

}  // namespace rowan
