// The client requests that a gateway or site has completed since its process started.
#pragma once

#include <array>
#include <bit>
#include <map>
#include <string>
#include <vector>

#include "base/ids.h"
#include "rpc/method.h"

namespace rowan {

enum class LoadKind : uint8_t { kRead, kWrite, kQuery, kMetadataChange };
inline constexpr std::array<std::string_view, 4> kLoadKindNames{"read", "write", "query", "metadata_change"};

// Latency buckets have the exclusive upper bounds 8, 12, 16, 24, 32, ... microseconds. The last one is unbounded.
inline constexpr size_t kLatencyBucketCount = 44;

constexpr Duration GetLatencyBucketBound(size_t index) {
  return std::chrono::microseconds((index % 2 == 0 ? int64_t{8} : int64_t{12}) << (index / 2));
}

constexpr size_t FindLatencyBucket(Duration latency) {
  if (latency < GetLatencyBucketBound(0)) return 0;
  const auto microseconds = static_cast<uint64_t>(latency / 1us);
  const size_t width = std::bit_width(microseconds);
  return std::min(2 * (width - 4) + 1 + ((microseconds >> (width - 2)) & 1), kLatencyBucketCount - 1);
}

struct LatencyCounts {
  std::vector<uint64_t> bucket_counts;
  Duration total_latency{};
};

struct LoadCounters {
  uint64_t read_count = 0;
  uint64_t read_bytes = 0;
  uint64_t write_count = 0;
  uint64_t written_bytes = 0;
  uint64_t metadata_count = 0;  // Queries, and mutations other than writes.
  // Failures of the service, such as kUnavailable; not answers such as kNotFound. They are in no other count.
  uint64_t error_count = 0;
};

inline void AddRequests(LoadKind kind, uint64_t request_count, uint64_t byte_count, LoadCounters& counters) {
  if (kind == LoadKind::kRead) {
    counters.read_count += request_count;
    counters.read_bytes += byte_count;
  } else if (kind == LoadKind::kWrite) {
    counters.write_count += request_count;
    counters.written_bytes += byte_count;
  } else {
    counters.metadata_count += request_count;
  }
}

inline void AddCounters(const LoadCounters& part, LoadCounters& sum) {
  for (const auto field : {&LoadCounters::read_count, &LoadCounters::read_bytes, &LoadCounters::write_count,
                           &LoadCounters::written_bytes, &LoadCounters::metadata_count, &LoadCounters::error_count}) {
    sum.*field += part.*field;
  }
}

struct LoadReport {
  // Both since the node's boot. Another `start_time` means that the counters have restarted.
  Duration start_time{};
  Duration time{};
  LoadCounters total;
  std::vector<LatencyCounts> latencies;  // By LoadKind.
  // Beyond a limit on their number, volumes share the key VolumeId(), and clients the empty name.
  std::map<VolumeId, LoadCounters> volumes;
  std::map<std::string, LoadCounters> clients;  // By certificate name.

  static constexpr size_t kBaseFieldCount = 6;
  // The requests that wait for admission at present. That wait is in no latency.
  uint64_t waiting_request_count = 0;
  // By PeerIdentity::host_name and user id. At a limit on their number, a loop discards its counters, and adds 1 to
  // `host_reset_count`.
  std::map<std::string, std::map<uint32_t, LoadCounters>> hosts;
  uint64_t host_reset_count = 0;
};

struct GetLoadRequest {
  static constexpr Method kMethod{710, "GetLoad", Role::kAdmin};
  using Response = LoadReport;
};

}  // namespace rowan
