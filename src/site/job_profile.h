// How many hosts have read each page of one job's files.
//
// A host reports a page only when its kernel lacks it, so about once, whatever the number of its tasks. The highest
// count therefore stands for all hosts of the job.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "rpc/schema/job_trace.h"

namespace rowan {

struct CountedBlock {
  using Format = StoredRecordFormat;
  uint32_t path_index = 0;
  uint64_t index = 0;
  std::string counts;  // One byte for each page.
};

struct JobCounts {
  using Format = StoredRecordFormat;
  std::vector<std::string> paths;
  std::vector<CountedBlock> blocks;  // In the order of their first reads.
};

class JobProfile {
 public:
  // Omits what is invalid in `counts`.
  explicit JobProfile(JobCounts counts = {});

  // Each `path_index` of `reads` is valid.
  void AddReads(const JobTrace& reads);
  // The pages that at least a quarter of the hosts have read, as the response to a TraceJobRequest.
  JobTrace RankPages() const;

  const JobCounts& counts() const { return counts_; }
  // Approximates the memory.
  size_t size_bytes() const { return size_bytes_; }

 private:
  // Null if the profile is full.
  CountedBlock* FindOrAddBlock(const std::string& path, uint64_t index);
  // Halves the counts, so that what the job no longer reads leaves the profile.
  void DecayCounts();

  JobCounts counts_;
  absl::flat_hash_map<std::string, uint32_t> path_indexes_;
  absl::flat_hash_map<std::pair<uint32_t, uint64_t>, size_t> block_positions_;
  int max_count_ = 0;
  size_t refused_block_count_ = 0;
  size_t size_bytes_ = 0;
};

}  // namespace rowan
