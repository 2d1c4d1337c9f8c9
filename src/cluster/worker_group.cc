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
  Member(NodeContext main, const WorkerFactory& create_worker) : context_(main), worker_(create_worker(main, 0)) {}
  Member(Runtime& runtime, LoopContext::Seed seed, const WorkerFactory& create_worker, size_t index)
      : loop_context_(std::make_unique<LoopContext>(runtime, std::move(seed))),
        context_(loop_context_->Get()),
        worker_(create_worker(context_, index)) {}
  ~Member() { server().Stop(); }

  RpcServer& server() const { return context_.rpc_server; }

  // Since the previous call. A session's utilization is the share that would move with it, estimated from its traffic.
  Task<Result<WorkerLoad>> MeasureLoad(bool spreads_short_requests) {
    const bool counts_only_bulk = !spreads_short_requests || worker_->ForwardsAllRequests();
    const TimePoint start_time = std::exchange(measurement_time_, context_.runtime.Now());
    const Duration initial_busy_time = std::exchange(busy_time_, context_.runtime.GetBusyTime());
    WorkerLoad load{ConvertToSeconds(std::max(busy_time_ - initial_busy_time, Duration::zero())) /
                    ConvertToSeconds(std::max(measurement_time_ - start_time, kBalancingInterval))};
    absl::flat_hash_map<uint64_t, Traffic> initial_traffic = std::exchange(traffic_by_link_, {});
    double total_work = 1;
    for (const RpcServer::SessionInfo& session : server().ListSessions()) {
      if (session.link_id == 0) continue;
      traffic_by_link_[session.link_id] = {session.request_count, session.byte_count};
      const Traffic initial = initial_traffic[session.link_id];
      const auto request_work = static_cast<double>(session.request_count - initial.request_count);
      const double byte_work = static_cast<double>(session.byte_count - initial.byte_count) / kBytesPerWorkUnit;
      total_work += byte_work + request_work;
      const double movable_work = counts_only_bulk ? std::max(byte_work - request_work, 0.0) : byte_work + request_work;
      load.sessions.push_back({session.link_id, movable_work});
    }
    for (SessionLoad& session : load.sessions) session.utilization *= load.utilization / total_work;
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
  };

  // Null on the main loop.
  const std::unique_ptr<LoopContext> loop_context_;
  const NodeContext context_;
  const std::unique_ptr<Worker> worker_;
  // As of the previous MeasureLoad.
  TimePoint measurement_time_ = context_.runtime.Now();
  Duration busy_time_ = context_.runtime.GetBusyTime();
  absl::flat_hash_map<uint64_t, Traffic> traffic_by_link_;
};

WorkerGroup::WorkerGroup(NodeContext main, const WorkerOptions& options, WorkerFactory create_worker)
    : main_(main),
      create_worker_(std::move(create_worker)),
      balancer_(options, main.runtime.GetCoreCount()),
      spreads_short_requests_(ShouldSpreadShortRequests(options, main.runtime.GetCoreCount())),
      main_member_(std::make_unique<Member>(main, create_worker_)),
      main_receiver_(main.runtime, *main_member_),
      members_{main_receiver_.remote()},
      servers_{main.rpc_server.remote()} {
  main.runtime.metrics().GetValue("node_active_workers") = 1;
  if (balancer_.max_count() == 1) return;
  main.rpc_server.SetConnectionRouter(
      [this](const PeerIdentity&, const Hello& hello) { return RouteConnection(hello); });
  tasks_.Spawn(BalanceLoad());
}

WorkerGroup::~WorkerGroup() = default;

Task<> WorkerGroup::Drain() {
  tasks_.Cancel();
  std::vector<Task<Status>> drains;
  for (const Remote<Member>& member : members_) {
    drains.push_back(member.CallOrRun(main_.runtime, std::mem_fn(&Member::Drain)));
  }
  co_await RunAll(std::move(drains));
}

std::optional<Remote<RpcServer>> WorkerGroup::RouteConnection(const Hello& hello) {
  const auto move = move_targets_.extract(hello.previous_link_id);
  const size_t index = move ? move.mapped() : balancer_.AssignSession();
  // A worker that is still starting has no server yet.
  return index > 0 && index < servers_.size() ? std::optional(servers_[index]) : std::nullopt;
}

Task<> WorkerGroup::BalanceLoad() {
  Metrics& metrics = main_.runtime.metrics();
  co_await StartActiveWorkers();
  for (bool is_idle = false;;) {
    metrics.GetValue("node_active_workers") = balancer_.active_count();
    co_await main_.runtime.Sleep(is_idle ? kIdleBalancingInterval : kBalancingInterval);
    std::vector<WorkerLoad> loads = co_await MeasureLoads();
    is_idle = balancer_.active_count() == 1 && loads.front().utilization < kMaxIdleUtilization;
    const std::vector<SessionMove> moves = balancer_.Update(main_.runtime.Now(), std::move(loads));
    co_await StartActiveWorkers();
    if (!moves.empty()) move_targets_.clear();
    for (const SessionMove& move : moves) {
      if (move.target_index >= servers_.size()) continue;
      ++metrics.GetValue("node_session_moves_total");
      move_targets_[move.link_id] = move.target_index;
      members_[move.source_index].Post([move](Member& member) { member.server().RequestReconnect(move.link_id); });
    }
  }
}

Task<> WorkerGroup::StartActiveWorkers() {
  const auto get_server = [](Member& member) -> Task<Result<Remote<RpcServer>>> { co_return member.server().remote(); };
  for (size_t index = members_.size(); index < balancer_.active_count(); ++index) {
    auto create_member = [seed = LoopContext::CreateSeed(main_), create_worker = create_worker_,
                          index](Runtime& runtime) mutable {
      return std::make_unique<Member>(runtime, std::move(seed), create_worker, index);
    };
    auto loop = LoopOwner<Member>::Start(main_.runtime, fmt::format("worker-{}", index), std::move(create_member));
    if (!loop.ok()) {
      LogWarning("cannot start worker {}: {}", index, loop.status());
      co_return balancer_.LimitActiveCount(index);
    }
    const Remote<Member> member = loops_.emplace_back(*std::move(loop))->remote();
    servers_.push_back(*co_await member.Call(main_.runtime, get_server));
    members_.push_back(member);
  }
}

// No call fails, because the members last as long as the group.
Task<std::vector<WorkerLoad>> WorkerGroup::MeasureLoads() {
  const auto measure = [spreads = spreads_short_requests_](Member& member) { return member.MeasureLoad(spreads); };
  std::vector<Task<Result<WorkerLoad>>> calls;
  for (const Remote<Member>& member : members_) {
    calls.push_back(member.CallOrRun(main_.runtime, measure));
  }
  std::vector<WorkerLoad> loads;
  for (Result<WorkerLoad>& load : co_await RunAll(std::move(calls))) loads.push_back(*std::move(load));
  co_return loads;
}

}  // namespace rowan
