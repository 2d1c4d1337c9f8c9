#include "gateway/session_balancer.h"

#include <algorithm>
#include <cmath>

#include "rpc/schema/load.h"
#include "rpc/schema/shard.h"

namespace rowan {
namespace {

constexpr Duration kMeasurementInterval = 500ms;
constexpr Duration kFailurePenalty = 10s;
// One session asks for advice twice within this time only after a failover.
constexpr Duration kMinAdviceInterval = 500ms;
constexpr size_t kMinHomeGatewayCount = 4;
// The target farm has 53 hosts per gateway.
constexpr size_t kSessionsPerHomeGateway = 50;
constexpr Duration kSessionCountLifetime = 2s;
constexpr size_t kMaxCountedVolumeCount = 4096;
// Added to every load, so that differences between nearly idle gateways move no session.
constexpr double kBaseCost = 16;
constexpr double kForeignCostFactor = 3;
constexpr double kMinCostRatio = 1.25;
// Loads are about a second old and rise steeply near saturation, so only a few sessions may move at a time.
constexpr double kMaxMoveProbability = 0.2;
constexpr uint64_t kProbabilityResolution = 1 << 20;

// Indexes into the list of active gateways. The range wraps around.
struct HomeRange {
  bool Contains(size_t index) const { return (index + gateway_count - first_index) % gateway_count < size; }

