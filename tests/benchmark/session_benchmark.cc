// Many sessions on the file volume of a running cluster, each with its own connections and 1,000 open files.
// Usage: session_benchmark CLIENT_CONFIG VOLUME stat|file|directory SESSION_COUNT SECONDS
// Each session makes about one operation per second. Several processes may run together.
//   stat       Reads the attributes of one of its files. Restart the gateways meanwhile to measure a reconnection.
//   file       Reads one file that all sessions share, and one time in a hundred writes it.
//   directory  Creates, looks up and removes a file in one directory that all sessions share.
#include <sys/stat.h>

#include <cstdlib>
#include <deque>

#include "bench/latency_histogram.h"
#include "client/volume_client.h"
#include "node/client_config.h"
#include "runtime/posix_runtime.h"

namespace rowan {
namespace {

constexpr size_t kOpenFileCount = 1000;
constexpr ByteRange kBlock{0, 4 * kKiB};
constexpr Duration kMeanOperationInterval = 1s;
constexpr uint64_t kOperationsPerWrite = 100;

struct Arguments {
  std::string volume_name;
  std::string workload;
  size_t session_count = 0;
  Duration duration{};
};

struct Host {
  Host(Runtime& runtime, const ClientConfig& config)
      : rpc_client(runtime), pool(rpc_client, {.servers = config.gateways}) {}

  RpcClient rpc_client;
  ServerPool pool;
  std::unique_ptr<VolumeClient> volume;
};

class SessionBenchmark {
 public:
  SessionBenchmark(Runtime& runtime, const ClientConfig& config, Arguments arguments)
      : runtime_(runtime), arguments_(std::move(arguments)) {
    while (hosts_.size() < arguments_.session_count) hosts_.emplace_back(runtime, config);
  }

  Task<Status> Run() {
    ROWAN_CO_RETURN_IF_ERROR(co_await RunOnAllHosts(&SessionBenchmark::OpenSession));
    ROWAN_CO_RETURN_IF_ERROR(co_await FindOrCreateFiles(*hosts_.front().volume));
    end_time_ = runtime_.Now() + arguments_.duration;
    ROWAN_CO_RETURN_IF_ERROR(co_await RunOnAllHosts(&SessionBenchmark::RunOperations));
    for (const auto& [name, latencies] : latencies_) {
      fmt::print("{} {}: p50 {:.1f} ms, p99 {:.1f} ms, max {:.1f} ms\n", latencies.count(), name,
                 ConvertToSeconds(latencies.GetPercentile(50)) * 1e3,
                 ConvertToSeconds(latencies.GetPercentile(99)) * 1e3, ConvertToSeconds(latencies.maximum()) * 1e3);
    }
    fmt::print("{} sessions expired\n", runtime_.metrics().GetValue("client_expired_sessions_total"));
    co_return co_await RunOnAllHosts(&SessionBenchmark::CloseSession);
  }

 private:
  Task<Status> RunOnAllHosts(Task<Status> (SessionBenchmark::*step)(Host&)) {
    std::vector<Task<Status>> tasks;
    for (Host& host : hosts_) tasks.push_back((this->*step)(host));
    for (const Status& status : co_await RunAll(std::move(tasks))) ROWAN_CO_RETURN_IF_ERROR(status);
    co_return {};
  }

  template <typename T>
  Task<T> Measure(std::string name, Task<T> task) {
    const TimePoint start_time = runtime_.Now();
    T result = co_await task;
    latencies_[name].Record(runtime_.Now() - start_time);
    co_return result;
  }

  Task<Status> OpenSession(Host& host) {
    const TimePoint start_time = runtime_.Now();
    ROWAN_CO_RETURN_IF_ERROR(co_await host.pool.Connect());
    ROWAN_CO_ASSIGN_OR_RETURN(
        host.volume, co_await VolumeClient::Open(
                         host.pool, {.volume_name = arguments_.volume_name, .host_name = "session-benchmark"}));
    host.volume->SetHeldInodeLister([this] { return files_; });
    latencies_["session openings"].Record(runtime_.Now() - start_time);
    co_return {};
  }

  Task<Status> CloseSession(Host& host) { return Measure("session closings", host.volume->Close()); }

