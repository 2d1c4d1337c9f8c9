#include "meta/server/call_relay.h"

#include <algorithm>

namespace rowan {
namespace {

// Several of the intervals at which GroupClient repeats a report.
constexpr Duration kReportLifetime = 4s;
constexpr Duration kEvaluationInterval = 250ms;

}  // namespace

CallRelay::CallRelay(NodeContext context, RaftHost& raft_host) : context_(context), raft_host_(raft_host) {
  context_.rpc_server.Register(this, &CallRelay::HandleRelay);
  context_.rpc_server.Register(this, &CallRelay::HandleRelayed);
  context_.rpc_server.Register(this, &CallRelay::HandleUnreachableReport);
  context_.rpc_server.Register<IsLeaderRequest>(
      [this](const PeerIdentity&, IsLeaderRequest request) -> Task<Result<bool>> {
        const RaftGroup* group = raft_host_.FindGroup(request.group);
        co_return group != nullptr && group->GetLeaderTerm() != Term();
      });
}

Task<Result<Buffer>> CallRelay::HandleRelay(const PeerIdentity& peer, RelayRequest request) {
  const RaftGroup* group = raft_host_.FindGroup(request.group);
  const Address leader = group != nullptr ? group->GetRecentLeader().address : Address();
  if (leader.empty()) {
    co_return MakeRedirectError(group != nullptr && group->GetLeaderTerm() ? context_.cluster.self().address
                                                                           : Address());
  }
  if (leader != request.leader) co_return MakeRedirectError(leader);
  ++context_.runtime.metrics().GetValue("meta_relayed_calls_total");
  const RelayedRequest relayed{request.group, peer, request.method_id, request.request.Flatten()};
  ROWAN_CO_ASSIGN_OR_RETURN(const BufferList response,
                            co_await context_.rpc_client.Call(AddRouteKey(leader, request.group.value()), relayed,
                                                              request.timeout, GroupClient::kSilenceTimeout));
  co_return response.Flatten();
}

Task<Result<BufferList>> CallRelay::HandleRelayed(const PeerIdentity& peer, RelayedRequest request) {
  ROWAN_CO_RETURN_IF_ERROR(CheckIsCellMember(peer));
  PeerIdentity caller = std::move(request.caller);
  // A relay of Rowan 0.5 does not know the field.
  caller.uses_wire_version_5 |= peer.uses_wire_version_5;
  co_return co_await context_.rpc_server.DispatchAs(caller, request.method_id, std::move(request.request));
}

Task<Result<Empty>> CallRelay::HandleUnreachableReport(const PeerIdentity& peer, UnreachableReport report) {
  if (report.member != context_.cluster.self().address) {
    // The cut link affects all groups of that server, also those that the reporter has not called.
    for (const auto& [id, group] : context_.cluster.topology().groups) {
      if (!report.reporter_name.empty() ||
          std::ranges::count(group.members, report.member, &GroupMember::address) == 0) {
        continue;
      }
      context_.rpc_client.Send(AddRouteKey(report.member, id.value()), UnreachableReport{id, report.member, peer.name});
    }
    co_return Empty();
  }
  ROWAN_CO_RETURN_IF_ERROR(CheckIsCellMember(peer));
  if (const NodeInfo* reporter = FindNode(report.reporter_name)) {
    report_times_[reporter->id] = context_.runtime.Now();
    if (tasks_.size() == 0) tasks_.Spawn(EvaluateReports());
  }
  co_return Empty();
}

Task<> CallRelay::EvaluateReports() {
  while (!report_times_.empty()) {
    co_await context_.runtime.Sleep(kEvaluationInterval);
    const TimePoint oldest_valid_time = context_.runtime.Now() - kReportLifetime;
    std::erase_if(report_times_, [&](const auto& entry) { return entry.second < oldest_valid_time; });
    raft_host_.SetUnreachable(IsReportedByMost(NodeKind::kGateway) || IsReportedByMost(NodeKind::kSite));
  }
}

const NodeInfo* CallRelay::FindNode(const std::string& name) const {
  for (const auto& [id, node] : context_.cluster.topology().nodes) {
    if (node.name == name && node.state != NodeState::kRemoved) return &node;
  }
  return nullptr;
}

// The error is retryable, because this node's topology may be too old to have a new member.
Status CallRelay::CheckIsCellMember(const PeerIdentity& peer) const {
  const NodeInfo* sender = peer.role == Role::kServer ? FindNode(peer.name) : nullptr;
  const NodeInfo* self = FindNode(context_.cluster.self().name);
  if (sender != nullptr && self != nullptr && sender->kind == NodeKind::kMeta && sender->cell == self->cell) return {};
  return MakeError(ErrorCode::kUnavailable, "{:?} may not relay: it is not a meta server of the cell of {}", peer.name,
                   context_.cluster.self().name);
}

// One reporter is never enough, since its own link is the likelier cause.
bool CallRelay::IsReportedByMost(NodeKind kind) const {
  size_t node_count = 0;
  size_t reporter_count = 0;
  for (const auto& [id, node] : context_.cluster.topology().nodes) {
    if (node.kind != kind || node.state != NodeState::kActive || !node.is_live) continue;
    ++node_count;
    reporter_count += report_times_.count(id);
  }
  return reporter_count > std::max<size_t>(node_count / 2, 1);
}

}  // namespace rowan
