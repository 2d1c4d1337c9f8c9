// Counts the messages of a simulated farm, by role and method, in several traffic patterns. The nodes and clients are
// the production code. Latencies are in virtual time, with up to 1 ms per transmission and no CPU cost.
// Usage: farm_benchmark GATEWAY_COUNT STORE_COUNT SITE_COUNT CLIENT_COUNT leases|validation
#include <absl/strings/match.h>
#include <sys/stat.h>

#include <deque>

#include "bench/latency_histogram.h"
#include "client/volume_client.h"
#include "simulation/simulated_cluster.h"

namespace rowan {
namespace {

constexpr char kVolumeName[] = "shots";
constexpr size_t kFileCount = 256;
constexpr size_t kHeldInodeCount = 1000;
constexpr ByteRange kBlock{0, 4 * kKiB};
constexpr Duration kOperationInterval = 1s;
constexpr Duration kWarmupDuration = 4s;
constexpr Duration kPhaseDuration = 5s;
constexpr double kMinReportedRate = 0.5;

// Operations choose uniformly among the first `file_count` files.
struct Traffic {
  std::string name;
  size_t file_count = 0;
  double write_fraction = 0;
};

struct FarmClient {
  FarmClient(SimulatedHost& simulated_host, ServerPoolOptions options)
      : host(simulated_host), rpc_client(host.runtime()), pool(rpc_client, std::move(options)) {}

  SimulatedHost& host;
  RpcClient rpc_client;
  ServerPool pool;
  std::unique_ptr<VolumeClient> volume;
  TaskGroup tasks;
};

using MetricsByHost = std::map<std::string, std::map<std::string, uint64_t>>;

std::string FormatLatencies(const LatencyHistogram& latencies) {
  return fmt::format("{} (p50 {:.1f} ms, p99 {:.1f} ms, max {:.1f} ms)", latencies.count(),
                     ConvertToSeconds(latencies.GetPercentile(50)) * 1e3,
                     ConvertToSeconds(latencies.GetPercentile(99)) * 1e3, ConvertToSeconds(latencies.maximum()) * 1e3);
}

void RestoreDefaultTunables(NodeConfig& config) {
  const NodeConfig defaults;
  config.gateway = defaults.gateway;
  config.meta.catalog = defaults.meta.catalog;
  config.meta.shard = defaults.meta.shard;
  config.meta.shard_state = defaults.meta.shard_state;
  config.store.anti_entropy_interval = defaults.store.anti_entropy_interval;
  config.store.idle_anti_entropy_interval = defaults.store.idle_anti_entropy_interval;
  config.store.sweep_interval = defaults.store.sweep_interval;
  config.store.scrub_interval = defaults.store.scrub_interval;
}

class Farm {
 public:
  Farm(const SimulatedClusterOptions& options, size_t client_count, bool uses_leases) : cluster_(options) {
    cluster_.simulator().SetNetworkLatency(1ms);
    cluster_.CreateVolume(kVolumeName);
    const std::vector<Endpoint> gateways = cluster_.ListEndpoints(NodeKind::kGateway);
    for (size_t index = 0; index < client_count; ++index) {
      const Endpoint& gateway = gateways[index % gateways.size()];
      host_names_.push_back(fmt::format("client-{}", index));
      // Administrators need no grant, which would take a catalog commit per host.
      clients_.emplace_back(cluster_.simulator().AddHost(host_names_.back(), Role::kAdmin),
                            ServerPoolOptions{.servers = {gateway}, .uses_leases = uses_leases});
    }
  }

  void RunPhases() {
    Measure("all sessions open at once", 0s, [&] {
      for (FarmClient& client : clients_) client.tasks.Spawn(RunClient(client));
    });
    ROWAN_CHECK(cluster_.WaitUntil([&] { return open_count_ == clients_.size(); }));
    ROWAN_CHECK(cluster_.Run(CreateFiles(*clients_.front().volume)).ok());
    for (const Traffic& traffic :
         {Traffic{"idle"}, Traffic{"read-mostly", kFileCount, 0.001}, Traffic{"write-shared", kFileCount, 0.1},
          Traffic{"one hot file", 1, 0.1}, Traffic{"one file, read only", 1, 0}}) {
      Measure(traffic.name, kWarmupDuration, [&] { traffic_ = traffic; });
    }
    Measure("one write while a holder is paused", 0s, [&] {
      clients_.back().host.Pause(/*freezes_clock=*/false);
      clients_.front().tasks.Spawn(RunOperation(clients_.front(), files_.front(), /*is_write=*/true));
    });
  }

