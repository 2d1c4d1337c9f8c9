#include "bench/peak_load.h"

#include <future>
#include <latch>
#include <thread>

#include "bench/load_generator.h"
#include "bench/load_volume.h"

namespace rowan {
namespace {

constexpr uint64_t kMinVolumeBytes = 2 * kLoadBlockBytes;
// The checker and the Zipf table take 32 bytes of memory per block.
constexpr uint64_t kMaxVolumeBytes = 1024 * kGiB;
constexpr uint32_t kMaxThreadCount = 1024;
constexpr uint32_t kMaxSessionCount = 100'000;
constexpr uint32_t kMaxDepth = 1'000'000;
constexpr uint64_t kMaxArrivalRate = 100'000'000;
constexpr Duration kMaxDuration = 24h;
constexpr Duration kStartPollInterval = 10ms;

// Each volume has its own pool, so that the prefills go through different gateways.
Task<Result<std::unique_ptr<BlockChecker>>> PrepareVolume(RpcClient& rpc_client, const LoadContext& context,
                                                          std::string name, uint64_t writer) {
  ServerPool pool(rpc_client, {.servers = context.gateways});
  ROWAN_CO_RETURN_IF_ERROR(co_await pool.Connect());
  co_return co_await PrepareLoadVolume(pool, std::move(name), context.options.volume_bytes, writer);
}

Task<Status> PrepareContext(Runtime& runtime, LoadContext& context) {
  RpcClient rpc_client(runtime);
  ServerPool pool(rpc_client, {.servers = context.options.gateways});
  ROWAN_CO_RETURN_IF_ERROR(co_await pool.Connect());
  ROWAN_CO_ASSIGN_OR_RETURN(ServerList servers, co_await pool.Call(ListServersRequest{}));
  if (servers.gateways.empty()) co_return MakeError(ErrorCode::kUnavailable, "the cluster has no active gateway");
  context.gateways = std::move(servers.gateways);
  std::ranges::shuffle(context.gateways, RandomGenerator(CreateRandomSeed()));
  const uint64_t writer = CreateRandomSeed();
  std::vector<Task<Result<std::unique_ptr<BlockChecker>>>> preparations;
  for (const std::string& name : context.options.volume_names) {
    preparations.push_back(PrepareVolume(rpc_client, context, name, writer));
  }
  for (auto& checker : co_await RunAll(std::move(preparations))) {
    ROWAN_CO_ASSIGN_OR_RETURN(context.checkers.emplace_back(), std::move(checker));
  }
  co_return {};
}

// Starts the threads together, once all have opened their sessions, and measures the CPU time.
class PeakLoad {
 public:
  PeakLoad(Runtime& runtime, LoadContext& context)
      : runtime_(runtime), context_(context), options_(context.options), opened_(options_.thread_count) {}

  Result<PeakLoadReport> Run(CpuMeter& cpu_meter) {
    std::vector<std::jthread> threads;
    for (size_t index = 0; index < options_.thread_count; ++index) {
      threads.emplace_back([this, index] { RunThread(index); });
    }
    opened_.wait();
    const Result<TimePoint> start_time = ChooseStartTime();
    start_time_promise_.set_value(start_time);
    ROWAN_RETURN_IF_ERROR(start_time);

    std::this_thread::sleep_for(*start_time + options_.warmup_duration - runtime_.Now());
    cpu_meter.Restart();
    std::this_thread::sleep_for(*start_time + options_.warmup_duration + options_.duration - runtime_.Now());
    report_.cpu_usage = cpu_meter.GetUsage();
    threads.clear();
    report_.options = options_;
    report_.gateway_count = context_.gateways.size();
    report_.failures = context_.failures.GetFailures();
    if (!options_.write_log_path.empty()) ROWAN_RETURN_IF_ERROR(SaveWriteLog(options_.write_log_path, report_.writes));
    return report_;
  }

 private:
  Result<TimePoint> ChooseStartTime() {
    ROWAN_RETURN_IF_ERROR(open_status_);
    const Duration delay = options_.start_time ? *options_.start_time - runtime_.GetWallTime() : 2 * kStartPollInterval;
    if (delay >= Duration::zero()) return runtime_.Now() + delay;
    return MakeError(ErrorCode::kInvalidArgument, "--start-at passed {:.1f} s before the sessions were open",
                     -ConvertToSeconds(delay));
  }

