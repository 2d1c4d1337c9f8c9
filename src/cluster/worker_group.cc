#include "cluster/worker_group.h"

#include <absl/container/flat_hash_map.h>

#include "base/log.h"
#include "cluster/loop_context.h"
#include "rpc/schema/lease.h"
#include "runtime/synchronization.h"

namespace rowan {
namespace {

constexpr Duration kBalancingInterval = 250ms;
// An idle node spends most of its CPU time on waking up, so it measures less often.
constexpr Duration kIdleBalancingInterval = 1s;
constexpr double kMaxIdleUtilization = 0.005;
// Encrypting and sending this many bytes costs about as much as one short request.
constexpr uint64_t kBytesPerWorkUnit = 8 * kKiB;

}  // namespace

// One worker, on its own loop.
class WorkerGroup::Member {
 public:
  Member(NodeContext main, const WorkerFactory& create_worker, PeerFilter is_immovable)
      : context_(main), worker_(create_worker(main, 0)), is_immovable_(std::move(is_immovable)) {}
  Member(Runtime& runtime, LoopContext::Seed seed, const WorkerFactory& create_worker, size_t index)
      : loop_context_(std::make_unique<LoopContext>(runtime, std::move(seed))),
        context_(loop_context_->Get()),
        worker_(create_worker(context_, index)) {}
  ~Member() { server().Stop(); }

  RpcServer& server() const { return context_.rpc_server; }
  const Worker& worker() const { return *worker_; }

  // Since the previous call. A link's utilization is the share that would move with it, estimated from its traffic.
  Task<Result<WorkerLoad>> MeasureLoad(bool spreads_short_requests) {
    const bool counts_only_bulk = !spreads_short_requests || worker_->ForwardsAllRequests();
    const TimePoint start_time = std::exchange(measurement_time_, context_.runtime.Now());
    const Duration initial_busy_time = std::exchange(busy_time_, context_.runtime.GetBusyTime());
    const double seconds = ConvertToSeconds(std::max(measurement_time_ - start_time, kBalancingInterval));
    WorkerLoad load{ConvertToSeconds(std::max(busy_time_ - initial_busy_time, Duration::zero())) / seconds};
    absl::flat_hash_map<uint64_t, Traffic> initial_traffic = std::exchange(traffic_by_link_, {});
    load.has_waiting_requests = server().GetWaitingRequestCount() > 0;
    double total_work = 1;
    for (const RpcServer::LinkInfo& link : server().ListLinks()) {
      traffic_by_link_[link.link_id] = {link.request_count, link.byte_count, link.host_io_count};
      const Traffic initial = initial_traffic[link.link_id];
      const auto request_work = static_cast<double>(link.request_count - initial.request_count);
      const double byte_work = static_cast<double>(link.byte_count - initial.byte_count) / kBytesPerWorkUnit;
      total_work += byte_work + request_work;
      if (is_immovable_ && is_immovable_(link.peer)) continue;
      const double movable_work = counts_only_bulk ? std::max(byte_work - request_work, 0.0) : byte_work + request_work;
      load.links.push_back({link.link_id, movable_work, (byte_work + request_work) / seconds,
                            link.host_io_count > initial.host_io_count, link.pending_request_count});
    }
    for (LinkLoad& link : load.links) link.utilization *= load.utilization / total_work;
    co_return load;
  }

  Task<Status> Drain() {
    server().RefuseRequests(/*exempt_method=*/SyncClientLeasesRequest::kMethod);
    co_await worker_->ReturnLeases();
    co_await server().WaitUntilIdle();
    co_return Status();
  }

 private:
  struct Traffic {
    uint64_t request_count = 0;
    uint64_t byte_count = 0;
    uint64_t host_io_count = 0;
  };

