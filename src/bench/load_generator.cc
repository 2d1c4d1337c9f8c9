#include "bench/load_generator.h"

#include <numeric>

#include "bench/load_volume.h"

namespace rowan {
namespace {

constexpr size_t kMaxOpeningSessionCount = 64;
constexpr size_t kMaxInFlightCount = 32'768;
constexpr Duration kBackpressureDelay = 1ms;
// A prime above every block count. It scatters the hot blocks over the volume, identically in every process.
constexpr uint64_t kRankMultiplier = 2'654'435'761;

}  // namespace

LoadGenerator::LoadGenerator(Runtime& runtime, LoadContext& context, size_t thread_index)
    : runtime_(runtime),
      context_(context),
      options_(context.options),
      thread_index_(thread_index),
      shared_rpc_client_(runtime),
      sessions_(GetShare(options_.session_count)),
      timeline_(std::chrono::ceil<std::chrono::seconds>(options_.duration).count()) {}

uint64_t LoadGenerator::GetShare(uint64_t total) const {
  return total / options_.thread_count + (thread_index_ < total % options_.thread_count ? 1 : 0);
}

Task<Status> LoadGenerator::OpenSessions() {
  // Consecutive indexes give each thread all volumes, and each volume several gateways.
  const size_t first_index = options_.session_count / options_.thread_count * thread_index_ +
                             std::min<size_t>(thread_index_, options_.session_count % options_.thread_count);
  Semaphore concurrency_limit(kMaxOpeningSessionCount);
  std::vector<Task<Status>> openings;
  for (size_t index = 0; index < sessions_.size(); ++index) {
    openings.push_back(OpenSession(sessions_[index], first_index + index, concurrency_limit));
  }
  for (const Status& status : co_await RunAll(std::move(openings))) ROWAN_CO_RETURN_IF_ERROR(status);
  co_return {};
}

Task<Status> LoadGenerator::OpenSession(LoadSession& session, size_t session_index, Semaphore& concurrency_limit) {
  const Semaphore::Permit permit = co_await concurrency_limit.Acquire();
  const size_t volume_count = options_.volume_names.size();
  const size_t volume_index = session_index % volume_count;
  // Even a few sessions spread over all gateways. The shift gives each volume every gateway in turn.
  const size_t gateway_count = context_.gateways.size();
  const size_t shift = session_index / std::lcm(volume_count, gateway_count);
  const Endpoint& gateway = context_.gateways[(session_index + shift) % gateway_count];
  session.checker = context_.checkers[volume_index].get();
  if (options_.has_connection_per_session) session.own_rpc_client = std::make_unique<RpcClient>(runtime_);
  session.pool =
      std::make_unique<ServerPool>(session.own_rpc_client ? *session.own_rpc_client : shared_rpc_client_,
                                   ServerPoolOptions{.servers = context_.gateways,
                                                     .preferred_server = options_.balances_sessions ? "" : gateway.name,
                                                     .cache_bytes = 0});
  ROWAN_CO_RETURN_IF_ERROR(co_await session.pool->Connect());
  ROWAN_CO_ASSIGN_OR_RETURN(
      session.client, co_await VolumeClient::Open(*session.pool, {.volume_name = options_.volume_names[volume_index],
                                                                  .host_name = std::string(kLoadHostName)}));
  co_return {};
}

Task<> LoadGenerator::CloseSessions() {
  std::vector<Task<Status>> closings;
  for (const LoadSession& session : sessions_) {
    if (session.client != nullptr) closings.push_back(session.client->Close());
  }
  co_await RunAll(std::move(closings));  // A session that fails to close expires.
}

Task<> LoadGenerator::Run(TimePoint start_time) {
  measurement_start_time_ = start_time + options_.warmup_duration;
  end_time_ = measurement_start_time_ + options_.duration;
  co_await runtime_.Sleep(start_time - runtime_.Now());
  if (options_.arrival_rate > 0) {
    co_await GenerateArrivals(start_time);
  } else {
    for (size_t index = 0; index < GetShare(options_.depth); ++index) operations_.Spawn(RunClosedLoop());
  }
  co_await operations_.Join();
}

Task<> LoadGenerator::GenerateArrivals(TimePoint start_time) {
  const double share = static_cast<double>(sessions_.size()) / options_.session_count;
  const double mean_gap_nanoseconds = 1e9 / (options_.arrival_rate * share);
  const auto draw_gap = [&] {
    return Duration(std::llround(-std::log(1 - DrawFraction(random_)) * mean_gap_nanoseconds));
  };
  TimePoint now = runtime_.Now();
  for (TimePoint time = start_time + draw_gap(); time < end_time_; time += draw_gap()) {
    while (now < time || (operations_.size() >= kMaxInFlightCount && now < end_time_)) {
      co_await runtime_.Sleep(now < time ? time - runtime_.Now() : kBackpressureDelay);
      now = runtime_.Now();
    }
    if (operations_.size() < kMaxInFlightCount) {
      operations_.Spawn(RunOperation(time));
    } else {
      ++dropped_count_;
    }
  }
}

Task<> LoadGenerator::RunClosedLoop() {
  for (TimePoint now = runtime_.Now(); now < end_time_; now = runtime_.Now()) co_await RunOperation(now);
}

Task<> LoadGenerator::RunOperation(TimePoint arrival_time) {
  LoadSession& session = sessions_[DrawUniform(random_, 0, sessions_.size() - 1)];
  const uint64_t block_index =
      context_.ranks.DrawRank(random_) * kRankMultiplier % GetLoadBlockCount(options_.volume_bytes);
  const bool is_write = DrawFraction(random_) * (1 + options_.reads_per_write) < 1;
  const bool is_verified = context_.failures.Record(
      co_await (is_write ? WriteBlock(session, block_index) : ReadBlock(session, block_index)));

  if (const TimePoint now = runtime_.Now(); now >= measurement_start_time_) {
    LoadInterval& interval = now < end_time_ ? timeline_[(now - measurement_start_time_) / 1s] : late_operations_;
    if (is_verified) {
      (is_write ? interval.writes : interval.reads).Record(now - arrival_time);
    } else {
      ++interval.failure_count;
    }
  }
  // A call may fail without suspending, and a closed loop would then starve the event loop.
  if (!is_verified) co_await runtime_.Yield();
}

Task<Status> LoadGenerator::ReadBlock(LoadSession& session, uint64_t block_index) {
  const BlockChecker::PendingRead read = session.checker->BeginRead(block_index);
  // ViewReader has no cache: every read reaches a gateway.
  ROWAN_CO_ASSIGN_OR_RETURN(const BufferList data, co_await session.client->reader().Read(
                                                       kRootInode, {block_index * kLoadBlockBytes, kLoadBlockBytes}));
  co_return session.checker->FinishRead(read, data.Flatten().view());
}

Task<Status> LoadGenerator::WriteBlock(LoadSession& session, uint64_t block_index) {
  const BlockChecker::PendingWrite write = session.checker->BeginWrite(block_index);
  Buffer data = Buffer::Allocate(kLoadBlockBytes);
  FillBlock(write.header, data.mutable_span());
  LoggedWrite* const logged_write =
      options_.write_log_path.empty() ? nullptr : &writes_.emplace_back(write.header, runtime_.GetWallTime());
  ROWAN_CO_RETURN_IF_ERROR(
      co_await session.client->Write({kRootInode, block_index * kLoadBlockBytes}, std::move(data)));
  session.checker->FinishWrite(write);
  if (logged_write != nullptr) logged_write->acknowledgement_time = runtime_.GetWallTime();
  co_return {};
}

void LoadGenerator::AddToReport(PeakLoadReport& report) const {
  report.timeline.resize(timeline_.size());
  for (size_t index = 0; index < timeline_.size(); ++index) report.timeline[index].Merge(timeline_[index]);
  report.late_operations.Merge(late_operations_);
  report.dropped_count += dropped_count_;
  report.writes.insert(report.writes.end(), writes_.begin(), writes_.end());
}

}  // namespace rowan
