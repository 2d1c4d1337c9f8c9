#include "cluster/cluster_view.h"

#include <algorithm>
#include <atomic>

#include "base/checksum.h"
#include "base/log.h"
#include "cluster/grant_rules.h"
#include "cluster/grant_table.h"
#include "cluster/load_meter.h"
#include "cluster/node_checker.h"
#include "cluster/record_saver.h"
#include "cluster/site_channels.h"
#include "cluster/site_neighbors.h"
#include "cluster/topology_change.h"
#include "cluster/volume_directory.h"
#include "cluster/witness_service.h"
#include "cluster/worker_commit_points.h"
#include "rpc/client_throttle.h"
#include "rpc/schema/gateway.h"
#include "rpc/schema/lease.h"

namespace rowan {
namespace {

constexpr char kDiskIdPath[] = "disk_id";
constexpr char kCommitPointsPath[] = "witness";
constexpr Duration kHeartbeatTimeout = 1s;
// Bounds the rate of requested heartbeats, and is the first interval while the cluster starts.
constexpr Duration kMinHeartbeatInterval = 10ms;
constexpr Duration kTopologySaveInterval = 500ms;
// Together they leave 40 of the 100 ms of I15 for the flush itself.
constexpr Duration kCommitPointSaveInterval = 50ms;
constexpr Duration kCommitPointForwardingDelay = 10ms;
constexpr Duration kCommitPointFlushTimeout = 1s;

// An idle host renews its session within this time, and so learns that it must leave.
constexpr Duration kHostRedirectionDuration = 1500ms;

constexpr size_t kMaxSavedVolumes = 65536;
// A gateway lists the volumes after a commit of the catalog, at most this often and at most 100 volumes per second.
constexpr Duration kMinVolumeListingInterval = 1s;
constexpr Duration kVolumeListingIntervalPerVolume = 10ms;

using SavedVolumes = std::map<VolumeId, VolumeInfo>;

// What a replica copies from the main loop's view when it is created.
struct ReplicatedState {
  DiskId disk_id;

  Topology topology;
  bool is_topology_confirmed = false;
  // Until when the topology counts as recent: the catalog reports a grant as done after waiting this long for a node.
  TimePoint topology_expiry_time;
  uint64_t available_bytes = 0;
  bool are_stores_nearly_full = false;
  GatewayLoads gateway_loads;
  // Since when HeartbeatResponse::should_hand_over has been set.
  std::optional<TimePoint> hand_over_time;
  // What a gateway had looked up before its start. It is used only until the catalog has answered.
  std::shared_ptr<const SavedVolumes> initial_volumes = std::make_shared<SavedVolumes>();
  // Set from the catalog's refusal of this node's certificate until a heartbeat succeeds. Such a node would never learn
  // of a revocation, not even of its own, so it serves no host.
  std::shared_ptr<std::atomic<bool>> is_rejected = std::make_shared<std::atomic<bool>>(false);
  // Each loop adds the reads and writes that it has served, at each heartbeat.
  std::shared_ptr<std::atomic<uint64_t>> unreported_request_count = std::make_shared<std::atomic<uint64_t>>(0);
  std::shared_ptr<ClientThrottle> client_throttle = std::make_shared<ClientThrottle>();
};

}  // namespace

// The main loop's view knows the replica while this object exists.
struct ClusterView::ReplicaSeed {
  ~ReplicaSeed();

  Remote<State> main_view;
  uint64_t id;
  NodeInfo self;
  ClusterViewOptions options;
  ReplicatedState initial_state;
};

struct ClusterView::State : ReplicatedState {
  Task<Status> LoadDiskId();
  void RegisterHandlers();
  ServerList ListServers(const ListServersRequest& request) const;
  GroupClient& GetGroupClient(GroupId group);
  std::vector<Address> GetGroupAddresses(GroupId group) const;
  void ObserveCommitPoint(GroupId group, CommitPoint commit_point);
  Task<Status> FlushCommitPoint(GroupId group, CommitPoint commit_point);

  Task<Result<VolumeInfo>> FindVolume(VolumeId id);
  Result<VolumeInfo> SaveVolume(Result<VolumeInfo> volume);
  Task<Result<VolumeInfo>> FindVolumeInMainView(VolumeId id);
  Task<> RunVolumeListings();

  Task<> RunHeartbeats();
  void UpdateRejection(const Status& heartbeat_status);
  Status CheckNotRejected() const;
  NodeReport CreateReport() const;
  Task<Status> SendHeartbeat();
  Status ApplyHeartbeatResponse(const HeartbeatResponse& response, TimePoint send_time);
  Status ApplyTopologyUpdate(const HeartbeatResponse& response);
  void IndexTopology();
  void RedirectHostsIfNeeded();
  bool IsClusterStarting() const;

  // A replica may have replicas of its own.
  Task<> UpdateReplicas(const HeartbeatResponse& response, TimePoint send_time);
  Task<> UpdateReplica(uint64_t id, HeartbeatResponse response, TimePoint send_time);
  Task<> ForwardCommitPoints();
  LoadReport CreateLoadReport() const;
  Task<LoadReport> CollectLoad();
  Task<Result<std::vector<RequestSample>>> CollectSamples(Duration duration);

