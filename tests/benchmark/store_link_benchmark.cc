// Many hosts' links to one store of a running cluster, as on the direct path.
// Usage: store_link_benchmark CLIENT_CONFIG STORE_ADDRESS LINK_COUNT SECONDS
// All links open at once. Each then uploads a fragment and probes the store about every 10 s, or every second after a
// failure. Restart the store meanwhile to measure a reconnection. No put claims the uploads, so they expire.
#include <cstdlib>

#include "bench/latency_histogram.h"
#include "node/client_config.h"
#include "payload/block_checksums.h"
#include "rpc/rpc_client.h"
#include "rpc/schema/direct_path.h"
#include "runtime/posix_runtime.h"
#include "runtime/synchronization.h"

namespace rowan {
namespace {

constexpr size_t kFragmentBytes = 32 * kKiB;
constexpr Duration kMeanUploadInterval = 10s;
constexpr Duration kMeanRetryInterval = 1s;
constexpr Duration kProbeTimeout = 10s;

struct LinkStatistics {
  size_t working_link_count = 0;
  size_t failure_count = 0;
  LatencyHistogram latencies;
};

Task<> RunLink(Runtime& runtime, Address store, LinkStatistics& statistics) {
  RpcClient client(runtime);
  for (bool is_working = false;;) {
    if (is_working) {
      const ObjectId fragment{.sequence = runtime.GetRandom()};
      client.Send(store, UploadFragmentRequest{fragment, Buffer::AllocateZeroed(GetEncodedSize(kFragmentBytes))});
    }
    const TimePoint start_time = runtime.Now();
    const bool has_answered = (co_await client.Call(store, ProbeStoreRequest{}, kProbeTimeout)).ok();
    statistics.latencies.Record(runtime.Now() - start_time);
    statistics.failure_count += has_answered ? 0 : 1;
    statistics.working_link_count += has_answered ? 1 : 0;
    statistics.working_link_count -= std::exchange(is_working, has_answered) ? 1 : 0;
    co_await runtime.Sleep(runtime.GetRandomDuration(2 * (is_working ? kMeanUploadInterval : kMeanRetryInterval)));
  }
}

Task<Status> RunBenchmark(Runtime& runtime, Address store, size_t link_count, int64_t seconds) {
  LinkStatistics statistics;
  TaskGroup links;
  for (size_t index = 0; index < link_count; ++index) links.Spawn(RunLink(runtime, store, statistics));
  for (int64_t second = 1; second <= seconds; ++second) {
    co_await runtime.Sleep(1s);
    const LatencyHistogram latencies = std::exchange(statistics.latencies, {});
    fmt::print("{} s: {} links work, {} failures, {} probes, p50 {:.1f} ms, max {:.1f} ms\n", second,
               statistics.working_link_count, std::exchange(statistics.failure_count, 0), latencies.count(),
               ConvertToSeconds(latencies.GetPercentile(50)) * 1e3, ConvertToSeconds(latencies.maximum()) * 1e3);
  }
  if (statistics.working_link_count == link_count) co_return {};
  co_return MakeError(ErrorCode::kUnavailable, "only {} of {} links work", statistics.working_link_count, link_count);
}

Status RunMain(const std::string& config_path, const Address& store, size_t link_count, int64_t seconds) {
  ROWAN_ASSIGN_OR_RETURN(const ClientConfig config, LoadClientConfig(config_path));
  ROWAN_ASSIGN_OR_RETURN(const std::unique_ptr<PosixRuntime> runtime, PosixRuntime::Create({.tls = config.tls}));
  return runtime->Run(RunBenchmark(*runtime, store, link_count, seconds));
}

}  // namespace
}  // namespace rowan

int main(int argc, char** argv) {
  using namespace rowan;
  if (argc != 5) {
    fmt::print(stderr, "usage: store_link_benchmark CLIENT_CONFIG STORE_ADDRESS LINK_COUNT SECONDS\n");
    return 2;
  }
  const Status status = RunMain(argv[1], argv[2], std::strtoull(argv[3], nullptr, 10), std::atoll(argv[4]));
  if (!status.ok()) fmt::print(stderr, "{}\n", status);
  return status.ok() ? 0 : 1;
}
