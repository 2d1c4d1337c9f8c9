// Reports to the site which pages a named job reads, and prefetches those that its earlier tasks have read on other
// hosts (journal/job-traces.md). No read waits for either, and errors are ignored.
#pragma once

#include <map>

#include "client/release/directory_cache.h"
#include "client/release/release_content.h"
#include "rpc/schema/job_trace.h"
#include "rpc/schema/release.h"

namespace rowan {

class JobTracer {
 public:
  JobTracer(ServerPool& sites, std::string channel, ReleaseContent& content, DirectoryCache& directories);

  // Call it when a task of `job` starts. Only a job's first task on each release has a replay.
  void StartReplay(const std::string& job, const Release& release);
  // `path` is as in JobTrace.
  void RecordRead(const std::string& job, const std::string& path, ByteRange range);

 private:
  struct UnreportedReads {
    JobTrace trace;
    absl::flat_hash_map<std::string, uint32_t> path_indexes;
    absl::flat_hash_map<std::pair<uint32_t, uint64_t>, size_t> block_positions;
  };
  using Readers = std::map<std::string, std::shared_ptr<ViewReader>>;  // By the name of the volume.

  Task<Result<JobTrace>> CallSite(TraceJobRequest request);
  Task<> RunReports();
  Task<> ReplayTrace(std::string job, Release release);
  Task<std::optional<ReleasedFile>> ResolvePath(const Readers& readers, std::string path);

  ServerPool& sites_;
  const std::string channel_;
  ReleaseContent& content_;
  DirectoryCache& directories_;
  std::map<std::string, UnreportedReads> unreported_reads_;  // By job.
  LruCache<std::pair<std::string, ReleaseNumber>, Empty> replayed_jobs_;
  TaskGroup replays_;
  TaskGroup reporter_;
};

}  // namespace rowan
