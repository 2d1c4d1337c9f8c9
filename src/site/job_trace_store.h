// A site's profiles of the jobs that its hosts have run lately. Each has a file, so that it outlasts a restart. They
// are hints: a file that is lost or damaged only makes a job's next hosts slower.
#pragma once

#include <map>
#include <optional>
#include <set>

#include "runtime/synchronization.h"
#include "site/job_profile.h"

namespace rowan {

class JobTraceStore {
 public:
  explicit JobTraceStore(Runtime& runtime, size_t capacity_bytes = 64 * kMiB)
      : runtime_(runtime), capacity_bytes_(capacity_bytes) {}

  Task<> Load();
  // The caller has checked the access to `request.channel`.
  Result<JobTrace> TraceJob(const TraceJobRequest& request);
  // Writes the changed profiles without their usual delay.
  Task<> Flush();

 private:
  struct Job {
    JobProfile profile;
    uint64_t use_number = 0;
    // Hosts that start together share one ranking.
    std::optional<JobTrace> ranking;
    TimePoint ranking_time;
    bool is_ranking_outdated = false;
  };

  void EvictJobs();
  void ScheduleSave(const std::string& file_name);
  Task<> RunWriter();

  Runtime& runtime_;
  const size_t capacity_bytes_;
  std::map<std::string, Job> jobs_;  // By the name of the file.
  uint64_t use_count_ = 0;
  std::set<std::string> unsaved_names_;  // Also of evicted jobs, whose files are to be removed.
  bool is_flushing_ = false;
  WaitQueue flush_requested_;
  TaskGroup writer_;
};

}  // namespace rowan