  Runtime& runtime;
  RpcClient& rpc_client;
  RpcServer& rpc_server;
  const NodeInfo self;
  const ClusterViewOptions options;

  // The part of `load_meter`'s count that is in `unreported_request_count` already.
  uint64_t shared_request_count = 0;
  TimePoint request_rate_time;
  uint32_t host_request_rate = 0;

  WaitQueue topology_changed;
  GrantTable grants;
  // A removed gateway is no observer (I15), and no revocation waits for it. It only tells hosts of the other servers.
  bool is_self_removed = false;
  // Increases with every change of the topology that affects the PeerDirectory.
  size_t peer_directory_version = 0;
  // A catalog that is restored from a backup uses the topology's version numbers again. So after an outage or an
  // election the next heartbeat compares checksums, and if they differ the one after it fetches the whole topology.
  bool may_catalog_be_restored = false;
  bool is_topology_wrong = false;
  // Of the topology on disk, and of the one that `topology_saver` has last encoded. LogIndex() for a wrong topology.
  LogIndex saved_topology_version;
  LogIndex encoded_topology_version;
  std::map<GroupId, GroupClient> group_clients;
  CommitPoints commit_points;
  SavedVolumes saved_volumes;
  CommitPoint catalog_commit_point;          // Of the last heartbeat.
  std::vector<Address> announced_addresses;  // Of the catalog.

  std::function<void(NodeReport&)> fill_report;
  std::function<Task<>(bool is_check)> refresh_report = [](bool /*is_check*/) -> Task<> { co_return; };
  std::unique_ptr<NodeChecker> checker;           // From Start on.
  std::unique_ptr<SiteNeighbors> site_neighbors;  // Of a site, from Start on.
  Address http_address;
  LoadMeter load_meter{runtime};
  bool is_heartbeat_requested = false;
  WaitQueue heartbeat_requested;
  bool is_stopping = false;
  WaitQueue stop_announced;

  // By id. A replica is nullopt until its loop has constructed it.
  std::map<uint64_t, std::optional<Remote<State>>> replicas;
  uint64_t last_replica_id = 0;
  WaitQueue replicas_changed;
  // Null on the main loop.
  std::shared_ptr<ReplicaSeed> seed;
  bool is_forwarding_scheduled = false;