 private:
  Task<Status> CreateFiles(VolumeClient& volume) {
    while (files_.size() < kFileCount) {
      ROWAN_CO_ASSIGN_OR_RETURN(const MutationResult file, co_await volume.Mutate(CreateInode{
                                                               kRootInode, std::to_string(files_.size()), S_IFREG}));
      files_.push_back(file.attributes->inode);
      ROWAN_CO_RETURN_IF_ERROR(co_await volume.Write({files_.back()}, Buffer::AllocateZeroed(kBlock.length)));
    }
    co_return {};
  }

  Task<> RunClient(FarmClient& client) {
    Runtime& runtime = client.host.runtime();
    const TimePoint start_time = runtime.Now();
    ROWAN_CHECK((co_await client.pool.Connect()).ok());
    auto volume =
        co_await VolumeClient::Open(client.pool, {.volume_name = kVolumeName, .host_name = client.host.name()});
    ROWAN_CHECK(volume.ok());
    client.volume = *std::move(volume);
    client.volume->SetHeldInodeLister([] {
      std::vector<InodeId> inodes;
      while (inodes.size() < kHeldInodeCount) inodes.push_back(kRootInode + inodes.size());
      return inodes;
    });
    writes_.Record(runtime.Now() - start_time);
    ++open_count_;
    while (true) {
      co_await runtime.Sleep(runtime.GetRandomDuration(2 * kOperationInterval));
      if (traffic_.file_count == 0) continue;
      const bool is_write = runtime.GetRandomBelow(1'000'000) < traffic_.write_fraction * 1e6;
      co_await RunOperation(client, files_[runtime.GetRandomBelow(traffic_.file_count)], is_write);
    }
  }

  Task<> RunOperation(FarmClient& client, InodeId file, bool is_write) {
    const TimePoint start_time = client.host.runtime().Now();
    if (is_write) {
      ROWAN_CHECK((co_await client.volume->Write({file}, Buffer::AllocateZeroed(kBlock.length))).ok());
    } else {
      const Result<BufferList> data = co_await client.volume->reader().Read(file, kBlock);
      ROWAN_CHECK(data.ok() && data->size() == kBlock.length);
    }
    (is_write ? writes_ : reads_).Record(client.host.runtime().Now() - start_time);
  }

  MetricsByHost CollectMetrics() {
    MetricsByHost metrics;
    for (const std::string& name : host_names_) metrics[name] = cluster_.GetHost(name).runtime().metrics().values();
    return metrics;
  }

  void Measure(std::string_view name, Duration warmup_duration, const std::function<void()>& start_traffic) {
    start_traffic();
    if (warmup_duration > 0s) cluster_.RunFor(warmup_duration);
    reads_ = writes_ = {};
    MetricsByHost before = CollectMetrics();
    cluster_.RunFor(kPhaseDuration);
    fmt::print("\n{}: reads {}, mutations {}\n", name, FormatLatencies(reads_), FormatLatencies(writes_));

    std::map<std::string, std::pair<double, double>> totals_and_maximums;
    for (const auto& [host, values] : CollectMetrics()) {
      for (const auto& [metric, value] : values) {
        if (!absl::StartsWith(metric, "rpc_requests_total") && metric != "rpc_writes_total" &&
            metric != "rpc_bytes_sent_total" && metric != "lease_revocations_total") {
          continue;
        }
        const double rate = (value - before[host][metric]) / ConvertToSeconds(kPhaseDuration);
        auto& [total, maximum] = totals_and_maximums[fmt::format("{:<8}{}", host.substr(0, host.find('-')), metric)];
        total += rate;
        maximum = std::max(maximum, rate);
      }
    }
    for (const auto& [label, rates] : totals_and_maximums) {
      if (rates.first >= kMinReportedRate) {
        fmt::print("  {:<64}{:>12.0f}/s in all{:>12.1f}/s at most\n", label, rates.first, rates.second);
      }
    }
    std::fflush(stdout);
  }

  SimulatedCluster cluster_;
  std::vector<std::string> host_names_ = cluster_.ListNodes();
  std::vector<InodeId> files_;
  Traffic traffic_;
  size_t open_count_ = 0;
  LatencyHistogram reads_;
  LatencyHistogram writes_;
  std::deque<FarmClient> clients_;
};

}  // namespace
}  // namespace rowan

int main(int argc, char** argv) {
  using namespace rowan;
  if (argc != 6) {
    fmt::print(stderr, "usage: farm_benchmark GATEWAY_COUNT STORE_COUNT SITE_COUNT CLIENT_COUNT leases|validation\n");
    return 2;
  }
  const auto parse_count = [&](int index) -> size_t { return std::strtoull(argv[index], nullptr, 10); };
  Farm({.store_count = parse_count(2),
        .gateway_count = parse_count(1),
        .site_count = parse_count(3),
        .configure = RestoreDefaultTunables},
       parse_count(4), argv[5] == std::string_view("leases"))
      .RunPhases();
}
