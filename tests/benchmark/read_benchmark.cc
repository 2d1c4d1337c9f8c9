// Random reads of the files of one volume from one gateway or site, by many hosts without caches. It prints the reads
// per second, and compares every byte with the directory from which the volume was imported.
// Usage: read_benchmark CLIENT_CONFIG gateway|site NAME DIRECTORY READ_BYTES THREAD_COUNT SECONDS
// NAME is the volume, and also the channel that has released it. tools/benchmark.py workers runs this program.
#include <cstdlib>
#include <deque>
#include <filesystem>

#include "client/read/view_reader.h"
#include "node/client_config.h"
#include "rpc/schema/site.h"
#include "runtime/cross_loop.h"
#include "runtime/local_files.h"
#include "runtime/posix_runtime.h"

namespace rowan {
namespace {

constexpr size_t kHostsPerThread = 4;
constexpr uint64_t kMaxReadsPerHost = 32;
constexpr uint64_t kMaxBytesPerHost = 2 * kMiB;
// Long enough to fill the server's cache, and for it to start the workers that it needs.
constexpr Duration kWarmupDuration = 3s;

struct Workload {
  ClientConfig config;
  NodeKind server_kind;
  std::string name;
  uint64_t read_bytes;
  Duration duration;
  // Names and contents.
  std::vector<std::pair<std::string, std::string>> files;
};

class Host {
 public:
  Host(Runtime& runtime, const Workload& workload)
      : runtime_(runtime),
        workload_(workload),
        rpc_client_(runtime),
        pool_(rpc_client_,
              {.kind = workload.server_kind,
               .servers = workload.server_kind == NodeKind::kSite ? workload.config.sites : workload.config.gateways,
               .cache_bytes = 0}) {}

  // Returns the number of reads that completed after the warm-up.
  Task<Result<uint64_t>> Run(TimePoint start_time) {
    ROWAN_CO_RETURN_IF_ERROR(co_await pool_.Connect());
    ROWAN_CO_ASSIGN_OR_RETURN(const View view, co_await FindView());
    ViewReader reader(pool_, view);
    for (const auto& [name, content] : workload_.files) {
      ROWAN_CO_ASSIGN_OR_RETURN(const Attributes file, co_await reader.ResolvePath(name));
      inodes_.push_back(file.inode);
    }
    std::vector<Task<Status>> streams;
    while (streams.size() < std::min(kMaxReadsPerHost, kMaxBytesPerHost / workload_.read_bytes)) {
      streams.push_back(ReadRepeatedly(reader, start_time + kWarmupDuration));
    }
    for (const Status& status : co_await RunAll(std::move(streams))) ROWAN_CO_RETURN_IF_ERROR(status);
    co_return read_count_;
  }

 private:
  Task<Result<View>> FindView() {
    if (workload_.server_kind == NodeKind::kGateway) {
      ROWAN_CO_ASSIGN_OR_RETURN(const VolumeInfo volume, co_await pool_.Call(FindVolumeRequest{workload_.name}));
      co_return View{volume.id};
    }
    ROWAN_CO_ASSIGN_OR_RETURN(const ChannelState channel, co_await pool_.Call(ReadChannelRequest{workload_.name}));
    ROWAN_CO_ASSIGN_OR_RETURN(const GetReleaseResponse current,
                              co_await pool_.Call(GetReleaseRequest{{workload_.name, channel.current}}));
    co_return current.release.volumes.front().view;
  }

  Task<Status> ReadRepeatedly(ViewReader& reader, TimePoint measurement_start_time) {
    const uint64_t length = workload_.read_bytes;
    while (true) {
      const size_t file_index = runtime_.GetRandomBelow(inodes_.size());
      const auto& [name, content] = workload_.files[file_index];
      const uint64_t offset = runtime_.GetRandomBelow(content.size() / length) * length;
      ROWAN_CO_ASSIGN_OR_RETURN(const BufferList data, co_await reader.Read(inodes_[file_index], {offset, length}));
      if (data.Flatten().view() != std::string_view(content).substr(offset, length)) {
        co_return MakeError(ErrorCode::kCorrupt, "{:?} has wrong bytes at offset {}", name, offset);
      }
      const TimePoint now = runtime_.Now();
      if (now >= measurement_start_time + workload_.duration) co_return Status();
      if (now >= measurement_start_time) ++read_count_;
    }
  }

