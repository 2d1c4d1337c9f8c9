#include "node/settings.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <unistd.h>

#include <algorithm>

#include "cluster/name_rules.h"
#include "rpc/schema/session_limits.h"
#include "runtime/local_files.h"

namespace rowan {
namespace {

constexpr uint64_t kMinCacheBytes = 16 * kMiB;
constexpr uint32_t kMaxGatewayRequestCount = 65'536;
constexpr uint32_t kMaxWorkerCount = 64;
// The rest is for buffers in flight, clients, and the kernel's page cache, on which the stores rely.
constexpr uint64_t kMemoryToCacheRatio = 3;
// Far below the 100 ms after which a silent server is pinged.
constexpr Duration kMaxBatchDelay = 5ms;

uint64_t GetMachineMemoryBytes() {
  const uint64_t physical_bytes = static_cast<uint64_t>(sysconf(_SC_PHYS_PAGES)) * sysconf(_SC_PAGESIZE);
  const Result<std::string> container_limit = ReadLocalFile("/sys/fs/cgroup/memory.max", kKiB);
  uint64_t limit_bytes = 0;
  if (!container_limit.ok() || !absl::SimpleAtoi(*container_limit, &limit_bytes)) return physical_bytes;
  return std::min(physical_bytes, limit_bytes);
}

void DivideCache(uint64_t cache_bytes, NodeConfig& node) {
  node.gateway.map_cache_bytes = cache_bytes / 4;
  node.gateway.payload.cache_bytes = cache_bytes - node.gateway.map_cache_bytes;
  node.site.payload.cache_bytes = cache_bytes / 2;
  node.site.map.cache_bytes = cache_bytes / 4;
  // All groups of the server share these two. The record caches can exceed their budget, but stay below twice that.
  node.meta.shard_state.cache_budget = std::make_shared<CacheBudget>(cache_bytes / 8 * 3);
  node.meta.raft.store.cache_bytes = cache_bytes / 4;
  // An eighth for the leases of a shard that carries the whole farm, at about 128 bytes each.
  node.meta.shard.leases.max_lease_count = std::max<uint64_t>(kDefaultMaxLeaseCount, cache_bytes / 8 / 128);
}

Status ParseLogLevel(const std::string& name, LogLevel& level) {
  static const std::map<std::string, LogLevel> kLevels{{"debug", LogLevel::kDebug},
                                                       {"info", LogLevel::kInfo},
                                                       {"warning", LogLevel::kWarning},
                                                       {"error", LogLevel::kError}};
  const auto found = kLevels.find(name);
  if (found == kLevels.end()) {
    return MakeError(ErrorCode::kInvalidArgument, "unknown level {:?}: expected debug, info, warning or error", name);
  }
  level = found->second;
  return {};
}

void ReadWorkerSettings(const ConfigTable& table, uint32_t machine_node_count, NodeConfig& node) {
  WorkerOptions workers{.machine_node_count = machine_node_count};
  table.Read("min_workers", workers.min_count);
  table.Read("max_workers", workers.max_count);
  if (workers.min_count == 0 || workers.min_count > kMaxWorkerCount) {
    table.Fail(fmt::format("min_workers {} is not between 1 and {}", workers.min_count, kMaxWorkerCount));
  } else if (workers.max_count > kMaxWorkerCount || (workers.max_count > 0 && workers.max_count < workers.min_count)) {
    table.Fail(fmt::format("max_workers {} is not between min_workers {} and {}", workers.max_count, workers.min_count,
                           kMaxWorkerCount));
  }
  node.gateway.workers = node.site.workers = node.store.workers = node.meta.shard.workers = workers;
}

// A shell has already removed the quotes of a string.
std::string ConvertToTomlValue(const std::string& text) {
  const bool is_integer = !text.empty() && std::ranges::all_of(text, absl::ascii_isdigit);
  return is_integer || text == "true" || text == "false" ? text : QuoteTomlString(text);
}

}  // namespace

void ReadSettings(const ConfigTable& table, ServerConfig& config) {
  NodeConfig& node = config.node;
  table.ReadWith("log_level", [&](const std::string& name) { return ParseLogLevel(name, config.log_level); });
  table.ReadWith("log_format", [&](const std::string& name) {
    config.has_json_logs = name == "json";
    if (config.has_json_logs || name == "text") return Status();
    return MakeError(ErrorCode::kInvalidArgument, "unknown format {:?}: expected text or json", name);
  });
  table.Read("polling", config.is_polling_enabled);
  table.Read("batch_delay", config.batch_delay);
  if (config.batch_delay > kMaxBatchDelay) {
    table.Fail(fmt::format("batch_delay of {:g} s exceeds {:g} s", ConvertToSeconds(config.batch_delay),
                           ConvertToSeconds(kMaxBatchDelay)));
  }
  table.Read("http_address", config.http_address);
  table.Read("meta.max_mirror_lag", node.meta.catalog.max_mirror_lag);
  table.Read("meta.shards_per_cell", node.meta.catalog.shards_per_cell);
  table.Read("meta.store_replacement_timeout", node.meta.catalog.store_replacement_timeout);
  table.Read("meta.planned_stop_timeout", node.meta.catalog.planned_stop_timeout);
  table.Read("meta.straggler_timeout", node.meta.catalog.straggler_timeout);
  table.Read("meta.max_batch_rate", node.meta.shard.max_batch_rate);
  if (node.meta.shard.max_batch_rate == 0) table.Fail("meta.max_batch_rate must be at least 1");
  table.Read("meta.election_timeout", node.meta.raft.election_timeout);
  if (node.meta.raft.election_timeout < 2 * node.meta.raft.heartbeat_interval) {
    table.Fail(fmt::format("meta.election_timeout must be at least {:g} s",
                           ConvertToSeconds(2 * node.meta.raft.heartbeat_interval)));
  }
  table.Read("meta.session_timeout", node.meta.shard.session_timeout);
  if (node.meta.shard.session_timeout < kMinSessionTimeout) {
    table.Fail(fmt::format("meta.session_timeout must be at least {:g} s", ConvertToSeconds(kMinSessionTimeout)));
  }
  table.Read("gateway.max_requests", node.gateway.max_request_count);
  if (node.gateway.max_request_count == 0 || node.gateway.max_request_count > kMaxGatewayRequestCount) {
    table.Fail(fmt::format("gateway.max_requests {} is not between 1 and {}", node.gateway.max_request_count,
                           kMaxGatewayRequestCount));
  }
  table.ReadSize("gateway.min_coded_size", node.gateway.payload.min_coded_object_bytes);
  table.Read("meta.recoding_age", node.meta.shard.recoding_age);
  table.ReadSize("meta.busy_archive_rate", node.meta.shard.busy_archive_bytes_per_second);
  if (const uint64_t bytes = node.meta.shard.busy_archive_bytes_per_second; bytes < kKiB) {
    table.Fail(fmt::format("meta.busy_archive_rate is only {} bytes per second; give it a unit, as in \"2M\"", bytes));
  }
  // The catalog records it when the store is added.
  table.ReadWith(kStoreClassKey, [](const std::string& name) { return ValidateName("storage class", name); });
  table.ReadSize("store.capacity", node.store.capacity_bytes);
  if (const uint64_t bytes = node.store.capacity_bytes; bytes > 0 && bytes < kMiB) {
    table.Fail(fmt::format("store.capacity is only {} bytes; give it a unit, as in \"{}G\"", bytes, bytes));
  }
  table.Read("meta.ignore_witnesses", node.meta.raft.ignores_witnesses);
  table.Read("meta.scrub_interval", node.meta.raft.scrub_interval);
  table.Read("store.scrub_interval", node.store.scrub_interval);
  table.ReadSize("store.scrub_rate", node.store.scrub_bytes_per_second);
  table.ReadSize("site.capacity", node.site.capacity_bytes);
  table.Read("site.staging_timeout", node.site.staging_timeout);
  table.ReadSize("site.staging_rate", node.site.staging_bytes_per_second);

  uint32_t machine_node_count = 1;
  table.Read(kMachineNodeCountKey, machine_node_count);
  machine_node_count = std::max(machine_node_count, 1U);
  ReadWorkerSettings(table, machine_node_count, node);
  uint64_t cache_bytes = std::max(GetMachineMemoryBytes() / kMemoryToCacheRatio / machine_node_count, kMinCacheBytes);
  table.ReadSize("cache_size", cache_bytes);
  DivideCache(cache_bytes, node);
}

Settings ReadRawSettings(const ConfigTable& table) {
  ServerConfig discarded;
  ReadSettings(table, discarded);
  return table.GetSettings();
}

Result<Settings> ParseSettings(const std::vector<std::string>& assignments) {
  Settings settings;
  for (const std::string& assignment : assignments) {
    const size_t equals_index = assignment.find('=');
    if (equals_index == std::string::npos) {
      return MakeError(ErrorCode::kInvalidArgument, "invalid setting {:?}: expected KEY=VALUE", assignment);
    }
    const Settings single{
        {assignment.substr(0, equals_index), ConvertToTomlValue(assignment.substr(equals_index + 1))}};
    ROWAN_ASSIGN_OR_RETURN(const ConfigTable table,
                           ConfigTable::Parse(FormatSettings(single), fmt::format("setting {:?}", assignment)));
    for (const auto& [key, value] : ReadRawSettings(table)) settings[key] = value;
    ROWAN_RETURN_IF_ERROR(table.Finish());
  }
  return settings;
}

std::string FormatSettings(const Settings& settings) {
  std::string text;
  for (const auto& [key, value] : settings) text += fmt::format("{} = {}\n", key, value);
  return text;
}

}  // namespace rowan