  Task<Status> FindOrCreateFiles(VolumeClient& volume) {
    while (files_.size() < kOpenFileCount) {
      const std::string name = std::to_string(files_.size());
      if (const Result<Attributes> file = co_await volume.reader().RunQuery(LookupQuery{kRootInode, name}); file.ok()) {
        files_.push_back(file->inode);
        continue;
      }
      const Result<MutationResult> created = co_await volume.Mutate(CreateInode{kRootInode, name, S_IFREG | 0644});
      if (created.code() == ErrorCode::kAlreadyExists) continue;
      ROWAN_CO_RETURN_IF_ERROR(created);
      ROWAN_CO_RETURN_IF_ERROR(
          co_await volume.Write({created->attributes->inode}, Buffer::AllocateZeroed(kBlock.length)));
    }
    co_return {};
  }

  Task<Status> RunOperations(Host& host) {
    while (true) {
      co_await runtime_.Sleep(runtime_.GetRandomDuration(2 * kMeanOperationInterval));
      if (runtime_.Now() >= end_time_) co_return {};
      ROWAN_CO_RETURN_IF_ERROR(co_await RunOperation(*host.volume));
    }
  }

  Task<Status> RunOperation(VolumeClient& volume) {
    ViewReader& reader = volume.reader();
    if (arguments_.workload == "stat") {
      const InodeId file = files_[runtime_.GetRandomBelow(files_.size())];
      co_return (co_await Measure("stats", reader.RunQuery(GetAttributesQuery{file}))).status();
    }
    if (arguments_.workload == "file") {
      if (runtime_.GetRandomBelow(kOperationsPerWrite) > 0) {
        co_return (co_await Measure("reads", reader.Read(files_.front(), kBlock))).status();
      }
      co_return (co_await Measure("writes", volume.Write({files_.front()}, Buffer::AllocateZeroed(kBlock.length))))
          .status();
    }
    const std::string name = fmt::format("lock.{:x}", runtime_.GetRandom());
    ROWAN_CO_RETURN_IF_ERROR(co_await Measure("creations", volume.Mutate(CreateInode{kRootInode, name, S_IFREG})));
    ROWAN_CO_RETURN_IF_ERROR(co_await Measure("lookups", reader.RunQuery(LookupQuery{kRootInode, name})));
    co_return (co_await Measure("removals", volume.Mutate(RemoveEntry{kRootInode, name}))).status();
  }

  Runtime& runtime_;
  const Arguments arguments_;
  std::vector<InodeId> files_;
  std::map<std::string, LatencyHistogram> latencies_;
  TimePoint end_time_;
  std::deque<Host> hosts_;
};

Task<Status> RunBenchmark(Runtime& runtime, const ClientConfig& config, Arguments arguments) {
  SessionBenchmark benchmark(runtime, config, std::move(arguments));
  co_return co_await benchmark.Run();
}

Status RunMain(const std::string& config_path, const Arguments& arguments) {
  if (arguments.workload != "stat" && arguments.workload != "file" && arguments.workload != "directory") {
    return MakeError(ErrorCode::kInvalidArgument, "unknown workload {:?}", arguments.workload);
  }
  if (arguments.session_count == 0) return MakeError(ErrorCode::kInvalidArgument, "SESSION_COUNT must be positive");
  ROWAN_ASSIGN_OR_RETURN(const ClientConfig config, LoadClientConfig(config_path));
  ROWAN_ASSIGN_OR_RETURN(const std::unique_ptr<PosixRuntime> runtime, PosixRuntime::Create({.tls = config.tls}));
  return runtime->Run(RunBenchmark(*runtime, config, arguments));
}

}  // namespace
}  // namespace rowan

int main(int argc, char** argv) {
  using namespace rowan;
  if (argc != 6) {
    fmt::print(stderr, "usage: session_benchmark CLIENT_CONFIG VOLUME stat|file|directory SESSION_COUNT SECONDS\n");
    return 2;
  }
  const Status status = RunMain(
      argv[1], {argv[2], argv[3], std::strtoull(argv[4], nullptr, 10), std::chrono::seconds(std::atoll(argv[5]))});
  if (!status.ok()) fmt::print(stderr, "{}\n", status);
  return status.ok() ? 0 : 1;
}