  size_t first_index = 0;
  size_t size = 0;
  size_t gateway_count = 0;
};

HomeRange GetHomeRange(const Topology& topology, GroupId shard, size_t gateway_count, uint64_t session_count) {
  size_t shard_index = 0;
  size_t shard_count = 0;
  for (const auto& [id, group] : topology.groups) {
    if (id == kCatalogGroup) continue;
    if (id == shard) shard_index = shard_count;
    ++shard_count;
  }
  shard_count = std::max<size_t>(shard_count, 1);
  const size_t first_index = shard_index * gateway_count / shard_count;
  const size_t end_index = (shard_index + 1) * gateway_count / shard_count;
  const size_t size =
      std::max({end_index - first_index, kMinHomeGatewayCount, session_count / kSessionsPerHomeGateway});
  return {first_index, std::min(size, gateway_count), gateway_count};
}

Duration SumLatencies(const LoadReport& report) {
  Duration sum{};
  for (const LatencyCounts& counts : report.latencies) sum += counts.total_latency;
  return sum;
}

size_t CountActiveVolumes(const LoadReport& previous, const LoadReport& current) {
  return std::ranges::count_if(current.volumes, [&](const auto& entry) {
    const auto found = previous.volumes.find(entry.first);
    return found == previous.volumes.end() || !HaveEqualEncodings(found->second, entry.second);
  });
}

}  // namespace

SessionBalancer::SessionBalancer(NodeContext context) : context_(context), session_counts_(kMaxCountedVolumeCount) {
  context_.cluster.SetReportFiller([this](NodeReport& report) {
    if (context_.runtime.Now() >= unhealthy_until_) report.gateway_load = static_cast<uint32_t>(std::lround(load_));
  });
  tasks_.Spawn(MeasureLoad());
}

SessionBalancer::~SessionBalancer() { context_.cluster.SetReportFiller({}); }

Task<> SessionBalancer::MeasureLoad() {
  for (LoadReport previous = co_await context_.cluster.CollectLoad();;) {
    co_await context_.runtime.Sleep(kMeasurementInterval);
    LoadReport current = co_await context_.cluster.CollectLoad();
    const Duration added_latency = SumLatencies(current) - SumLatencies(previous);
    // Little's law, averaged with the previous estimate.
    const double running_count = ConvertToSeconds(added_latency) / ConvertToSeconds(current.time - previous.time);
    load_ = (load_ + running_count + static_cast<double>(current.waiting_request_count)) / 2;
    if (current.total.error_count != previous.total.error_count) RecordFailure();
    active_volume_count_ = CountActiveVolumes(previous, current);
    previous = std::move(current);
  }
}

void SessionBalancer::RecordFailure() { unhealthy_until_ = context_.runtime.Now() + kFailurePenalty; }

uint64_t SessionBalancer::GetSessionCount(GroupId shard, VolumeId volume) {
  const TimePoint now = context_.runtime.Now();
  SessionCount* known = session_counts_.Find(volume);
  if (known != nullptr && known->request_time > now - kSessionCountLifetime) return known->count;
  tasks_.Spawn(FetchSessionCount(shard, volume));
  return session_counts_.Insert(volume, {known != nullptr ? known->count : 0, now}).count;
}

Task<> SessionBalancer::FetchSessionCount(GroupId shard, VolumeId volume) {
  const ValidateRequest request{shard, {{.view = {volume}, .query = GetUsageQuery{}}}};
  const Result<ValidateResponse> response =
      co_await context_.cluster.GetGroupClient(shard).Call(request, kSessionCountLifetime);
  if (!response.ok() || response->answers.empty() || !response->answers.front().answer.ok()) co_return;
  const auto* usage = std::get_if<VolumeUsage>(&*response->answers.front().answer);
  SessionCount* known = session_counts_.Find(volume);
  if (usage != nullptr && known != nullptr) known->count = usage->session_count;
}

std::optional<Endpoint> SessionBalancer::ChooseGateway(GroupId shard, const ChooseGatewayRequest& request) {
  const Topology& topology = context_.cluster.topology();
  std::vector<const NodeInfo*> gateways;
  for (const auto& [id, node] : topology.nodes) {
    if (node.kind == NodeKind::kGateway && node.state == NodeState::kActive) gateways.push_back(&node);
  }
  const auto own = std::ranges::find(gateways, context_.cluster.self().id, &NodeInfo::id);
  if (own == gateways.end() || !context_.cluster.HasCatalogContact()) return std::nullopt;
  const size_t own_index = own - gateways.begin();
  const GatewayLoads& loads = context_.cluster.gateway_loads();

  const uint64_t session_count = gateways.size() > kMinHomeGatewayCount ? GetSessionCount(shard, request.volume) : 0;
  const HomeRange home = GetHomeRange(topology, shard, gateways.size(), session_count);
  const auto get_cost = [&](size_t index, double load) {
    return (load + kBaseCost) * (home.Contains(index) ? 1 : kForeignCostFactor);
  };
  // The only active session would take the whole load with it, and lose this gateway's cache.
  const TimePoint now = context_.runtime.Now();
  const bool is_only_session = std::exchange(last_advice_time_, now) <= now - kMinAdviceInterval &&
                               active_volume_count_ <= 1 && !request.is_new_session;
  const double own_cost = get_cost(own_index, is_only_session ? 0 : load_);
  // Random candidates, because every gateway would send its sessions to the same least busy one.
  Runtime& runtime = context_.runtime;
  double best_cost = own_cost / kMinCostRatio;
  const NodeInfo* best = nullptr;
  const size_t other_index = own_index + 1 + runtime.GetRandomBelow(std::max<size_t>(gateways.size() - 1, 1));
  for (const size_t index :
       {(home.first_index + runtime.GetRandomBelow(home.size)) % gateways.size(), other_index % gateways.size()}) {
    const auto load = loads.find(gateways[index]->id);
    if (index == own_index || load == loads.end() || !gateways[index]->is_live) continue;
    if (const double cost = get_cost(index, load->second); cost < best_cost) {
      best_cost = cost;
      best = gateways[index];
    }
  }
  if (best == nullptr) return std::nullopt;
  const double probability = request.is_new_session ? 1 : std::min(kMaxMoveProbability, (1 - best_cost / own_cost) / 2);
  if (runtime.GetRandomBelow(kProbabilityResolution) >= probability * kProbabilityResolution) return std::nullopt;
  return Endpoint{best->name, best->address};
}

}  // namespace rowan
