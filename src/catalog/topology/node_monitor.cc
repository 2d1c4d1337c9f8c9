#include "catalog/topology/node_monitor.h"

#include <algorithm>

#include "base/checksum.h"
#include "catalog/topology/placement.h"
#include "catalog/topology/planned_stops.h"
#include "payload/placement.h"
#include "payload/storage_classes.h"

namespace rowan {
namespace {

constexpr size_t kMaxProblemsPerNode = 16;
// Checking on every heartbeat instead would take time quadratic in the node count.
constexpr Duration kPropagationCheckInterval = 20ms;

// The stores are nearly full below either bound. Hosts must be able to save their buffers, and what they write until
// the next heartbeats have passed the news on.
constexpr uint64_t kMinAvailableBytes = 2 * kGiB;
constexpr uint64_t kMinAvailablePercent = 2;

}  // namespace

void NodeMonitor::Reset() {
  start_time_ = replica_.runtime().Now();
  heartbeats_.clear();
  gateway_loads_.clear();
  available_bytes_.reset();
}

Task<Result<HeartbeatResponse>> NodeMonitor::HandleHeartbeat(const PeerIdentity&, HeartbeatRequest request) {
  ROWAN_CO_RETURN_IF_ERROR(replica_.CheckLeadership());
  if (request.needs_confirmation) ROWAN_CO_RETURN_IF_ERROR(co_await replica_.ConfirmLeadership());
  const auto& nodes = replica_.state().topology.nodes;
  const NodeId node = request.report.node;
  if (!nodes.contains(node)) co_return MakeError(ErrorCode::kNotFound, "the cluster has no node with the id {}", node);

  if (request.report.problems.size() > kMaxProblemsPerNode) request.report.problems.resize(kMaxProblemsPerNode);
  if (!request.report.groups.empty()) group_status_received_.NotifyAll();
  for (const GroupStatus& status : request.report.groups) RecordCommitPoint(status);
  if (request.report.gateway_load) {
    gateway_loads_[node] = *request.report.gateway_load;
  } else {
    gateway_loads_.erase(node);
  }
  const bool has_first_capacity = request.report.capacity_bytes != 0 && heartbeats_[node].report.capacity_bytes == 0;
  heartbeats_[node] = {replica_.runtime().Now(), request.topology_version,     std::move(request.report),
                       request.is_stopping,      request.has_redirected_hosts, request.saved_topology_version};
  if (has_first_capacity) UpdateAvailableBytes();

  HeartbeatResponse response{.available_bytes = available_bytes_, .commit_point = replica_.group().GetCommitPoint()};
  response.are_stores_nearly_full = are_stores_nearly_full_;
  response.should_hand_over = ShouldHandOver(replica_, nodes.at(node));
  if (nodes.at(node).kind == NodeKind::kGateway) response.gateway_loads = gateway_loads_;
  if (const NodeKind kind = nodes.at(node).kind; kind == NodeKind::kGateway || kind == NodeKind::kSite) {
    response.rate_usages = rate_usages_.ExchangeUsage(node, std::move(request.rate_usages), replica_.runtime().Now());
  }
  if (const NodeKind kind = nodes.at(node).kind; kind == NodeKind::kGateway || kind == NodeKind::kStore) {
    response.shard_commit_points = shard_commit_points_;
  }
  replica_.state_machine().FillTopologyUpdate(request.topology_version, response);
  if (request.needs_confirmation && response.topology.empty()) {
    response.topology_checksum = ComputeChecksum(replica_.state_machine().GetEncodedTopology().view());
  }
  if (request.is_stopping && replica_.state().topology.HasFeatureVersion(kFeatureVersion5)) {
    ROWAN_CO_RETURN_IF_ERROR(co_await replica_.Propose(RecordStoreStopCommand{node, /*is_stopped=*/true}));
  }
  co_return response;
}

void NodeMonitor::RecordCommitPoint(const GroupStatus& status) {
  const auto& groups = replica_.state().topology.groups;
  const auto group = groups.find(status.group);
  // A shard that has not started may still be formatted again.
  if (status.group == kCatalogGroup || group == groups.end() || !group->second.has_started) return;
  CommitPoint& highest = shard_commit_points_[status.group];
  highest = std::max(highest, status.commit_point);
}

const NodeHeartbeat* NodeMonitor::FindHeartbeat(NodeId node) const {
  const auto found = heartbeats_.find(node);
  return found == heartbeats_.end() ? nullptr : &found->second;
}

const NodeHeartbeat* NodeMonitor::FindRecentHeartbeat(NodeId node) const {
  return GetSilence(node) < replica_.options().liveness_timeout ? FindHeartbeat(node) : nullptr;
}

Duration NodeMonitor::GetSilence(NodeId node) const {
  const NodeHeartbeat* heartbeat = FindHeartbeat(node);
  return replica_.runtime().Now() - (heartbeat != nullptr ? heartbeat->receive_time : start_time_);
}

const NodeReport* NodeMonitor::FindRecentReport(NodeId node) const {
  const NodeHeartbeat* heartbeat = FindRecentHeartbeat(node);
  return heartbeat == nullptr ? nullptr : &heartbeat->report;
}

const GroupStatus* FindGroupStatus(const NodeReport* report, GroupId group) {
  if (report == nullptr) return nullptr;
  const auto found = std::ranges::find(report->groups, group, &GroupStatus::group);
  return found == report->groups.end() ? nullptr : &*found;
}

const GroupStatus* FindLeaderStatus(const GroupInfo& group,
                                    const std::function<const NodeReport*(NodeId)>& find_report) {
  const GroupStatus* leader_status = nullptr;
  for (const GroupMember& member : group.members) {
    const GroupStatus* status = FindGroupStatus(find_report(member.node), group.id);
    if (status == nullptr || status->leader != member.node) continue;
    if (leader_status == nullptr || status->commit_point > leader_status->commit_point) leader_status = status;
  }
  return leader_status;
}

Task<> NodeMonitor::WaitForTopologyPropagation() {
  const LogIndex version = replica_.state().topology.version;
  const TimePoint deadline = replica_.runtime().Now() + kTopologyPropagationTimeout;
  const auto is_behind = [&](const auto& entry) {
    const NodeHeartbeat* heartbeat = FindHeartbeat(entry.first);
    return entry.second.is_live && (heartbeat == nullptr || heartbeat->topology_version < version);
  };
  while (replica_.runtime().Now() < deadline && std::ranges::any_of(replica_.state().topology.nodes, is_behind)) {
    co_await replica_.runtime().Sleep(kPropagationCheckInterval);
  }
}

NodeMonitor::ClassSpace NodeMonitor::MeasureClassSpace(std::string_view storage_class) const {
  std::map<std::string, uint64_t> free_bytes_by_domain;
  std::map<std::string, uint64_t> capacity_bytes_by_domain;
  bool is_complete = true;
  for (const auto& [id, node] : replica_.state().topology.nodes) {
    if (!IsStoreOfClass(node, storage_class) || node.state != NodeState::kActive) continue;
    is_complete &= !node.is_live || FindHeartbeat(id) != nullptr;
    if (const NodeHeartbeat* heartbeat = FindRecentHeartbeat(id)) {
      const NodeReport& report = heartbeat->report;
      capacity_bytes_by_domain[node.failure_domain] += report.capacity_bytes;
      free_bytes_by_domain[node.failure_domain] +=
          report.capacity_bytes - std::min(report.used_bytes, report.capacity_bytes);
    }
  }
  const auto data_fragment_count = GetCurrentDataFragmentCount(replica_.state().topology, storage_class);
  return {ComputeAvailableBytes(free_bytes_by_domain, data_fragment_count),
          ComputeAvailableBytes(capacity_bytes_by_domain, data_fragment_count), is_complete};
}

uint64_t NodeMonitor::UpdateAvailableBytes() {
  const auto [available_bytes, capacity_bytes, is_complete] = MeasureClassSpace({});
  if (is_complete) {
    available_bytes_ = available_bytes;
    // The capacity is 0 while the stores of a starting cluster open their logs.
    are_stores_nearly_full_ =
        capacity_bytes > 0 &&
        available_bytes < std::max(kMinAvailableBytes, capacity_bytes / 100 * kMinAvailablePercent);
  }
  return available_bytes;
}

}  // namespace rowan
