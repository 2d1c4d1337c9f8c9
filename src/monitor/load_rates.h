// Rates and latency percentiles, from the difference between two LoadReports of each server.
#pragma once

#include <array>
#include <map>
#include <optional>
#include <string>

#include "rpc/schema/load.h"

namespace rowan {

// Every field is a rate per second.
struct LoadRates {
  double reads = 0;
  double read_bytes = 0;
  double writes = 0;
  double written_bytes = 0;
  double metadata_requests = 0;
  double errors = 0;

  double GetRequestRate() const { return reads + writes + metadata_requests + errors; }
  double GetByteRate() const { return read_bytes + written_bytes; }
};

void AddRates(const LoadCounters& previous, const LoadCounters& current, double seconds, LoadRates& rates);

struct ServerRates {
  LoadRates rates;
  std::array<std::array<uint64_t, kLatencyBucketCount>, kLoadKindNames.size()> bucket_counts{};

  // A latency percentile, interpolated within its histogram bucket. nullopt if the histogram is empty.
  std::optional<Duration> GetPercentile(LoadKind kind, double percent) const;
};

struct ClusterRates {
  ServerRates total;
  std::map<std::string, ServerRates> servers;
  std::map<VolumeId, LoadRates> volumes;
  std::map<std::string, LoadRates> clients;
  std::map<std::string, LoadRates> hosts;
  std::map<uint32_t, LoadRates> users;
  // Counts instead of rates, so that they can accumulate over many intervals.
  std::map<VolumeId, LoadRates> volume_totals;

  // Adds the server's rates between two of its reports, or since its start if it restarted between them.
  void AddInterval(const std::string& server_name, const LoadReport& previous, const LoadReport& current);
};

}  // namespace rowan