  // Null on the main loop.
  const std::unique_ptr<LoopContext> loop_context_;
  const NodeContext context_;
  const std::unique_ptr<Worker> worker_;
  const PeerFilter is_immovable_;
  // As of the previous MeasureLoad.
  TimePoint measurement_time_ = context_.runtime.Now();
  Duration busy_time_ = context_.runtime.GetBusyTime();
  absl::flat_hash_map<uint64_t, Traffic> traffic_by_link_;
};

WorkerGroup::WorkerGroup(NodeContext main, const WorkerOptions& options, WorkerFactory create_worker,
                         PeerFilter stays_on_main_loop)
    : main_(main),
      create_worker_(std::move(create_worker)),
      stays_on_main_loop_(std::move(stays_on_main_loop)),
      balancer_(options, main.runtime.GetCoreCount()),
      light_links_(options),
      spreads_short_requests_(ShouldSpreadShortRequests(options, main.runtime.GetCoreCount())),
      main_member_(std::make_unique<Member>(main, create_worker_, stays_on_main_loop_)),
      main_receiver_(main.runtime, *main_member_),
      workers_{{0, {main_receiver_.remote(), main.rpc_server.remote()}}} {
  main.runtime.metrics().GetValue("node_active_workers") += 1;
  if (balancer_.max_count() == 1) return;
  main.rpc_server.SetConnectionRouter(
      [this](const PeerIdentity& peer, const Hello& hello) { return RouteConnection(peer, hello); });
  tasks_.Spawn(BalanceLoad());
}

WorkerGroup::~WorkerGroup() = default;

Task<> WorkerGroup::Drain() {
  tasks_.Cancel();
  std::vector<Task<Status>> drains;
  for (const auto& [index, worker] : workers_) {
    drains.push_back(worker.member.CallOrRun(main_.runtime, std::mem_fn(&Member::Drain)));
  }
  co_await RunAll(std::move(drains));
}

std::optional<Remote<RpcServer>> WorkerGroup::RouteConnection(const PeerIdentity& peer, const Hello& hello) {
  if (stays_on_main_loop_ && stays_on_main_loop_(peer)) return std::nullopt;
  const auto move = moves_.extract(hello.previous_link_id);
  if (move && move.mapped().source_index == kLightWorkerIndex) {
    light_links_.ExcludeLink(hello.link_id, main_.runtime.Now());
  }
  const size_t index = move ? move.mapped().target_index : balancer_.AssignLink();
  // A worker that is still starting has no server yet.
  return index > 0 && workers_.contains(index) ? std::optional(workers_.at(index).server) : std::nullopt;
}

Task<> WorkerGroup::BalanceLoad() {
  Metrics& metrics = main_.runtime.metrics();
  co_await StartActiveWorkers();
  size_t reported_count = 1;
  for (bool is_idle = false;;) {
    // A meta server reports the sum over its shards.
    metrics.GetValue("node_active_workers") +=
        balancer_.active_count() - std::exchange(reported_count, balancer_.active_count());
    co_await main_.runtime.Sleep(is_idle ? kIdleBalancingInterval : kBalancingInterval);
    std::vector<WorkerLoad> loads = co_await MeasureLoads();
    WorkerLoad light_load;
    if (workers_.contains(kLightWorkerIndex)) {
      light_load = std::move(loads.back());
      loads.pop_back();
      metrics.GetValue("node_light_sessions") = light_load.links.size();
    }
    is_idle = balancer_.active_count() == 1 && loads.front().utilization + light_load.utilization < kMaxIdleUtilization;
    const TimePoint now = main_.runtime.Now();
    std::vector<LinkMove> moves;
    if (!main_member_->worker().ForwardsAllRequests()) moves = light_links_.Update(now, loads, light_load);
    if (!moves.empty()) co_await TryStartWorker(kLightWorkerIndex);
    std::ranges::copy(balancer_.Update(now, std::move(loads)), std::back_inserter(moves));
    co_await StartActiveWorkers();
    if (!moves.empty()) moves_.clear();
    for (const LinkMove& move : moves) {
      if (!workers_.contains(move.target_index) || !moves_.emplace(move.link_id, move).second) continue;
      ++metrics.GetValue("node_session_moves_total");
      workers_.at(move.source_index).member.Post([move](Member& member) {
        member.server().RequestReconnect(move.link_id);
      });
    }
  }
}

Task<> WorkerGroup::StartActiveWorkers() {
  for (size_t index = 1; index < balancer_.active_count(); ++index) {
    if (!co_await TryStartWorker(index)) balancer_.LimitActiveCount(index);
  }
}

Task<bool> WorkerGroup::TryStartWorker(size_t index) {
  if (workers_.contains(index)) co_return true;
  auto create_member = [seed = LoopContext::CreateSeed(main_), create_worker = create_worker_,
                        index](Runtime& runtime) mutable {
    return std::make_unique<Member>(runtime, std::move(seed), create_worker, index);
  };
  const std::string name = index == kLightWorkerIndex ? "light-worker" : fmt::format("worker-{}", index);
  auto loop = LoopOwner<Member>::Start(main_.runtime, name, std::move(create_member));
  if (!loop.ok()) {
    LogWarning("cannot start {}: {}", name, loop.status());
    co_return false;
  }
  const Remote<Member> member = loops_.emplace_back(*std::move(loop))->remote();
  const auto get_server = [](Member& started) -> Task<Result<Remote<RpcServer>>> {
    co_return started.server().remote();
  };
  const Remote<RpcServer> server = *co_await member.Call(main_.runtime, get_server);
  workers_.emplace(index, Handle{member, server});
  co_return true;
}

// No call fails, because the members last as long as the group.
Task<std::vector<WorkerLoad>> WorkerGroup::MeasureLoads() {
  const auto measure = [spreads = spreads_short_requests_](Member& member) { return member.MeasureLoad(spreads); };
  std::vector<Task<Result<WorkerLoad>>> calls;
  for (const auto& [index, worker] : workers_) {
    calls.push_back(worker.member.CallOrRun(main_.runtime, measure));
  }
  std::vector<WorkerLoad> loads;
  for (Result<WorkerLoad>& load : co_await RunAll(std::move(calls))) loads.push_back(*std::move(load));
  co_return loads;
}

}  // namespace rowan
