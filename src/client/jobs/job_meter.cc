#include "client/jobs/job_meter.h"

#include <absl/cleanup/cleanup.h>
#include <absl/container/flat_hash_map.h>
#include <absl/strings/str_split.h>

#include "client/connection/server_pool.h"
#include "rpc/schema/load_details.h"
#include "runtime/local_files.h"
#include "runtime/worker_call.h"

namespace rowan {
namespace {

// Read-ahead and write-back outlast the call that has started them, so more callers are kept than are waiting.
constexpr size_t kCallerCount = 4096;
// Of one interval. It bounds the reads of /proc.
constexpr size_t kMaxThreadCount = 1024;
constexpr size_t kMaxEnvironmentBytes = 2 * kMiB;

// Empty if the thread has no job, has exited or is hidden. It may block until the mount has answered that thread.
std::string ReadJobName(pid_t thread_id) {
  const auto environment = ReadLocalFile(fmt::format("/proc/{}/environ", thread_id), kMaxEnvironmentBytes);
  if (!environment.ok()) return {};
  const std::string prefix = fmt::format("{}=", kJobVariableName);
  for (const auto variable : absl::StrSplit(*environment, '\0')) {
    const std::string_view text(variable.data(), variable.size());
    if (text.starts_with(prefix)) return std::string(text.substr(prefix.size(), kMaxJobNameBytes));
  }
  return {};
}

class JobMeter {
 public:
  explicit JobMeter(PosixRuntime& runtime) : runtime_(runtime) {}

  void RecordCaller(uint64_t context, pid_t thread_id) { GetCaller(context) = {context, thread_id}; }

  void RecordLoad(LoadKind kind, uint64_t byte_count) {
    const Caller caller = GetCaller(current_task_context);
    if (caller.context != current_task_context || caller.thread_id == 0) return;
    if (threads_.size() >= kMaxThreadCount && !threads_.contains(caller.thread_id)) return;
    const auto [thread, is_new] = threads_.try_emplace(caller.thread_id);
    AddRequests(kind, /*request_count=*/1, byte_count, thread->second.counters);
    // At once, because the process may be about to exit.
    if (is_new) {
      unread_thread_ids_.push_back(caller.thread_id);
      if (name_reads_.size() == 0) name_reads_.Spawn(ReadJobNames());
    }
  }

  // It also forgets the names, because a thread may execute another program, and its id may be reused.
  std::map<std::string, LoadCounters> TakeCounters() {
    std::map<std::string, LoadCounters> jobs;
    for (const auto& [id, thread] : threads_) {
      if (!thread.job_name || thread.job_name->empty()) continue;
      if (jobs.size() < kMaxJobsPerReport || jobs.contains(*thread.job_name)) {
        AddCounters(thread.counters, jobs[*thread.job_name]);
      }
    }
    absl::erase_if(threads_, [](const auto& entry) { return entry.second.job_name.has_value(); });
    return jobs;
  }

 private:
  struct Caller {
    uint64_t context = 0;
    pid_t thread_id = 0;
  };
  struct Thread {
    std::optional<std::string> job_name;  // Absent until it has been read.
    LoadCounters counters;
  };

  // The ids of FUSE requests are even.
  Caller& GetCaller(uint64_t context) { return callers_[context / 2 % kCallerCount]; }

  Task<> ReadJobNames() {
    while (!unread_thread_ids_.empty()) {
      const std::vector<pid_t> ids = std::exchange(unread_thread_ids_, {});
      const std::vector<std::string> names = co_await CallOnWorker(runtime_, [ids] {
        std::vector<std::string> read_names;
        std::ranges::transform(ids, std::back_inserter(read_names), ReadJobName);
        return read_names;
      });
      for (size_t index = 0; index < ids.size(); ++index) threads_[ids[index]].job_name = names[index];
    }
  }

  PosixRuntime& runtime_;
  std::vector<Caller> callers_{kCallerCount};
  absl::flat_hash_map<pid_t, Thread> threads_;
  std::vector<pid_t> unread_thread_ids_;
  TaskGroup name_reads_;
};

thread_local JobMeter* current_meter = nullptr;

}  // namespace

Task<> RunJobMeter(PosixRuntime& runtime, ServerPool& pool) {
  JobMeter meter(runtime);
  current_meter = &meter;
  const absl::Cleanup reset_meter = [] { current_meter = nullptr; };
  ReportJobLoadRequest report{.reporter_id = runtime.GetRandom()};
  for (TimePoint start_time = runtime.Now();;) {
    co_await runtime.Sleep(kJobReportInterval);
    const TimePoint now = runtime.Now();
    report.duration = std::max(now - std::exchange(start_time, now), kJobReportInterval);
    report.jobs = meter.TakeCounters();
    if (report.jobs.empty()) continue;
    // Errors are ignored, because a report only informs `rowan top`.
    std::ignore = co_await pool.rpc_client().Call(pool.current_address(), report, kJobReportInterval);
  }
}

void RecordJobCaller(uint64_t context, pid_t thread_id) {
  if (current_meter != nullptr) current_meter->RecordCaller(context, thread_id);
}

void RecordJobLoad(LoadKind kind, uint64_t byte_count) {
  if (current_meter != nullptr) current_meter->RecordLoad(kind, byte_count);
}

}  // namespace rowan
