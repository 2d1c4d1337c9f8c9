#include "gateway/meta_latency_monitor.h"

#include "cluster/slow_nodes.h"
#include "rpc/packet_loss.h"
#include "rpc/schema/relay.h"
#include "runtime/synchronization.h"

namespace rowan {
namespace {

constexpr Duration kComparisonInterval = 1s;
constexpr Duration kConfirmationInterval = 200ms;
constexpr Duration kProbeTimeout = 1s;
constexpr Duration kMaxStallAge = 10s;
constexpr size_t kOwnLinkTestCount = 2;

}  // namespace

MetaLatencyMonitor::MetaLatencyMonitor(NodeContext context, std::function<void()> report_own_loss)
    : context_(context), report_own_loss_(std::move(report_own_loss)) {
  tasks_.Spawn(RunComparisons());
}

Task<> MetaLatencyMonitor::RunComparisons() {
  while (true) {
    co_await context_.runtime.Sleep(slow_counts_.empty() ? kComparisonInterval : kConfirmationInterval);
    ReportSlowServers(co_await ProbeMetaServers());
    if (own_link_check_.size() == 0) own_link_check_.Spawn(CheckOwnLink());
  }
}

Task<MetaLatencyMonitor::RoundTripTimes> MetaLatencyMonitor::ProbeMetaServers() {
  RoundTripTimes times;
  const auto probe = [&](NodeId node, Address address) -> Task<> {
    const Result<Duration> time = co_await MeasureRoundTripTime(context_.rpc_client, std::move(address), kProbeTimeout);
    if (time.ok()) times[node] = *time;
  };
  TaskGroup probes;
  for (const auto& [id, node] : context_.cluster.topology().nodes) {
    if (node.kind == NodeKind::kMeta && node.is_live && node.state != NodeState::kRemoved) {
      probes.Spawn(probe(id, node.address));
    }
  }
  co_await probes.Join();
  co_return times;
}

void MetaLatencyMonitor::ReportSlowServers(const RoundTripTimes& times) {
  std::map<NodeId, size_t> previous_counts = std::exchange(slow_counts_, {});
  for (const auto& [id, group] : context_.cluster.topology().groups) {
    std::multimap<Duration, const GroupMember*> members_by_time;
    for (const GroupMember& member : group.members) {
      if (times.contains(member.node)) members_by_time.emplace(times.at(member.node), &member);
    }
    for (const auto& [time, member] : members_by_time) {
      const auto& [best_time, fastest_member] = *members_by_time.begin();
      TimePoint& loss_test_time = loss_test_times_[member->node];
      if (members_by_time.size() > 1 && context_.rpc_client.GetLastStallTime(member->address) > loss_test_time) {
        loss_test_time = TimePoint::max();
        const GroupMember* reference = std::next(members_by_time.begin(), member == fastest_member ? 1 : 0)->second;
        tasks_.Spawn(ReportWhileLosingPackets(id, *member, reference->address));
      }
      // One report reaches all groups of the server.
      if (!IsRoundTripSlow(time, best_time) || slow_counts_.contains(member->node)) continue;
      const size_t slow_count = slow_counts_[member->node] = previous_counts[member->node] + 1;
      if (slow_count >= kMinSlowRoundTripCount) SendReport(id, member->address, fastest_member->address);
    }
  }
}

Task<> MetaLatencyMonitor::ReportWhileLosingPackets(GroupId group, GroupMember member, Address reference_address) {
  RpcClient& client = context_.rpc_client;
  TimePoint start_time;
  do {
    start_time = context_.runtime.Now();
    if (co_await LosesMorePackets(client, member.address, reference_address, client.EncodeRequest(ProbeRequest{}))) {
      SendReport(group, member.address, reference_address);
    }
    co_await context_.runtime.Sleep(kComparisonInterval);
  } while (client.GetLastStallTime(member.address) > start_time);
  loss_test_times_[member.node] = start_time;
}

Task<> MetaLatencyMonitor::CheckOwnLink() {
  RpcClient& client = context_.rpc_client;
  std::vector<Task<Result<size_t>>> tests;
  for (const auto& [id, node] : context_.cluster.topology().nodes) {
    if (node.kind != NodeKind::kMeta || tests.size() == kOwnLinkTestCount) continue;
    const TimePoint stall_time = client.GetLastStallTime(node.address);
    if (stall_time != TimePoint() && context_.runtime.Now() < stall_time + kMaxStallAge) {
      tests.push_back(CountLostProbes(client, node.address, client.EncodeRequest(ProbeRequest{})));
    }
  }
  if (tests.size() < kOwnLinkTestCount) co_return;
  const auto has_loss = [](const Result<size_t>& count) { return count.ok() && *count > 0; };
  if (std::ranges::all_of(co_await RunAll(std::move(tests)), has_loss)) report_own_loss_();
  co_await context_.runtime.Sleep(kComparisonInterval);
}

void MetaLatencyMonitor::SendReport(GroupId group, const Address& member_address, const Address& receiver_address) {
  ++context_.runtime.metrics().GetValue("gateway_slow_meta_reports_total");
  context_.rpc_client.Send(AddRouteKey(receiver_address, group.value()), UnreachableReport{group, member_address});
}

}  // namespace rowan
