#include "site/job_trace_store.h"

#include <algorithm>

#include "base/checksum.h"
#include "base/log.h"
#include "runtime/record_file.h"

namespace rowan {
namespace {

constexpr char kDirectory[] = "job-traces";
constexpr size_t kMaxJobCount = 1024;
constexpr Duration kSaveDelay = 10s;
constexpr Duration kMinRankingInterval = 1s;

std::string FormatPath(const std::string& file_name) { return fmt::format("{}/{}", kDirectory, file_name); }

Status ValidateRequest(const TraceJobRequest& request) {
  const auto& [paths, blocks] = request.reads;
  if (request.job.empty() || request.job.size() > kMaxJobNameBytes) {
    return MakeError(ErrorCode::kInvalidArgument, "job has {} bytes; expected 1 to {}", request.job.size(),
                     kMaxJobNameBytes);
  }
  if (blocks.size() > kMaxTracedBlockCount) {
    return MakeError(ErrorCode::kInvalidArgument, "reads has {} blocks; the limit is {}", blocks.size(),
                     kMaxTracedBlockCount);
  }
  for (const TracedBlock& block : blocks) {
    if (block.path_index >= paths.size() || paths[block.path_index].size() > kMaxTracedPathBytes) {
      return MakeError(ErrorCode::kInvalidArgument, "path_index {} names no path of at most {} bytes", block.path_index,
                       kMaxTracedPathBytes);
    }
  }
  return {};
}

}  // namespace

Task<> JobTraceStore::Load() {
  const Result<std::vector<std::string>> names = co_await runtime_.disk().ListDirectory(kDirectory);
  if (!names.ok()) co_return;
  for (const std::string& name : *names) {
    Result<JobCounts> counts = co_await LoadRecord<JobCounts>(runtime_.disk(), FormatPath(name));
    if (counts.ok() && !name.ends_with(".tmp")) {
      jobs_[name].profile = JobProfile(*std::move(counts));
    } else {
      ScheduleSave(name);
    }
  }
}

Result<JobTrace> JobTraceStore::TraceJob(const TraceJobRequest& request) {
  ROWAN_RETURN_IF_ERROR(ValidateRequest(request));
  // The channel is spelled out, so that no choice of a job's name reaches another channel's paths.
  const std::string name = fmt::format("{}-{:016x}", request.channel, ComputeChecksum(request.job));
  if (request.reads.blocks.empty() && !jobs_.contains(name)) return JobTrace();
  Job& job = jobs_[name];
  job.use_number = ++use_count_;
  if (!request.reads.blocks.empty()) {
    job.profile.AddReads(request.reads);
    job.is_ranking_outdated = true;
    ScheduleSave(name);
    EvictJobs();
  }
  if (!request.requests_trace) return JobTrace();
  if (!job.ranking || (job.is_ranking_outdated && runtime_.Now() >= job.ranking_time + kMinRankingInterval)) {
    job.ranking = job.profile.RankPages();
    job.ranking_time = runtime_.Now();
    job.is_ranking_outdated = false;
  }
  return *job.ranking;
}

// The job that was used last stays.
void JobTraceStore::EvictJobs() {
  size_t size_bytes = 0;
  for (const auto& [name, job] : jobs_) size_bytes += job.profile.size_bytes();
  while (jobs_.size() > kMaxJobCount || (size_bytes > capacity_bytes_ && jobs_.size() > 1)) {
    const auto oldest = std::ranges::min_element(jobs_, {}, [](const auto& entry) { return entry.second.use_number; });
    size_bytes -= oldest->second.profile.size_bytes();
    ScheduleSave(oldest->first);
    jobs_.erase(oldest);
  }
}

void JobTraceStore::ScheduleSave(const std::string& file_name) {
  unsaved_names_.insert(file_name);
  if (writer_.size() == 0) writer_.Spawn(RunWriter());
}

Task<> JobTraceStore::Flush() {
  is_flushing_ = true;
  flush_requested_.NotifyAll();
  co_await writer_.Join();
  is_flushing_ = false;
}

Task<> JobTraceStore::RunWriter() {
  while (!unsaved_names_.empty()) {
    if (!is_flushing_) co_await WaitUntil(runtime_, flush_requested_, runtime_.GetDeadline(kSaveDelay));
    for (const std::string& name : std::exchange(unsaved_names_, {})) {
      const auto job = jobs_.find(name);
      const Status status =
          co_await (job == jobs_.end() ? runtime_.disk().Remove(FormatPath(name))
                                       : SaveRecord(runtime_.disk(), FormatPath(name), job->second.profile.counts()));
      if (!status.ok()) LogWarning("cannot save the job trace {:?}: {}", name, status);
    }
  }
}

}  // namespace rowan