  Runtime& runtime_;
  const Workload& workload_;
  RpcClient rpc_client_;
  ServerPool pool_;
  std::vector<InodeId> inodes_;
  uint64_t read_count_ = 0;
};

Task<Result<uint64_t>> SumResults(std::vector<Task<Result<uint64_t>>> tasks) {
  uint64_t sum = 0;
  for (const Result<uint64_t>& result : co_await RunAll(std::move(tasks))) {
    ROWAN_CO_RETURN_IF_ERROR(result);
    sum += *result;
  }
  co_return sum;
}

class HostGroup {
 public:
  HostGroup(Runtime& runtime, const Workload& workload) {
    while (hosts_.size() < kHostsPerThread) hosts_.emplace_back(runtime, workload);
  }

  Task<Result<uint64_t>> Run(TimePoint start_time) {
    std::vector<Task<Result<uint64_t>>> runs;
    for (Host& host : hosts_) runs.push_back(host.Run(start_time));
    return SumResults(std::move(runs));
  }

 private:
  std::deque<Host> hosts_;
};

Result<double> MeasureReadRate(char** arguments) {
  const std::string_view role = arguments[2];
  const uint64_t read_bytes = std::strtoull(arguments[5], nullptr, 10);
  const uint64_t thread_count = std::strtoull(arguments[6], nullptr, 10);
  const Duration duration = std::chrono::seconds(std::atoll(arguments[7]));
  if (role != "gateway" && role != "site") return MakeError(ErrorCode::kInvalidArgument, "unknown role {:?}", role);
  if (read_bytes == 0 || read_bytes > kMaxBytesPerHost || thread_count == 0 || duration <= 0s) {
    return MakeError(ErrorCode::kInvalidArgument, "the numbers must be positive, and READ_BYTES at most {}",
                     kMaxBytesPerHost);
  }
  ROWAN_ASSIGN_OR_RETURN(const ClientConfig config, LoadClientConfig(arguments[1]));
  Workload workload{config, role == "site" ? NodeKind::kSite : NodeKind::kGateway, arguments[3], read_bytes, duration};
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator(arguments[4], error)) {
    ROWAN_ASSIGN_OR_RETURN(std::string content, ReadLocalFile(entry.path(), kGiB));
    if (content.size() >= read_bytes) workload.files.emplace_back(entry.path().filename(), std::move(content));
  }
  if (workload.files.empty()) {
    return MakeError(ErrorCode::kInvalidArgument, "{:?} has no file of at least {} bytes", arguments[4], read_bytes);
  }

  ROWAN_ASSIGN_OR_RETURN(const std::unique_ptr<PosixRuntime> runtime, PosixRuntime::Create({.tls = config.tls}));
  const auto create_group = [&workload](Runtime& loop) { return std::make_unique<HostGroup>(loop, workload); };
  const auto run_group = [start_time = runtime->Now()](HostGroup& group) { return group.Run(start_time); };
  std::vector<std::unique_ptr<LoopOwner<HostGroup>>> groups(thread_count);
  std::vector<Task<Result<uint64_t>>> runs;
  for (auto& group : groups) {
    ROWAN_ASSIGN_OR_RETURN(group, LoopOwner<HostGroup>::Start(*runtime, "hosts", create_group));
    runs.push_back(group->remote().Call(*runtime, run_group));
  }
  ROWAN_ASSIGN_OR_RETURN(const uint64_t read_count, runtime->Run(SumResults(std::move(runs))));
  return static_cast<double>(read_count) / ConvertToSeconds(duration);
}

}  // namespace
}  // namespace rowan

int main(int argument_count, char** arguments) {
  if (argument_count != 8) {
    fmt::print(stderr,
               "usage: read_benchmark CLIENT_CONFIG gateway|site NAME DIRECTORY READ_BYTES THREAD_COUNT SECONDS\n");
    return 2;
  }
  const rowan::Result<double> rate = rowan::MeasureReadRate(arguments);
  rate.ok() ? fmt::print("{:.0f}\n", *rate) : fmt::print(stderr, "{}\n", rate.status());
  return rate.ok() ? 0 : 1;
}
