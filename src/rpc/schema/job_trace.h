// What the tasks of a job have read, which a site keeps so that a cold host can fetch it ahead. All of it is a hint
// (journal/job-traces.md).
#pragma once

#include <string>
#include <vector>

#include "rpc/method.h"

namespace rowan {

inline constexpr size_t kMaxJobNameBytes = 255;
inline constexpr size_t kMaxTracedPathBytes = 4096;
// Of a trace. Its paths are no more than that.
inline constexpr size_t kMaxTracedBlockCount = 16 * 1024;

struct TracedBlock {
  uint32_t path_index = 0;
  uint64_t index = 0;  // Of the file's blocks of 128 KiB.
  uint32_t pages = 0;  // Bit N stands for page N of the block.

  bool operator==(const TracedBlock&) const = default;
};

struct JobTrace {
  // VOLUME/PATH, so that the trace also applies to later releases.
  std::vector<std::string> paths;
  std::vector<TracedBlock> blocks;
};

// Needs feature version 5.
struct TraceJobRequest {
  static constexpr Method kMethod{605, "TraceJob", Role::kClient};
  // Empty unless `requests_trace`. What most hosts have read comes first, in the order of its first reads.
  using Response = JobTrace;

  std::string channel;
  std::string job;
  // What the host's kernel has read for the job since its last request, in that order.
  JobTrace reads;
  bool requests_trace = false;
};

}  // namespace rowan