  void ReportOpened(const Status& status) {
    const std::lock_guard lock(mutex_);
    if (!status.ok()) open_status_ = status;
    opened_.count_down();
  }

  void RunThread(size_t thread_index) {
    const Result<std::unique_ptr<PosixRuntime>> runtime = PosixRuntime::Create({.tls = options_.tls});
    if (!runtime.ok()) return ReportOpened(runtime.status());
    (*runtime)->Run(RunGenerator(**runtime, thread_index, start_time_));
  }

  Task<> RunGenerator(Runtime& runtime, size_t thread_index, std::shared_future<Result<TimePoint>> start_time) {
    LoadGenerator generator(runtime, context_, thread_index);
    ReportOpened(co_await generator.OpenSessions());
    // Polls, so that the event loop keeps renewing the sessions.
    while (start_time.wait_for(0s) != std::future_status::ready) co_await runtime.Sleep(kStartPollInterval);
    if (start_time.get().ok()) co_await generator.Run(*start_time.get());
    co_await generator.CloseSessions();
    const std::lock_guard lock(mutex_);
    generator.AddToReport(report_);
  }

  Runtime& runtime_;
  LoadContext& context_;
  const LoadOptions& options_;
  std::latch opened_;
  std::promise<Result<TimePoint>> start_time_promise_;
  const std::shared_future<Result<TimePoint>> start_time_ = start_time_promise_.get_future();
  std::mutex mutex_;
  Status open_status_;
  PeakLoadReport report_;
};

template <typename T>
Status CheckRange(std::string_view option, T value, std::type_identity_t<T> minimum, std::type_identity_t<T> maximum) {
  if (value >= minimum && value <= maximum) return {};
  return MakeError(ErrorCode::kInvalidArgument, "{} {} is not between {} and {}", option, value, minimum, maximum);
}

}  // namespace

void LoadInterval::Merge(const LoadInterval& other) {
  reads.Merge(other.reads);
  writes.Merge(other.writes);
  failure_count += other.failure_count;
}

Status ValidateLoadOptions(const LoadOptions& options) {
  ROWAN_RETURN_IF_ERROR(CheckRange("--size", options.volume_bytes, kMinVolumeBytes, kMaxVolumeBytes));
  ROWAN_RETURN_IF_ERROR(CheckRange("--sessions", options.session_count, 1, kMaxSessionCount));
  ROWAN_RETURN_IF_ERROR(
      CheckRange("--threads", options.thread_count, 1, std::min(kMaxThreadCount, options.session_count)));
  ROWAN_RETURN_IF_ERROR(CheckRange("--volumes", options.volume_names.size(), 1, options.session_count));
  ROWAN_RETURN_IF_ERROR(CheckRange("--depth", options.depth, 1, kMaxDepth));
  ROWAN_RETURN_IF_ERROR(CheckRange("--rate", options.arrival_rate, 0, kMaxArrivalRate));
  ROWAN_RETURN_IF_ERROR(CheckRange("--reads-per-write", options.reads_per_write, 0, 1e9));
  ROWAN_RETURN_IF_ERROR(CheckRange("--zipf", options.zipf_exponent, 0, 10));
  if (!options.write_log_path.empty() && options.volume_names.size() != 1) {
    return MakeError(ErrorCode::kInvalidArgument, "--write-log needs one volume, but --volumes is {}",
                     options.volume_names.size());
  }
  return CheckRange("--duration", ConvertToSeconds(options.duration), 0, ConvertToSeconds(kMaxDuration));
}

Result<PeakLoadReport> RunPeakLoad(const LoadOptions& options) {
  ROWAN_RETURN_IF_ERROR(ValidateLoadOptions(options));
  ROWAN_ASSIGN_OR_RETURN(CpuMeter cpu_meter, CpuMeter::Create(options.cluster_directory));
  ROWAN_ASSIGN_OR_RETURN(const std::unique_ptr<PosixRuntime> runtime, PosixRuntime::Create({.tls = options.tls}));
  LoadContext context{.options = options, .ranks = {GetLoadBlockCount(options.volume_bytes), options.zipf_exponent}};
  ROWAN_RETURN_IF_ERROR(runtime->Run(PrepareContext(*runtime, context)));
  return PeakLoad(*runtime, context).Run(cpu_meter);
}

}  // namespace rowan
