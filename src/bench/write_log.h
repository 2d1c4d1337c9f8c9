// The writes of the peak load with their wall times, and a check that a volume has lost none that was acknowledged.
//
// A block's last acknowledged write is lost if the block has a write that was acknowledged before that one started, or
// one that no log has, which precedes the load. A write without an acknowledgement may apply at any time.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <span>
#include <string>
#include <vector>

#include "bench/block_checker.h"

namespace rowan {

struct LoggedWrite {
  BlockHeader header;
  WallTime start_time{};
  WallTime acknowledgement_time = WallTime::max();
};

// A log is an array of LoggedWrite in this machine's byte order.
Status SaveWriteLog(const std::string& path, std::span<const LoggedWrite> writes);
Result<std::vector<LoggedWrite>> LoadWriteLog(const std::string& path);

class DurabilityChecker {
 public:
  // `max_clock_error` bounds the difference between the clocks of two writers.
  explicit DurabilityChecker(Duration max_clock_error) : max_clock_error_(max_clock_error) {}

  // Needs the logs of all processes of one load before the first CheckBlock.
  void AddWrites(std::span<const LoggedWrite> writes);
  Status CheckBlock(uint64_t block_index, std::string_view data) const;
  uint64_t acknowledged_count() const { return acknowledged_count_; }

 private:
  const Duration max_clock_error_;
  absl::flat_hash_map<uint64_t, std::vector<LoggedWrite>> writes_by_block_;
  uint64_t acknowledged_count_ = 0;
};

}  // namespace rowan
