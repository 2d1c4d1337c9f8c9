// Fills a file volume of a running cluster with small files, or measures random lookups of them.
// Usage: namespace_benchmark CLIENT_CONFIG VOLUME fill|lookup FIRST_DIRECTORY DIRECTORY_COUNT SECONDS
// Each directory has 10,000 files of one extent. Several processes may fill disjoint ranges of directories.
#include <sys/stat.h>

#include <cstdlib>

#include "bench/latency_histogram.h"
#include "client/volume_client.h"
#include "node/client_config.h"
#include "runtime/posix_runtime.h"

namespace rowan {
namespace {

constexpr uint64_t kFilesPerDirectory = 10'000;
constexpr size_t kFillDepth = 2000;

std::string GetFileName(uint64_t index) { return fmt::format("frame.{:06}.exr", index); }

struct Arguments {
  std::string volume_name;
  bool is_fill = false;
  uint64_t first_directory = 0;
  uint64_t directory_count = 0;
  Duration duration{};
};

Task<Status> CreateFiles(VolumeClient& client, InodeId directory, uint64_t& next_index) {
  while (next_index < kFilesPerDirectory) {
    const std::string name = GetFileName(next_index++);
    ROWAN_CO_ASSIGN_OR_RETURN(const MutationResult file,
                              co_await client.Mutate(CreateInode{directory, name, S_IFREG | 0644}));
    ROWAN_CO_RETURN_IF_ERROR(co_await client.Write({file.attributes->inode}, Buffer::Copy(name)));
    ROWAN_CO_RETURN_IF_ERROR(co_await client.Mutate(CloseFile{file.attributes->inode}));
  }
  co_return {};
}

Task<Status> FillDirectories(Runtime& runtime, VolumeClient& client, const Arguments& arguments) {
  const TimePoint start_time = runtime.Now();
  uint64_t count = 0;
  for (; count < arguments.directory_count && runtime.Now() - start_time < arguments.duration; ++count) {
    const CreateInode create{kRootInode, std::to_string(arguments.first_directory + count), S_IFDIR | 0755};
    ROWAN_CO_ASSIGN_OR_RETURN(const MutationResult directory, co_await client.Mutate(create));
    uint64_t next_index = 0;
    std::vector<Task<Status>> streams;
    while (streams.size() < kFillDepth) streams.push_back(CreateFiles(client, directory.attributes->inode, next_index));
    for (const Status& status : co_await RunAll(std::move(streams))) ROWAN_CO_RETURN_IF_ERROR(status);
  }
  fmt::print("{} directories, {:.0f} files/s\n", count,
             count * kFilesPerDirectory / ConvertToSeconds(runtime.Now() - start_time));
  co_return {};
}

Task<Status> MeasureLookups(Runtime& runtime, ViewReader& reader, const Arguments& arguments) {
  LatencyHistogram latencies;
  for (const TimePoint end_time = runtime.Now() + arguments.duration; runtime.Now() < end_time;) {
    const uint64_t directory_index = arguments.first_directory + runtime.GetRandomBelow(arguments.directory_count);
    const std::string name = GetFileName(runtime.GetRandomBelow(kFilesPerDirectory));
    const TimePoint start_time = runtime.Now();
    ROWAN_CO_ASSIGN_OR_RETURN(const Attributes file,
                              co_await reader.ResolvePath(fmt::format("{}/{}", directory_index, name)));
    latencies.Record(runtime.Now() - start_time);
    ROWAN_CO_ASSIGN_OR_RETURN(const BufferList data, co_await reader.Read(file.inode, {0, kKiB}));
    if (data.Flatten().view() != name) co_return MakeError(ErrorCode::kCorrupt, "file {} has wrong content", name);
  }
  fmt::print("{} paths: p50 {:.2f} ms, p99 {:.2f} ms, max {:.2f} ms\n", latencies.count(),
             ConvertToSeconds(latencies.GetPercentile(50)) * 1e3, ConvertToSeconds(latencies.GetPercentile(99)) * 1e3,
             ConvertToSeconds(latencies.maximum()) * 1e3);
  co_return {};
}

Task<Status> RunBenchmark(Runtime& runtime, const ClientConfig& config, const Arguments& arguments) {
  RpcClient rpc_client(runtime);
  ServerPool pool(rpc_client, {.servers = config.gateways});
  ROWAN_CO_RETURN_IF_ERROR(co_await pool.Connect());
  ROWAN_CO_ASSIGN_OR_RETURN(
      const std::unique_ptr<VolumeClient> client,
      co_await VolumeClient::Open(pool, {.volume_name = arguments.volume_name, .host_name = "namespace-benchmark"}));
  ROWAN_CO_RETURN_IF_ERROR(co_await (arguments.is_fill ? FillDirectories(runtime, *client, arguments)
                                                       : MeasureLookups(runtime, client->reader(), arguments)));
  co_return co_await client->Close();
}

Status RunMain(const std::string& config_path, const Arguments& arguments) {
  ROWAN_ASSIGN_OR_RETURN(const ClientConfig config, LoadClientConfig(config_path));
  ROWAN_ASSIGN_OR_RETURN(const std::unique_ptr<PosixRuntime> runtime, PosixRuntime::Create({.tls = config.tls}));
  return runtime->Run(RunBenchmark(*runtime, config, arguments));
}

}  // namespace
}  // namespace rowan

int main(int argc, char** argv) {
  using namespace rowan;
  if (argc != 7) {
    fmt::print(stderr, "usage: namespace_benchmark CLIENT_CONFIG VOLUME fill|lookup FIRST_DIRECTORY COUNT SECONDS\n");
    return 2;
  }
  const Status status =
      RunMain(argv[1], {argv[2], argv[3] == std::string_view("fill"), std::strtoull(argv[4], nullptr, 10),
                        std::strtoull(argv[5], nullptr, 10), std::chrono::seconds(std::atoll(argv[6]))});
  if (!status.ok()) fmt::print(stderr, "{}\n", status);
  return status.ok() ? 0 : 1;
}
