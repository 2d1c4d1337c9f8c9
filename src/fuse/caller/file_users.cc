// Waits for threads that may use a page of a file after the kernel has dropped it. A splice finds its page and then
// reads the file size, with no lock and no sleep in between, so no request or notification waits for a thread that is
// preempted there (journal/page-cache.md). The search covers all processes, because one that has received its
// descriptor through a socket can splice a cached page without any request.
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <ctime>
#include <map>
#include <memory>

#include "fuse/caller/proc_inspector.h"
#include "fuse/caller/thread_progress.h"

namespace rowan {
namespace {

// Those of `inodes` that the thread may have open.
std::set<InodeId> SelectOpenInodes(pid_t thread_id, const std::set<InodeId>& inodes) {
  const std::string path = fmt::format("/proc/{}/fdinfo", thread_id);
  std::set<InodeId> open_inodes;
  for (const int descriptor : ListNumericEntries(path)) {
    const std::string text = ReadProcessFile(thread_id, fmt::format("fdinfo/{}", descriptor));
    // A file that is registered with an io_uring needs no descriptor.
    if (ParseStatusField(text, "UserFiles", 10) > std::vector<uint64_t>{0}) return inodes;
    for (const uint64_t number : ParseStatusField(text, "ino", 10)) {
      if (inodes.contains(InodeId(number))) open_inodes.insert(InodeId(number));
    }
    if (open_inodes.size() == inodes.size()) return inodes;
  }
  // The list may be another user's, or may have vanished with its thread during the search.
  return access(path.c_str(), R_OK) != 0 ? inodes : open_inodes;
}

// The size of that directory is the number of descriptors from Linux 6.2 on.
bool HasFewerDescriptors(pid_t thread_id, size_t count) {
  struct stat status{};
  return stat(fmt::format("/proc/{}/fd", thread_id).c_str(), &status) == 0 && std::cmp_less(status.st_size, count);
}

using UsersByInode = std::map<InodeId, std::vector<ThreadProgress>>;

// Unlike a read of /proc, it opens no file.
std::optional<Duration> ReadProcessCpuTime(pid_t process_id) {
  clockid_t clock = 0;
  timespec time{};
  if (clock_getcpuclockid(process_id, &clock) != 0 || clock_gettime(clock, &time) != 0) return std::nullopt;
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

std::vector<pid_t> ListThreads(pid_t process_id) {
  return ListNumericEntries(fmt::format("/proc/{}/task", process_id));
}

// A process that has slept, and has used no CPU time since, is not preempted. That is true of most.
std::vector<pid_t> ListActiveProcesses(ProcessActivities& activities) {
  ProcessActivities previous_activities = std::exchange(activities, {});
  std::vector<pid_t> process_ids;
  for (const pid_t process_id : ListNumericEntries("/proc")) {
    const std::optional<Duration> cpu_time = ReadProcessCpuTime(process_id);
    const auto previous = previous_activities.find(process_id);
    const auto is_thread_asleep = [](pid_t thread_id) { return ReadRunTime(thread_id) == Duration::max(); };
    const bool is_asleep =
        previous != previous_activities.end() && previous->second.cpu_time == cpu_time &&
        (previous->second.is_asleep || std::ranges::all_of(ListThreads(process_id), is_thread_asleep));
    if (cpu_time) activities.emplace_hint(activities.end(), process_id, ProcessActivity{*cpu_time, is_asleep});
    if (!is_asleep && process_id != getpid()) process_ids.push_back(process_id);
  }
  return process_ids;
}

UsersByInode ListRunnableUsers(const std::set<InodeId>& inodes, ProcessActivities& activities) {
  UsersByInode users;
  for (const pid_t process_id : ListActiveProcesses(activities)) {
    const std::vector<pid_t> thread_ids = ListThreads(process_id);
    if (thread_ids.empty()) continue;
    // Each thread and each descriptor costs a read, so the shorter list is searched first.
    const bool checks_descriptors_first = HasFewerDescriptors(thread_ids.back(), thread_ids.size());
    std::set<InodeId> open_inodes;
    if (checks_descriptors_first) {
      open_inodes = SelectOpenInodes(thread_ids.back(), inodes);
      if (open_inodes.empty()) continue;
    }
    std::vector<ThreadProgress> threads;
    for (const pid_t thread_id : thread_ids) {
      if (ThreadProgress thread(thread_id); thread.HasAdvanced(ReadRunTime(thread_id)) == false) {
        threads.push_back(thread);
      }
    }
    if (threads.empty()) continue;
    if (!checks_descriptors_first) open_inodes = SelectOpenInodes(thread_ids.back(), inodes);
    for (const InodeId inode : open_inodes) users[inode].insert(users[inode].end(), threads.begin(), threads.end());
  }
  return users;
}

}  // namespace

// No result can replace that of the scan, so it ignores the timeout.
Task<Result<std::vector<ProcInspector::FileUsers>>> ProcInspector::ScanForFileUsers(std::vector<InodeId> inodes,
                                                                                    Duration /*timeout*/) {
  const auto users = std::make_shared<UsersByInode>();
  const std::set<InodeId> distinct_inodes(inodes.begin(), inodes.end());
  const auto activities = std::make_shared<ProcessActivities>(std::exchange(process_activities_, {}));
  co_await runtime_.RunBlocking([=] { *users = ListRunnableUsers(distinct_inodes, *activities); });
  process_activities_ = std::move(*activities);
  std::vector<FileUsers> outcomes;
  outcomes.reserve(inodes.size());
  for (const InodeId inode : inodes) outcomes.emplace_back((*users)[inode]);
  co_return outcomes;
}

Task<> ProcInspector::WaitForPreemptedFileUsers(uint64_t node) {
  FileUsers users = co_await user_scans_.Submit(InodeId(node));
  while (!users.ok()) users = co_await user_scans_.Submit(InodeId(node));
  while (true) {
    std::erase_if(*users, [](ThreadProgress& thread) {
      return thread.HasAdvanced(ReadRunTime(thread.thread_id())).value_or(true);
    });
    if (users->empty()) co_return;
    co_await runtime_.Sleep(ThreadProgress::kPollInterval);
  }
}

}  // namespace rowan