  VolumeDirectory volumes{GetGroupClient(kCatalogGroup)};
  RecordSaver topology_saver{runtime, "topology", kTopologySaveInterval, [this] {
                               encoded_topology_version = is_topology_wrong ? LogIndex() : topology.version;
                               return EncodeToString(topology);
                             }};
  RecordSaver volume_saver{runtime, "volumes", kTopologySaveInterval, [this] { return EncodeToString(saved_volumes); }};
  RecordSaver commit_point_saver{runtime, kCommitPointsPath, kCommitPointSaveInterval,
                                 [this] { return EncodeToString(commit_points); }, RecordSaver::Method::kAlternate};
  std::optional<WitnessService> witness_service;  // On a store's main loop.
  TaskGroup tasks;
  CallReceiver<State> receiver{runtime, *this};
};

ClusterView::ReplicaSeed::~ReplicaSeed() {
  main_view.Post([id = id](State& view) {
    view.replicas.erase(id);
    view.replicas_changed.NotifyAll();
  });
}

Task<Status> ClusterView::State::LoadDiskId() {
  const Result<DiskId> saved = co_await LoadRecord<DiskId>(runtime.disk(), kDiskIdPath);
  if (saved.ok()) {
    disk_id = *saved;
    co_return Status();
  }
  if (saved.code() != ErrorCode::kNotFound && saved.code() != ErrorCode::kCorrupt) co_return saved.status();
  if (saved.code() == ErrorCode::kCorrupt) LogWarning("choosing a new disk id: {}", saved.status());
  disk_id = DiskId(runtime.GetRandom() | 1);
  co_return co_await SaveRecord(runtime.disk(), kDiskIdPath, disk_id);
}

void ClusterView::State::RegisterHandlers() {
  rpc_server.Register<GetWitnessRecordRequest>(
      [this](const PeerIdentity&, GetWitnessRecordRequest request) -> Task<Result<CommitPoint>> {
        const auto found = commit_points.find(request.group);
        co_return found == commit_points.end() ? CommitPoint() : found->second;
      });
  rpc_server.Register<ListServersRequest>(
      [this](const PeerIdentity&, ListServersRequest request) -> Task<Result<ServerList>> {
        if (!topology.version) co_return MakeError(ErrorCode::kUnavailable, "{} has no topology yet", self.name);
        ROWAN_CO_RETURN_IF_ERROR(CheckNotRejected());
        // A host that knows only this server still gets the list.
        if (request.is_probe && hand_over_time) {
          co_return MakeError(ErrorCode::kUnavailable, "{} is in maintenance", self.name);
        }
        co_return ListServers(request);
      });
  rpc_server.Register<AnnounceCatalogRequest>(
      [this](const PeerIdentity&, AnnounceCatalogRequest request) -> Task<Result<Empty>> {
        if (runtime.Now() >= topology_expiry_time && request.addresses != announced_addresses) {
          announced_addresses = std::move(request.addresses);
          GetGroupClient(kCatalogGroup).SetMembers(GetGroupAddresses(kCatalogGroup));
        }
        co_return Empty();
      });
  rpc_server.Register<GetLoadRequest>(
      [this](const PeerIdentity&, GetLoadRequest) -> Task<Result<LoadReport>> { co_return co_await CollectLoad(); });
  rpc_server.Register<ListRequestSamplesRequest>(
      [this](const PeerIdentity&, ListRequestSamplesRequest request) { return CollectSamples(request.duration); });
}

// Includes nodes that are not live: a client keeps the list, and finds out for itself.
ServerList ClusterView::State::ListServers(const ListServersRequest& request) const {
  ServerList servers{.feature_version = topology.feature_version};
  if (request.is_probe) return servers;
  for (const auto& [id, node] : topology.nodes) {
    if (node.state != NodeState::kActive) continue;
    if (node.kind == NodeKind::kGateway) servers.gateways.push_back({node.name, node.address});
    if (node.kind != NodeKind::kSite) continue;
    const bool is_usable = request.channel.empty() || CarriesChannel(topology, id, request.channel);
    (is_usable ? servers.sites : servers.excluded_sites).push_back({node.name, node.address});
  }
  const std::vector<std::string>& serials = topology.revoked_certificate_serials;
  const size_t known_count = std::min(request.known_revocation_count.value_or(serials.size()), serials.size());
  servers.new_revoked_serials.assign(serials.begin() + static_cast<ptrdiff_t>(known_count), serials.end());
  return servers;
}

GroupClient& ClusterView::State::GetGroupClient(GroupId group) {
  if (const auto found = group_clients.find(group); found != group_clients.end()) return found->second;
  return group_clients.try_emplace(group, rpc_client, group, GetGroupAddresses(group)).first->second;
}

std::vector<Address> ClusterView::State::GetGroupAddresses(GroupId group) const {
  std::vector<Address> addresses = GetMemberAddresses(topology, group);
  if (group != kCatalogGroup) return addresses;
  // The saved topology may be older than the configuration, or the other way round.
  for (const auto* known_addresses : {&options.catalog_addresses, &announced_addresses}) {
    for (const Address& address : *known_addresses) {
      if (std::ranges::find(addresses, address) == addresses.end()) addresses.push_back(address);
    }
  }
  return addresses;
}

// A saved location is as good as a cached one: a shard refuses a volume that it no longer has.
Task<Result<VolumeInfo>> ClusterView::State::FindVolume(VolumeId id) {
  if (const VolumeInfo* cached = volumes.FindCachedVolume(id)) co_return *cached;
  Result<VolumeInfo> volume = SaveVolume(co_await volumes.FindVolume(id));
  if (volume.code() == ErrorCode::kUnavailable && seed != nullptr && is_topology_confirmed) {
    if (Result<VolumeInfo> listed = co_await FindVolumeInMainView(id); listed.ok()) co_return listed;
  }
  const auto saved = initial_volumes->find(id);
  if (volume.code() != ErrorCode::kUnavailable || is_topology_confirmed || saved == initial_volumes->end() ||
      topology.deleted_volumes.contains(id)) {
    co_return volume;
  }
  volumes.RememberVolume(saved->second);
  co_return saved->second;
}

// The main view gets each topology first. So its entry is as new as this replica's, unless one has arrived meanwhile.
Task<Result<VolumeInfo>> ClusterView::State::FindVolumeInMainView(VolumeId id) {
  const auto find_cached_volume = [id](State& main_view) -> Task<Result<VolumeInfo>> {
    if (const VolumeInfo* cached = main_view.volumes.FindCachedVolume(id)) co_return *cached;
    co_return MakeError(ErrorCode::kUnavailable);
  };
  const LogIndex topology_version = topology.version;
  Result<VolumeInfo> volume = co_await seed->main_view.Call(runtime, find_cached_volume);
  if (topology.version != topology_version) co_return MakeError(ErrorCode::kUnavailable);
  if (volume.ok()) volumes.RememberVolume(*volume);
  co_return volume;
}

// A host may fail over to this gateway while the catalog is down.
Task<> ClusterView::State::RunVolumeListings() {
  while (!is_topology_confirmed) co_await topology_changed.Wait();
  CommitPoint listed_point;
  for (Duration delay{};;) {
    co_await runtime.Sleep(std::exchange(delay, kMinVolumeListingInterval));
    const CommitPoint commit_point = catalog_commit_point;
    if (commit_point == listed_point || runtime.Now() >= topology_expiry_time) continue;
    const Result<std::vector<VolumeInfo>> listed = co_await volumes.FetchAllVolumes();
    if (!listed.ok()) continue;
    for (const VolumeInfo& volume : *listed) std::ignore = SaveVolume(volume);
    listed_point = commit_point;
    delay = std::max<Duration>(delay, std::ssize(*listed) * kVolumeListingIntervalPerVolume);
  }
}

// Returns `volume`.
Result<VolumeInfo> ClusterView::State::SaveVolume(Result<VolumeInfo> volume) {
  if (!volume.ok() || self.kind != NodeKind::kGateway) return volume;
  if (seed != nullptr) {
    seed->main_view.Post([info = *volume](State& main_view) { std::ignore = main_view.SaveVolume(info); });
  } else if (VolumeInfo& saved = saved_volumes[volume->id]; EncodeToString(saved) != EncodeToString(*volume)) {
    saved = *volume;
    if (saved_volumes.size() > kMaxSavedVolumes) saved_volumes.erase(saved_volumes.begin());
    volume_saver.ScheduleSave();
  }
  return volume;
}

void ClusterView::State::ObserveCommitPoint(GroupId group, CommitPoint commit_point) {
  CommitPoint& recorded = commit_points[group];
  if (commit_point <= recorded) return;
  recorded = commit_point;
  if (seed == nullptr) return commit_point_saver.ScheduleSave();
  if (!std::exchange(is_forwarding_scheduled, true)) tasks.Spawn(ForwardCommitPoints());
}

Task<Status> ClusterView::State::FlushCommitPoint(GroupId group, CommitPoint commit_point) {
  ObserveCommitPoint(group, commit_point);
  if (seed == nullptr) return commit_point_saver.Flush();
  return seed->main_view.Call(runtime, [=](State& view) { return view.FlushCommitPoint(group, commit_point); });
}

Task<> ClusterView::State::RunHeartbeats() {
  Duration interval = kMinHeartbeatInterval;
  Status previous_status;
  while (true) {
    const TimePoint start_time = runtime.Now();
    is_heartbeat_requested = false;
    const Status status = co_await SendHeartbeat();
    if (!status.ok() && previous_status.ok()) LogInfo("no contact with the catalog: {}", status);
    if (status.ok() && !previous_status.ok()) LogInfo("contact with the catalog is established");
    previous_status = status;
    UpdateRejection(status);

    interval =
        IsClusterStarting() ? std::min(interval * 5 / 4, options.heartbeat_interval) : options.heartbeat_interval;
    const TimePoint earliest_time = runtime.Now() + kMinHeartbeatInterval;
    const TimePoint deadline = start_time + interval - runtime.GetRandomDuration(interval / 8);
    if (!is_heartbeat_requested) co_await WaitUntil(runtime, heartbeat_requested, deadline);
    if (const Duration delay = earliest_time - runtime.Now(); delay > 0s) co_await runtime.Sleep(delay);
  }
}

// One address proves nothing: it may lead to another cluster, or to a meta server whose own certificate has expired.
void ClusterView::State::UpdateRejection(const Status& heartbeat_status) {
  if (heartbeat_status.ok()) return is_rejected->store(false);
  const std::vector<Address> members = GetMemberAddresses(topology, kCatalogGroup);
  const size_t refusal_count = std::ranges::count_if(members, [&](const Address& member) {
    return rpc_client.HasCertificateError(GetGroupClient(kCatalogGroup).GetLoopAddress(member));
  });
  if (2 * refusal_count > members.size() && !is_rejected->exchange(true)) {
    LogWarning("the catalog does not accept this node's certificate, so this node serves no host: {}",
               heartbeat_status);
  }
}

Status ClusterView::State::CheckNotRejected() const {
  if (!is_rejected->load(std::memory_order_relaxed)) return {};
  return MakeError(ErrorCode::kUnavailable, "the catalog does not accept the certificate of {}", self.name);
}

NodeReport ClusterView::State::CreateReport() const {
  NodeReport report{.http_address = http_address};
  if (fill_report) fill_report(report);
  if (hand_over_time) report.gateway_load.reset();
  report.node = self.id;
  report.disk = disk_id;
  report.software_version = ROWAN_VERSION;
  report.max_feature_version = GetMaxFeatureVersion(rpc_client.options().max_wire_version);
  // A catalog of this version would have raised it.
  if (is_topology_confirmed && !topology.HasFeatureVersion(kMinFeatureVersion)) {
    report.AddProblem(
        Severity::kDegraded,
        CheckFeatureVersion(topology.feature_version, kMinFeatureVersion, "its version " ROWAN_VERSION).message);
  }
  for (const std::string& error : rpc_client.ListIdentityErrors()) {
    report.AddProblem(Severity::kDegraded, error + "; correct the DNS record, the port forward or the certificate");
  }
  if (const std::optional<Problem> problem = checker ? checker->FindDiskProblem() : std::nullopt) {
    report.AddProblem(problem->severity, problem->description);
    report.is_disk_unwritable = true;
  } else if (!commit_point_saver.status().ok()) {
    report.problems.push_back(
        fmt::format("cannot save its commit points ({}); check the disk", commit_point_saver.status()));
  }
  return report;
}

Task<Status> ClusterView::State::SendHeartbeat() {
  co_await refresh_report(/*is_check=*/false);
  const TimePoint send_time = runtime.Now();
  HeartbeatRequest request{
      .topology_version = is_topology_wrong ? LogIndex() : topology.version,
      .needs_confirmation = !is_topology_confirmed || may_catalog_be_restored || send_time >= topology_expiry_time};
  request.report = CreateReport();
  // Heartbeats that follow each other closely keep the last rate.
  if (const Duration interval = send_time - request_rate_time; interval >= options.heartbeat_interval / 2) {
    host_request_rate = static_cast<uint32_t>(unreported_request_count->exchange(0) * 1s / interval);
    request_rate_time = send_time;
  }
  request.report.host_request_rate = host_request_rate;
  request.rate_usages = client_throttle->MeasureUsage(send_time);
  request.is_stopping = is_stopping;
  request.saved_topology_version = std::min(saved_topology_version, request.topology_version);
  request.has_redirected_hosts = hand_over_time && send_time >= *hand_over_time + kHostRedirectionDuration;
  ROWAN_CO_ASSIGN_OR_RETURN(const HeartbeatResponse response,
                            co_await GetGroupClient(kCatalogGroup).Call(request, kHeartbeatTimeout));
  if (request.is_stopping) stop_announced.NotifyAll();
  may_catalog_be_restored = !request.needs_confirmation && (response.commit_point.term != catalog_commit_point.term ||
                                                            response.commit_point < catalog_commit_point);
  catalog_commit_point = response.commit_point;
  ObserveCommitPoint(kCatalogGroup, response.commit_point);
  for (const auto& [group, commit_point] : response.shard_commit_points) ObserveCommitPoint(group, commit_point);
  const Status status = ApplyHeartbeatResponse(response, send_time);
  is_topology_wrong = !status.ok();
  may_catalog_be_restored |= is_topology_wrong;
  if (is_topology_wrong || topology.version < saved_topology_version) {
    saved_topology_version = encoded_topology_version = LogIndex();
  }
  client_throttle->UpdateShares(response.rate_usages);
  if (topology.version != request.topology_version || may_catalog_be_restored) {
    topology_saver.ScheduleSave();
    // The catalog waits for the acknowledgement of a version, and the report may depend on it.
    is_heartbeat_requested = true;
  }
  co_await UpdateReplicas(response, send_time);
  co_return status;
}

Status ClusterView::State::ApplyHeartbeatResponse(const HeartbeatResponse& response, TimePoint send_time) {
  available_bytes = response.available_bytes.value_or(available_bytes);
  if (response.available_bytes) are_stores_nearly_full = response.are_stores_nearly_full;
  gateway_loads = response.gateway_loads;
  const uint64_t request_count = load_meter.CountReadsAndWrites();
  *unreported_request_count += request_count - std::exchange(shared_request_count, request_count);
  hand_over_time = response.should_hand_over ? std::optional(hand_over_time.value_or(runtime.Now())) : std::nullopt;
  RedirectHostsIfNeeded();
  const LogIndex previous_version = topology.version;
  const Status status = ApplyTopologyUpdate(response);
  const bool has_changed = topology.version != previous_version || !response.topology.empty();
  if (has_changed) IndexTopology();
  if (has_changed || !is_topology_confirmed) topology_changed.NotifyAll();
  if (!is_topology_confirmed && !initial_volumes->empty()) volumes.ForgetAllVolumes();
  is_topology_confirmed |= status.ok();
  if (status.ok()) topology_expiry_time = send_time + kTopologyPropagationTimeout;
  rpc_server.SetPeerDirectoryExpiry(topology_expiry_time);
  return status;
}

Task<> ClusterView::State::UpdateReplicas(const HeartbeatResponse& response, TimePoint send_time) {
  TaskGroup updates;
  for (const auto& [id, replica] : replicas) updates.Spawn(UpdateReplica(id, response, send_time));
  co_await updates.Join();
}

Task<> ClusterView::State::UpdateReplica(uint64_t id, HeartbeatResponse response, TimePoint send_time) {
  const auto apply = [response = std::move(response), send_time](State& replica) -> Task<Status> {
    const Status status = replica.ApplyHeartbeatResponse(response, send_time);
    co_await replica.UpdateReplicas(response, send_time);
    co_await replica.runtime.WaitForEndOfTurn();  // Lets the tasks that wait for topology_changed run first.
    co_return status;
  };
  for (; replicas.contains(id); co_await replicas_changed.Wait()) {
    const std::optional<Remote<State>> replica = replicas.at(id);
    if (!replica) continue;
    // The replica has this view's topology, so it fails only as this view did, or because it has stopped.
    std::ignore = co_await replica->Call(runtime, apply);
    co_return;
  }
}

// Requests raise commit points far more often than the main loop should be woken.
Task<> ClusterView::State::ForwardCommitPoints() {
  co_await runtime.Sleep(kCommitPointForwardingDelay);
  is_forwarding_scheduled = false;
  seed->main_view.Post([record = commit_points](State& main_view) {
    for (const auto& [group, commit_point] : record) main_view.ObserveCommitPoint(group, commit_point);
  });
}

LoadReport ClusterView::State::CreateLoadReport() const {
  LoadReport report = load_meter.CreateReport();
  report.waiting_request_count = rpc_server.GetWaitingRequestCount();
  return report;
}

Task<LoadReport> ClusterView::State::CollectLoad() {
  const auto create_report = [](State& view) -> Task<Result<LoadReport>> { co_return view.CreateLoadReport(); };
  std::vector<Task<Result<LoadReport>>> calls;
  for (const auto& entry : replicas) {
    if (const auto& replica = entry.second) calls.push_back(replica->Call(runtime, create_report));
  }
  LoadReport sum = CreateLoadReport();
  for (const Result<LoadReport>& part : co_await RunAll(std::move(calls))) {
    if (part.ok()) AddLoadReport(*part, sum);
  }
  co_return sum;
}

Task<Result<std::vector<RequestSample>>> ClusterView::State::CollectSamples(Duration duration) {
  using Samples = std::vector<RequestSample>;
  const auto list_samples = [duration](State& view) -> Task<Result<Samples>> {
    co_return view.load_meter.ListSamples(duration);
  };
  std::vector<Task<Result<Samples>>> calls;
  for (const auto& entry : replicas) {
    if (const auto& replica = entry.second) calls.push_back(replica->Call(runtime, list_samples));
  }
  Samples samples = load_meter.ListSamples(duration);
  for (const Result<Samples>& part : co_await RunAll(std::move(calls))) {
    if (part.ok()) samples.insert(samples.end(), part->begin(), part->end());
  }
  co_return samples;
}

Status ClusterView::State::ApplyTopologyUpdate(const HeartbeatResponse& response) {
  if (!response.topology.empty()) {
    ROWAN_ASSIGN_OR_RETURN(topology, Decode<Topology>(response.topology));
    peer_directory_version = 0;
    volumes.ForgetAllVolumes();
  }
  for (const Buffer& encoded : response.changes) {
    ROWAN_ASSIGN_OR_RETURN(const TopologyChange change, Decode<TopologyChange>(encoded));
    ROWAN_RETURN_IF_ERROR(ApplyTopologyChange(change, topology));
    for (const VolumeId volume : change.added_deleted_volumes) {
      volumes.ForgetVolume(volume);
      if (saved_volumes.erase(volume) > 0) volume_saver.ScheduleSave();
    }
    for (const VolumeId volume : change.moved_volumes) volumes.ForgetVolume(volume);
  }
  if (response.topology_checksum && *response.topology_checksum != ComputeChecksum(EncodeToString(topology))) {
    return MakeError(ErrorCode::kUnavailable, "version {} of the topology is not the catalog's", topology.version);
  }
  return {};
}

void ClusterView::State::IndexTopology() {
  for (auto& [group, client] : group_clients) client.SetMembers(GetGroupAddresses(group));
  grants = GrantTable(topology.grants);
  const auto own_entry = topology.nodes.find(self.id);
  is_self_removed = own_entry != topology.nodes.end() && own_entry->second.state == NodeState::kRemoved;
  if (seed == nullptr) client_throttle->SetLimits(topology.rate_limits);
  rpc_server.SetClientThrottle(client_throttle);
  const auto is_removed = [](const auto& entry) { return entry.second.state == NodeState::kRemoved; };
  const size_t version = topology.nodes.size() + std::ranges::count_if(topology.nodes, is_removed) +
                         topology.revoked_certificate_serials.size() + (topology.feature_version - kFeatureVersion1);
  if (std::exchange(peer_directory_version, version) == version) return;
  const auto peers = CreatePeerDirectory(topology);
  rpc_client.SetPeerDirectory(peers);
  rpc_server.SetPeerDirectory(peers);
}

// Hosts return their leases here after they have left, so that no writer waits for the expiry.
void ClusterView::State::RedirectHostsIfNeeded() {
  const bool serves_hosts = self.kind == NodeKind::kGateway || self.kind == NodeKind::kSite;
  rpc_server.SetHostsRefused(serves_hosts && hand_over_time, /*exempt_method=*/SyncClientLeasesRequest::kMethod);
}

bool ClusterView::State::IsClusterStarting() const {
  return !is_topology_confirmed ||
         std::ranges::any_of(topology.groups, [](const auto& entry) { return !entry.second.has_started; });
}

ClusterView::ClusterView(Runtime& runtime, RpcClient& rpc_client, RpcServer& rpc_server, NodeInfo self,
                         ClusterViewOptions options)
    : state_(new State{{}, runtime, rpc_client, rpc_server, std::move(self), std::move(options)}) {}

ClusterView::ClusterView(Runtime& runtime, RpcClient& rpc_client, RpcServer& rpc_server,
                         std::shared_ptr<ReplicaSeed> seed)
    : state_(new State{std::move(seed->initial_state), runtime, rpc_client, rpc_server, seed->self, seed->options}) {
  seed->main_view.Post([id = seed->id, replica = state_->receiver.remote()](State& main_view) {
    main_view.replicas.at(id) = replica;
    main_view.replicas_changed.NotifyAll();
  });
  state_->seed = std::move(seed);
  rpc_server.SetPeerDirectoryExpiry(state_->topology_expiry_time);
  state_->IndexTopology();
  state_->RedirectHostsIfNeeded();
}

ClusterView::~ClusterView() = default;

std::shared_ptr<ClusterView::ReplicaSeed> ClusterView::CreateReplicaSeed() {
  const uint64_t id = ++state_->last_replica_id;
  state_->replicas.emplace(id, std::nullopt);
  return std::make_shared<ReplicaSeed>(state_->receiver.remote(), id, state_->self, state_->options, *state_);
}

Task<Status> ClusterView::Start() {
  ROWAN_CO_RETURN_IF_ERROR(co_await state_->LoadDiskId());
  ROWAN_CO_ASSIGN_OR_RETURN(state_->topology, co_await state_->topology_saver.Load<Topology>());
  state_->saved_topology_version = state_->topology.version;
  state_->topology_saver.SetSaveHandler(
      [state = state_.get()] { state->saved_topology_version = state->encoded_topology_version; });
  ROWAN_CO_ASSIGN_OR_RETURN(state_->commit_points, co_await state_->commit_point_saver.Load<CommitPoints>());
  if (state_->self.kind == NodeKind::kGateway) {
    for (const auto& [group, commit_point] : co_await LoadWorkerCommitPoints(state_->runtime.disk())) {
      state_->ObserveCommitPoint(group, commit_point);
    }
  }
  ROWAN_CO_ASSIGN_OR_RETURN(state_->saved_volumes, co_await state_->volume_saver.Load<SavedVolumes>());
  state_->initial_volumes = std::make_shared<SavedVolumes>(state_->saved_volumes);
  state_->IndexTopology();
  if (state_->self.kind == NodeKind::kStore) {
    state_->witness_service.emplace(state_->runtime, state_->self.id,
                                    std::bind_front(&State::ObserveCommitPoint, state_.get()));
    ROWAN_CO_RETURN_IF_ERROR(co_await state_->witness_service->Start(state_->rpc_server));
  }
  state_->RegisterHandlers();
  state_->checker =
      std::make_unique<NodeChecker>(NodeContext{state_->runtime, state_->rpc_client, state_->rpc_server, *this});
  if (self().kind == NodeKind::kSite) {
    state_->site_neighbors =
        std::make_unique<SiteNeighbors>(NodeContext{state_->runtime, state_->rpc_client, state_->rpc_server, *this});
  }
  state_->tasks.Spawn(state_->RunHeartbeats());
  if (state_->self.kind == NodeKind::kGateway) state_->tasks.Spawn(state_->RunVolumeListings());
  co_return Status();
}

const NodeInfo& ClusterView::self() const { return state_->self; }
DiskId ClusterView::disk_id() const { return state_->disk_id; }
const Topology& ClusterView::topology() const { return state_->topology; }
WaitQueue& ClusterView::topology_changed() { return state_->topology_changed; }
bool ClusterView::is_topology_confirmed() const { return state_->is_topology_confirmed; }
NodeReport ClusterView::CreateReport() const { return state_->CreateReport(); }
void ClusterView::SetHttpAddress(Address address) { state_->http_address = std::move(address); }
bool ClusterView::HasCatalogContact(Duration margin) const {
  return state_->runtime.Now() + margin < state_->topology_expiry_time;
}
LoadMeter& ClusterView::load_meter() { return state_->load_meter; }
ClientThrottle& ClusterView::client_throttle() { return *state_->client_throttle; }
const GatewayLoads& ClusterView::gateway_loads() const { return state_->gateway_loads; }
uint64_t ClusterView::GetAvailableBytes() const { return state_->available_bytes; }

bool ClusterView::AreStoresNearlyFull() const { return state_->are_stores_nearly_full; }
GroupClient& ClusterView::GetGroupClient(GroupId group) { return state_->GetGroupClient(group); }

Task<LoadReport> ClusterView::CollectLoad() { return state_->CollectLoad(); }

void ClusterView::RequestHeartbeat() {
  const auto request_heartbeat = [](State& main_view) {
    main_view.is_heartbeat_requested = true;
    main_view.heartbeat_requested.NotifyAll();
  };
  state_->seed == nullptr ? request_heartbeat(*state_) : state_->seed->main_view.Post(request_heartbeat);
}

Task<> ClusterView::AnnounceStop() {
  if (!HasCatalogContact()) co_return;
  state_->is_stopping = true;
  RequestHeartbeat();
  co_await WaitUntil(state_->runtime, state_->stop_announced, state_->runtime.Now() + kHeartbeatTimeout);
}

bool ClusterView::ShouldHandOver() const { return state_->hand_over_time.has_value(); }

void ClusterView::SetReportFiller(std::function<void(NodeReport&)> filler) {
  state_->fill_report = std::move(filler);
  RequestHeartbeat();
}

void ClusterView::SetReportRefresher(std::function<Task<>(bool is_check)> refresher) {
  state_->refresh_report = std::move(refresher);
}

Task<> ClusterView::RefreshReport(bool is_check) { return state_->refresh_report(is_check); }

std::optional<Problem> ClusterView::FindDiskProblem() const { return state_->checker->FindDiskProblem(); }
Task<> ClusterView::RefreshDiskProblem() { return state_->checker->RefreshDiskProblem(); }

const VolumeInfo* ClusterView::FindCachedVolume(VolumeId volume) { return state_->volumes.FindCachedVolume(volume); }
Task<Result<VolumeInfo>> ClusterView::FindVolume(VolumeId volume) { return state_->FindVolume(volume); }
void ClusterView::ForgetVolume(VolumeId volume) { state_->volumes.ForgetVolume(volume); }

Task<Result<VolumeInfo>> ClusterView::FindVolumeByName(std::string name) {
  co_return state_->SaveVolume(co_await state_->volumes.FindVolumeByName(std::move(name)));
}

Status ClusterView::CheckAccess(const PeerIdentity& peer, GrantScope scope, const std::string& target_name,
                                Access access) const {
  ROWAN_RETURN_IF_ERROR(state_->CheckNotRejected());
  if (state_->is_self_removed) return MakeError(ErrorCode::kUnavailable, "{} has been removed", self().name);
  if (peer.role != Role::kClient) return {};
  const Grant* grant = state_->grants.FindGrant(peer.name, scope, target_name);
  const bool is_sufficient = grant != nullptr && (grant->is_writable || access == Access::kRead);
  if (is_sufficient && !IsPathGrant(*grant)) return {};
  if (state_->runtime.Now() >= state_->topology_expiry_time) {
    return MakeError(ErrorCode::kUnavailable, "{} knows no such grant for client {:?}, and cannot reach the catalog",
                     self().name, peer.name);
  }
  if (is_sufficient) {
    return MakeError(ErrorCode::kPermissionDenied, "the grant of client {:?} covers only {:?}, not all of the volume",
                     peer.name, grant->target_name);
  }
  return MakeError(ErrorCode::kPermissionDenied, "client {:?} has no {} grant for {} {:?}", peer.name,
                   access == Access::kRead ? "read" : "write", scope == GrantScope::kVolume ? "volume" : "channel",
                   target_name);
}

Result<const Grant*> ClusterView::CheckTreeAccess(const PeerIdentity& peer, const VolumeInfo& volume,
                                                  Access access) const {
  const Grant* grant = FindVolumeGrant(peer, volume.name);
  if (grant != nullptr && IsPathGrant(*grant) && (grant->is_writable || access == Access::kRead)) {
    if (grant->tree_volume == volume.id) return grant;
    return MakeError(HasCatalogContact() ? ErrorCode::kPermissionDenied : ErrorCode::kUnavailable,
                     "the grant of client {:?} on {:?} is for an earlier volume of that name", peer.name,
                     grant->target_name);
  }
  ROWAN_RETURN_IF_ERROR(CheckAccess(peer, GrantScope::kVolume, volume.name, access));
  return static_cast<const Grant*>(nullptr);
}

bool ClusterView::IsRootSquashed(const PeerIdentity& peer, const std::string& volume_name) const {
  if (peer.role != Role::kClient) return false;
  const Grant* grant = FindVolumeGrant(peer, volume_name);
  return grant == nullptr || grant->squashes_root;
}

bool ClusterView::HasVolumeRight(const PeerIdentity& peer, const std::string& volume_name, bool Grant::* right) const {
  const Grant* grant = state_->grants.FindGrant(peer.name, GrantScope::kVolume, volume_name);
  return grant != nullptr && grant->*right;
}

const Grant* ClusterView::FindVolumeGrant(const PeerIdentity& peer, const std::string& volume_name) const {
  // The caller then gets the error from CheckAccess.
  if (!state_->CheckNotRejected().ok() || state_->is_self_removed) return nullptr;
  return peer.role == Role::kClient ? state_->grants.FindGrant(peer.name, GrantScope::kVolume, volume_name) : nullptr;
}

void ClusterView::ObserveCommitPoint(GroupId group, CommitPoint commit_point) {
  state_->ObserveCommitPoint(group, commit_point);
}

Task<Status> ClusterView::FlushCommitPoint(GroupId group, CommitPoint commit_point) {
  const Status status =
      co_await RunWithTimeout(state_->runtime, kCommitPointFlushTimeout, state_->FlushCommitPoint(group, commit_point));
  if (status.ok()) co_return status;
  co_return MakeError(ErrorCode::kOutcomeUnknown, "{} cannot flush the commit point of shard {}: {}", self().name,
                      group, status.ToString());
}

}  // namespace rowan
