#include "simulation/fault_injector.h"

#include <fmt/ranges.h>

#include "base/log.h"
#include "rpc/schema/store.h"

namespace rowan {
namespace {

constexpr Duration kNormalLatency = 500us;
constexpr Duration kLongestFaultDuration = 12s;
constexpr uint64_t kNormalDiskCapacity = 1024 * kGiB;

}  // namespace

FaultInjector::FaultInjector(SimulatedCluster& cluster, ClusterLoad& load, RequestRecorder& recorder,
                             RandomSource random)
    : cluster_(cluster),
      load_(load),
      recorder_(recorder),
      random_(random),
      max_fault_duration_(random_.DrawDuration(1s, kLongestFaultDuration)) {
  using Self = FaultInjector;
  const double enabled_fraction = random_.DrawReal(0.2, 0.8);
  for (const auto& [fault, weight] :
       std::initializer_list<std::pair<Fault, size_t>>{{&Self::CrashHost, 8},       {&Self::CutPowerOfManyNodes, 1},
                                                       {&Self::PauseHost, 6},       {&Self::ChangeClockRate, 2},
                                                       {&Self::PartitionHosts, 4},  {&Self::IsolateFrozenServers, 2},
                                                       {&Self::BlockLinks, 4},      {&Self::DelayNetwork, 1},
                                                       {&Self::DelayDisk, 2},       {&Self::FailDisk, 2},
                                                       {&Self::FillDisk, 2},        {&Self::WipeDisk, 2},
                                                       {&Self::RollBackDisk, 3},    {&Self::CorruptDisk, 3},
                                                       {&Self::FenceGateway, 2},    {&Self::ReplaceNode, 2},
                                                       {&Self::CollectGarbage, 2},  {&Self::DuplicateRequests, 4},
                                                       {&Self::MoveVolume, 4},      {&Self::RollBackMetaServer, 1},
                                                       {&Self::MisrouteAddress, 3}, {&Self::CutLinksOfMetaServer, 4},
                                                       {&Self::SlowDownServer, 2},  {&Self::StallDisk, 2}}) {
    if (random_.DrawBoolean(enabled_fraction) || faults_.empty()) faults_.insert(faults_.end(), weight, fault);
  }
  std::map<uint32_t, std::vector<std::string>> cells;
  for (const std::string& name : cluster.ListNodes(NodeKind::kMeta)) cells[cluster.GetNode(name).cell].push_back(name);
  for (const auto& [cell, names] : cells) {
    for (const size_t count = victims_.size() + names.size() / 2; victims_.size() < count;) {
      victims_.insert(random_.Choose(names));
    }
  }
  victims_.insert(random_.Choose(cluster.ListNodes(NodeKind::kStore)));
}

Task<> FaultInjector::Run(Duration duration) {
  Runtime& runtime = cluster_.runtime();
  const Duration max_interval = random_.DrawDuration(400ms, 4s);
  for (const TimePoint end_time = runtime.Now() + duration; runtime.Now() < end_time;) {
    co_await runtime.Sleep(random_.DrawDuration(max_interval / 50, max_interval));
    // Just after an acknowledgement, a change has the fewest copies.
    if (random_.DrawBoolean(0.3)) {
      co_await WaitUntil(runtime, load_.context().change_acknowledged, runtime.Now() + 300ms);
    }
    const Fault fault = random_.Choose(faults_);
    if (fault == &FaultInjector::RollBackMetaServer) {
      co_await RollBackMetaServer();
    } else {
      const bool is_reconfiguration = fault == &FaultInjector::ReplaceNode || fault == &FaultInjector::MoveVolume;
      (is_reconfiguration ? reconfigurations_ : active_faults_).Spawn((this->*fault)());
    }
  }
  // A fault may need a leader in order to end, and a leader may need witnesses that cannot start. By
  // `wipe_time`, the faults that stop a host have started it again.
  for (const TimePoint wipe_time = runtime.Now() + 2min; active_faults_.size() > 0;) {
    co_await runtime.Sleep(500ms);
    if (runtime.Now() >= wipe_time) WipeNodesThatCannotStart();
  }
  LogInfo("fault: all have ended");
  // A start that an injected I/O error has ended finds corruption only in its next attempt.
  const auto has_started = [&](const std::string& name) { return cluster_.GetStartStatus(name).ok(); };
  do {
    co_await runtime.Sleep(500ms);
    WipeNodesThatCannotStart();
  } while (reconfigurations_.size() > 0 || !std::ranges::all_of(cluster_.ListNodes(), has_started));
  if (std::ranges::count(faults_, &FaultInjector::DuplicateRequests) > 0) co_await DuplicateRequests();
}

bool FaultInjector::IsClient(const std::string& name) const {
  return std::ranges::count(load_.ListClients(), name) > 0;
}

std::vector<std::string> FaultInjector::ListHosts(bool includes_clients) {
  // Meta servers count twice: most protocols have their hard cases at a change of leader.
  std::vector<std::string> names = cluster_.ListNodes();
  std::ranges::copy(cluster_.ListNodes(NodeKind::kMeta), std::back_inserter(names));
  if (includes_clients) std::ranges::copy(load_.ListClients(), std::back_inserter(names));
  return names;
}

std::vector<std::string> FaultInjector::ListVictims() {
  std::vector<std::string> names(victims_.begin(), victims_.end());
  names.push_back(random_.Choose(cluster_.ListNodes(NodeKind::kGateway)));
  if (const auto sites = cluster_.ListNodes(NodeKind::kSite); !sites.empty()) names.push_back(random_.Choose(sites));
  return names;
}

std::string FaultInjector::ChooseIdleHost(std::vector<std::string> candidates) {
  std::erase_if(candidates, [&](const std::string& name) {
    return !cluster_.GetHost(name).is_running() || paused_hosts_.contains(name);
  });
  return candidates.empty() ? std::string() : random_.Choose(candidates);
}

Task<> FaultInjector::WaitForFaultDuration() {
  return cluster_.runtime().Sleep(random_.DrawDuration(max_fault_duration_ / 40, max_fault_duration_));
}

void FaultInjector::StopHost(const std::string& name) {
  const bool cuts_power = random_.DrawBoolean();
  LogInfo("fault: {} {}", cuts_power ? "power loss of" : "kill", name);
  cuts_power ? cluster_.GetHost(name).CutPower() : cluster_.GetHost(name).Kill();
}

Task<> FaultInjector::RestartHostLater(std::string name) {
  co_await WaitForFaultDuration();
  LogInfo("fault: start {}", name);
  if (IsClient(name)) {
    load_.StartClient(name);
  } else if (cluster_.GetNode(name).state != NodeState::kRemoved) {
    StartNode(name);
  }
}

Task<> FaultInjector::CrashHost() {
  const std::string name = ChooseIdleHost(ListHosts(/*includes_clients=*/true));
  if (name.empty()) co_return;
  StopHost(name);
  co_await RestartHostLater(name);
}

Task<> FaultInjector::CutPowerOfManyNodes() {
  const double fraction = random_.DrawBoolean() ? 1 : 0.5;
  for (const std::string& name : cluster_.ListNodes()) {
    if (ChooseIdleHost({name}).empty() || !random_.DrawBoolean(fraction)) continue;
    LogInfo("fault: power loss of {}", name);
    cluster_.GetHost(name).CutPower();
    active_faults_.Spawn(RestartHostLater(name));
  }
  co_return;
}

Task<> FaultInjector::PauseHost() {
  const std::string name = ChooseIdleHost(ListHosts(/*includes_clients=*/true));
  if (name.empty()) co_return;
  const bool freezes_clock = random_.DrawBoolean();
  LogInfo("fault: pause {}, freezes_clock={}", name, freezes_clock);
  paused_hosts_.insert(name);
  cluster_.GetHost(name).Pause(freezes_clock);
  // A duration that is drawn as for other faults almost never outlasts the client's session.
  const bool is_longest = IsClient(name) && random_.DrawBoolean();
  co_await (is_longest ? cluster_.runtime().Sleep(kLongestFaultDuration) : WaitForFaultDuration());
  LogInfo("fault: resume {}", name);
  cluster_.GetHost(name).Resume();
  paused_hosts_.erase(name);
}

Task<> FaultInjector::ChangeClockRate() {
  for (const std::string& name : cluster_.host_names()) {
    cluster_.GetHost(name).SetClockRate(random_.DrawReal(0.92, 1.09));
  }
  LogInfo("fault: new clock rates");
  co_return;
}

Task<> FaultInjector::PartitionHosts() {
  const std::vector<std::string> names = ListHosts(/*includes_clients=*/true);
  std::set<std::string> side;
  for (size_t count = random_.DrawLogUniform(1, names.size() / 2); count > 0; --count) {
    side.insert(random_.Choose(names));
  }
  LogInfo("fault: partition {}", side);
  cluster_.SetPartitioned(side, true);
  co_await WaitForFaultDuration();
  LogInfo("fault: heal {}", side);
  cluster_.SetPartitioned(side, false);
}

// They wake up among clients of their own, and cannot tell that the others have moved on.
Task<> FaultInjector::IsolateFrozenServers() {
  std::vector<std::string> servers;
  for (const NodeKind kind : {NodeKind::kMeta, NodeKind::kGateway, NodeKind::kSite}) {
    if (std::string name = ChooseIdleHost(cluster_.ListNodes(kind)); !name.empty()) servers.push_back(std::move(name));
  }
  std::set<std::string> side(servers.begin(), servers.end());
  for (int count = 0; count < 2; ++count) side.insert(random_.Choose(load_.ListClients()));
  LogInfo("fault: freeze {} and partition {}", servers, side);
  cluster_.SetPartitioned(side, true);
  for (const std::string& name : servers) {
    paused_hosts_.insert(name);
    cluster_.GetHost(name).Pause(/*freezes_clock=*/true);
  }
  co_await cluster_.runtime().Sleep(random_.DrawDuration(2s, 4s));
  for (const std::string& name : servers) {
    cluster_.GetHost(name).Resume();
    paused_hosts_.erase(name);
  }
  co_await cluster_.runtime().Sleep(1s);
  LogInfo("fault: heal {}", side);
  cluster_.SetPartitioned(side, false);
}

Task<> FaultInjector::BlockLinks() {
  const std::string name = random_.Choose(ListHosts(/*includes_clients=*/true));
  const bool is_outgoing = random_.DrawBoolean();
  const double fraction = random_.DrawBoolean() ? 1 : 0.4;
  std::vector<std::pair<std::string, std::string>> links;
  for (const std::string& peer : cluster_.host_names()) {
    if (peer == name || !random_.DrawBoolean(fraction)) continue;
    links.emplace_back(is_outgoing ? name : peer, is_outgoing ? peer : name);
  }
  LogInfo("fault: block {}", links);
  for (const auto& [source, destination] : links) cluster_.simulator().SetLinkBlocked(source, destination, true);
  co_await WaitForFaultDuration();
  LogInfo("fault: unblock the links of {}", name);
  for (const auto& [source, destination] : links) cluster_.simulator().SetLinkBlocked(source, destination, false);
}

// The restart makes every peer connect again.
Task<> FaultInjector::MisrouteAddress() {
  const std::string name = ChooseIdleHost(cluster_.ListNodes());
  if (name.empty()) co_return;
  const std::string target =
      random_.Choose(random_.DrawBoolean(0.8) ? cluster_.ListNodes(cluster_.GetNode(name).kind) : cluster_.ListNodes());
  LogInfo("fault: the address of {} leads to {}", name, target);
  cluster_.simulator().SetMisroute(name, target);
  cluster_.GetHost(name).Kill();
  StartNode(name);
  co_await WaitForFaultDuration();
  LogInfo("fault: the address of {} is correct", name);
  cluster_.simulator().SetMisroute(name, name);
}

// Either one link, or those to all gateways and sites. Its groups keep their quorums, so calls are relayed.
Task<> FaultInjector::CutLinksOfMetaServer() {
  const std::string name = random_.Choose(cluster_.ListNodes(NodeKind::kMeta));
  std::vector<std::string> peers{random_.Choose(ListHosts(/*includes_clients=*/false))};
  if (random_.DrawBoolean() || peers.front() == name) {
    peers = cluster_.ListNodes(NodeKind::kGateway);
    std::ranges::copy(cluster_.ListNodes(NodeKind::kSite), std::back_inserter(peers));
  }
  LogInfo("fault: cut the links between {} and {}", name, peers);
  for (const std::string& peer : peers) cluster_.SetLinkCut(name, peer, true);
  co_await WaitForFaultDuration();
  LogInfo("fault: restore the links of {}", name);
  for (const std::string& peer : peers) cluster_.SetLinkCut(name, peer, false);
}

Task<> FaultInjector::SlowDownServer() {
  const std::string name = ChooseIdleHost(ListHosts(/*includes_clients=*/false));
  if (name.empty()) co_return;
  const Duration pause_duration = random_.DrawDuration(50ms, 450ms);
  LogInfo("fault: {} runs for 20 ms between pauses of {} s", name, ConvertToSeconds(pause_duration));
  paused_hosts_.insert(name);
  TaskGroup timer;
  for (timer.Spawn(WaitForFaultDuration()); timer.size() > 0; co_await cluster_.runtime().Sleep(20ms)) {
    cluster_.GetHost(name).Pause(/*freezes_clock=*/false);
    co_await cluster_.runtime().Sleep(pause_duration);
    cluster_.GetHost(name).Resume();
  }
  paused_hosts_.erase(name);
}

Task<> FaultInjector::StallDisk() {
  SimulatedHost& host = cluster_.GetHost(random_.Choose(ListHosts(/*includes_clients=*/false)));
  LogInfo("fault: stall the disk of {}", host.name());
  host.SetDiskStalled(true);
  co_await WaitForFaultDuration();
  LogInfo("fault: the disk of {} continues", host.name());
  host.SetDiskStalled(false);
}

Task<> FaultInjector::DelayNetwork() {
  const Duration latency = random_.DrawDuration(2ms, 400ms);
  LogInfo("fault: network latency of {} s", ConvertToSeconds(latency));
  cluster_.simulator().SetNetworkLatency(latency);
  co_await WaitForFaultDuration();
  cluster_.simulator().SetNetworkLatency(kNormalLatency);
}

Task<> FaultInjector::DelayDisk() {
  SimulatedHost& host = cluster_.GetHost(random_.Choose(ListHosts(/*includes_clients=*/true)));
  const Duration latency = random_.DrawDuration(5ms, 2s);
  LogInfo("fault: disk latency of {} s on {}", ConvertToSeconds(latency), host.name());
  host.SetDiskLatency(latency);
  load_.context().slow_disk_end_times[host.name()] = TimePoint::max();
  co_await WaitForFaultDuration();
  host.SetDiskLatency(kNormalLatency);
  // The operation in progress keeps its latency.
  load_.context().slow_disk_end_times[host.name()] = cluster_.runtime().Now() + latency;
}

Task<> FaultInjector::FailDisk() {
  SimulatedHost& host = cluster_.GetHost(random_.Choose(ListHosts(/*includes_clients=*/false)));
  const double probability = random_.Choose<double>({0.003, 0.03, 0.3, 1});
  LogInfo("fault: I/O errors with probability {} on {}", probability, host.name());
  host.SetDiskErrorProbability(probability);
  co_await WaitForFaultDuration();
  LogInfo("fault: no more I/O errors on {}", host.name());
  host.SetDiskErrorProbability(0);
}

Task<> FaultInjector::FillDisk() {
  SimulatedHost& host = cluster_.GetHost(random_.Choose(ListHosts(/*includes_clients=*/false)));
  const uint64_t capacity = random_.DrawLogUniform(16 * kKiB, 2 * kMiB);
  LogInfo("fault: disk capacity of {} bytes on {}", capacity, host.name());
  load_.context().allows_full_disks = true;
  host.SetDiskCapacity(capacity);
  co_await WaitForFaultDuration();
  LogInfo("fault: normal disk capacity on {}", host.name());
  host.SetDiskCapacity(kNormalDiskCapacity);
}

Task<> FaultInjector::WipeDisk() {
  const std::string name = ChooseIdleHost(ListVictims());
  if (name.empty()) co_return;
  StopHost(name);
  LogInfo("fault: wipe {}", name);
  cluster_.GetHost(name).WipeDisk();
  co_await RestartHostLater(name);
}

// The first time on a host it saves the image, to which the later ones return.
Task<> FaultInjector::RollBackDisk() {
  const std::string name = ChooseIdleHost(ListVictims());
  if (name.empty()) co_return;
  StopHost(name);
  if (hosts_with_images_.insert(name).second) {
    cluster_.GetHost(name).SaveDiskImage();
  } else if (cluster_.GetNode(name).kind != NodeKind::kMeta) {
    LogInfo("fault: roll back {}", name);
    cluster_.GetHost(name).RestoreDiskImage();
  }
  co_await RestartHostLater(name);
}

Task<> FaultInjector::RollBackMetaServer() {
  const std::string name = *victims_.begin();
  if (!hosts_with_images_.contains(name)) {
    if (ChooseIdleHost({name}).empty()) co_return;
    StopHost(name);
    cluster_.GetHost(name).SaveDiskImage();
    hosts_with_images_.insert(name);
    active_faults_.Spawn(RestartHostLater(name));
    co_return;
  }
  co_await active_faults_.Join();
  if (ChooseIdleHost({name}).empty()) co_return;
  StopHost(name);
  LogInfo("fault: roll back {}", name);
  cluster_.GetHost(name).RestoreDiskImage();
  co_await RestartHostLater(name);
  // Until the catalog has the reports of the new process, it may still call the cluster healthy.
  co_await cluster_.runtime().Sleep(2s);
  while (!(co_await cluster_.CheckHealth()).ok()) {
    WipeNodesThatCannotStart();
    co_await cluster_.runtime().Sleep(500ms);
  }
}

Task<> FaultInjector::CorruptDisk() {
  const std::string name = random_.Choose(ListVictims());
  const size_t bit_count = random_.DrawLogUniform(1, 20);
  LogInfo("fault: flip {} bits on {}", bit_count, name);
  for (size_t index = 0; index < bit_count; ++index) cluster_.GetHost(name).CorruptDisk("");
  if (random_.DrawBoolean() || ChooseIdleHost({name}).empty()) co_return;
  StopHost(name);
  co_await RestartHostLater(name);
}

void FaultInjector::WipeNodesThatCannotStart() {
  for (const std::string& name : cluster_.ListNodes()) {
    if (cluster_.GetStartStatus(name).code != ErrorCode::kCorrupt) continue;
    const NodeKind kind = cluster_.GetNode(name).kind;
    EXPECT_TRUE(victims_.contains(name) || kind == NodeKind::kGateway || kind == NodeKind::kSite)
        << name << " cannot start: " << cluster_.GetStartStatus(name).message;
    LogInfo("fault: wipe {}, which cannot start", name);
    cluster_.GetHost(name).Kill();
    cluster_.GetHost(name).WipeDisk();
    StartNode(name);
  }
}

Task<> FaultInjector::FenceGateway() {
  const std::string name = random_.Choose(cluster_.ListNodes(NodeKind::kGateway));
  if (!fenced_gateways_.insert(name).second) co_return;
  LogInfo("fault: fence {}", name);
  EXPECT_THAT(co_await cluster_.SetFence(name, true), IsOk());
  co_await WaitForFaultDuration();
  EXPECT_THAT(co_await cluster_.SetFence(name, false), IsOk());
  LogInfo("fault: unfenced {}", name);
  fenced_gateways_.erase(name);
}

Task<> FaultInjector::CollectGarbage() {
  LogInfo("fault: collect garbage");
  for (const GroupId group : cluster_.shard_ids()) {
    std::ignore = co_await cluster_.CallShard(CollectGarbageRequest{group}, 3s);
  }
  std::ignore = co_await RunWithTimeout(
      cluster_.runtime(), 3s,
      cluster_.CallNode(random_.Choose(cluster_.ListNodes(NodeKind::kStore)), CollectStoreGarbageRequest{}));
}

Task<> FaultInjector::DuplicateRequests() {
  LogInfo("fault: duplicate requests");
  TaskGroup replays;
  for (const Frame& frame : recorder_.DrawRequests()) {
    replays.Spawn(cluster_.ReplayRequest(frame.header.method_id, frame.body));
    co_await cluster_.runtime().Sleep(random_.DrawDuration(100us, 20ms));
  }
  co_await replays.Join();
}

Task<> FaultInjector::MoveVolume() {
  Result<std::vector<VolumeOverview>> volumes = co_await cluster_.CallCatalog(ListVolumesRequest{});
  if (!volumes.ok()) co_return;
  std::erase_if(*volumes, [](const auto& volume) { return volume.info.name.starts_with(kTemporaryVolumePrefix); });
  const MoveVolumeRequest request{cluster_.MakeRequestId(), random_.Choose(*volumes).info.name,
                                  random_.Choose(cluster_.shard_ids())};
  if (!moving_volumes_.insert(request.name).second) co_return;
  LogInfo("fault: move {} to shard {}", request.name, request.target);
  Result<Empty> started;
  while (IsRetryable(started.code())) started = co_await cluster_.CallCatalog(request);
  // A volume that is being published cannot move.
  if (started.code() != ErrorCode::kBusy) EXPECT_THAT(started, IsOk());
  for (Result<VolumeInfo> volume; started.ok() && (!volume.ok() || volume->group != request.target);) {
    co_await cluster_.runtime().Sleep(100ms);
    volume = co_await cluster_.CallCatalog(LookUpVolumeRequest{.name = request.name});
  }
  moving_volumes_.erase(request.name);
}

Task<> FaultInjector::ReplaceNode() {
  const NodeInfo model = cluster_.GetNode(random_.Choose(ListHosts(/*includes_clients=*/false)));
  const NodeKind kind = model.kind;
  if (!replaced_kinds_.insert(kind).second) co_return;
  const std::string added_name = co_await cluster_.AddNode(kind, model.cell, model.storage_class);
  LogInfo("fault: added {}", added_name);
  co_await WaitForFaultDuration();
  std::vector<std::string> names = cluster_.ListNodes(kind);
  // Clients without failover may depend on these.
  std::erase_if(names, [&](const std::string& name) {
    const NodeInfo& node = cluster_.GetNode(name);
    return node.cell != model.cell || node.storage_class != model.storage_class || name == "gateway-0" ||
           name == "gateway-1" || name == "site-0";
  });
  co_await DrainAndRemoveNode(random_.Choose(names));
}

Task<> FaultInjector::DrainAndRemoveNode(std::string name) {
  LogInfo("fault: drain {}", name);
  // kBusy means that too many other nodes are down for now. It is the final result of its request id.
  Result<Empty> drained;
  do {
    const DrainNodeRequest request{cluster_.MakeRequestId(), name};
    for (drained = {}; IsRetryable(drained.code());) drained = co_await cluster_.CallCatalog(request);
    if (drained.code() == ErrorCode::kBusy) co_await cluster_.runtime().Sleep(500ms);
  } while (drained.code() == ErrorCode::kBusy);
  EXPECT_THAT(drained, IsOk());
  // A store's last heartbeat may precede its return with an old disk, so the status must ask the store itself.
  const bool is_store = cluster_.GetNode(name).kind == NodeKind::kStore;
  uint64_t start_count = 0;  // Before the last status that showed the node as drained.
  const auto wait_until_drained = [&]() -> Task<> {
    for (;; co_await cluster_.runtime().Sleep(500ms)) {
      start_count = start_counts_[name];
      if (IsDrained(name, co_await GetClusterStatus(/*checks_nodes=*/is_store))) co_return;
    }
  };
  co_await wait_until_drained();
  // Concurrent faults may cost a group of the cell its leader or voters. Any other refusal of a drained node is a bug.
  const auto lacks_leader_or_voters = [](const Status& status) {
    return status.code == ErrorCode::kBusy && (status.message.find("has no leader") != std::string::npos ||
                                               status.message.find("would be running") != std::string::npos);
  };
  Status removed;
  while (!(removed = co_await cluster_.RemoveNode(name)).ok()) {
    if (!lacks_leader_or_voters(removed)) {
      // A store that was down may have returned with objects. Then the status must show that too, unless the store has
      // started since the previous status and has already deleted them.
      if (removed.code != ErrorCode::kBusy || !is_store) break;
      const ClusterStatus status = co_await GetClusterStatus(/*checks_nodes=*/true);
      if (IsDrained(name, status) && start_counts_[name] == start_count) {
        // A store that the check cannot reach counts as down, but its heartbeats may still report objects.
        const auto is_reached = [&](const NodeStatus& node) { return node.info.name == name && node.info.is_live; };
        if (std::ranges::any_of(status.nodes, is_reached)) break;
        if (IsDrained(name, co_await GetClusterStatus(/*checks_nodes=*/false))) break;
      }
      co_await wait_until_drained();
    }
    co_await cluster_.runtime().Sleep(500ms);
  }
  EXPECT_THAT(removed, IsOk());
  LogInfo("fault: removed {}", name);
}

void FaultInjector::StartNode(const std::string& name) {
  ++start_counts_[name];
  cluster_.StartNode(name);
}

Task<ClusterStatus> FaultInjector::GetClusterStatus(bool checks_nodes) {
  const GetClusterStatusRequest request{.checks_nodes = checks_nodes};
  Result<ClusterStatus> status = co_await cluster_.CallCatalog(request);
  while (!status.ok()) {
    co_await cluster_.runtime().Sleep(500ms);
    status = co_await cluster_.CallCatalog(request);
  }
  co_return *std::move(status);
}

bool FaultInjector::IsDrained(const std::string& name, const ClusterStatus& status) const {
  const NodeInfo& node = cluster_.GetNode(name);
  const auto holds_placement_groups = [&](const NodeStatus& other) {
    return other.info.id == node.id && other.placement_group_count > 0;
  };
  const auto may_need_node = [&](const GroupOverview& group) {
    return node.kind == NodeKind::kMeta &&
           (!group.status.leader || std::ranges::count(group.status.voters, node.id) > 0);
  };
  return std::ranges::none_of(status.nodes, holds_placement_groups) &&
         std::ranges::none_of(status.groups, may_need_node);
}

}  // namespace rowan
