#include "fuse/file_users.h"

#include <algorithm>
#include <filesystem>
#include <map>
#include <memory>

#include "fuse/process_status.h"

namespace rowan {
namespace {

constexpr Duration kPollInterval = 1ms;
// Far more than a context switch and the few instructions that a thread has to pass.
constexpr Duration kMinRunTime = std::chrono::microseconds(100);

// The numeric entries of a directory below /proc, which may vanish at any time.
std::vector<int> ListIds(const std::string& path) {
  std::vector<int> ids;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(path, error), end; entry != end; entry.increment(error)) {
    for (const uint64_t id : ParseNumbers(entry->path().filename().native(), 10)) ids.push_back(static_cast<int>(id));
  }
  return ids;
}

// The thread's CPU time so far. Empty unless it is running or runnable.
std::optional<Duration> ReadRunTime(pid_t thread_id) {
  if (ReadProcessFile(thread_id, "status").find("\nState:\tR") == std::string::npos) return std::nullopt;
  const std::vector<uint64_t> fields = ParseNumbers(ReadProcessFile(thread_id, "schedstat"), 10);
  // A kernel whose scheduler statistics are off always reports 0, and the wait for a busy thread would never end.
  return fields.empty() || fields.front() == 0 ? std::nullopt : std::optional(std::chrono::nanoseconds(fields.front()));
}

bool HasInodeOpen(pid_t thread_id, InodeId inode) {
  return std::ranges::any_of(ListIds(fmt::format("/proc/{}/fdinfo", thread_id)), [&](int descriptor) {
    const std::string text = ReadProcessFile(thread_id, fmt::format("fdinfo/{}", descriptor));
    return ParseStatusField(text, "ino", 10) == std::vector{inode.value()};
  });
}

// Reading the state of every thread of a busy machine would take about 100 ms.
std::vector<pid_t> ListPossibleUsers(const std::set<pid_t>& opener_ids) {
  std::vector<pid_t> all_ids = ListIds("/proc");
  std::vector<pid_t> user_ids;
  for (const pid_t thread_id : opener_ids) {
    const std::optional<ProcessStatus> status = ReadProcessStatus(thread_id);
    if (!status) return all_ids;
    if (std::ranges::count(user_ids, status->process_id) == 0) user_ids.push_back(status->process_id);
  }
  std::multimap<pid_t, pid_t> children;
  for (const pid_t process_id : all_ids) {
    if (const auto status = ReadProcessStatus(process_id)) children.emplace(status->parent_id, process_id);
  }
  for (size_t index = 0; index < user_ids.size(); ++index) {
    while (const auto child = children.extract(user_ids[index])) user_ids.push_back(child.mapped());
  }
  return user_ids;
}

std::map<pid_t, Duration> ReadRunTimesOfUsers(InodeId inode, const std::set<pid_t>& opener_ids) {
  std::map<pid_t, Duration> run_times;
  for (const pid_t process_id : ListPossibleUsers(opener_ids)) {
    std::map<pid_t, Duration> process_times;
    for (const pid_t thread_id : ListIds(fmt::format("/proc/{}/task", process_id))) {
      if (const auto run_time = ReadRunTime(thread_id)) process_times[thread_id] = *run_time;
    }
    if (!process_times.empty() && HasInodeOpen(process_times.begin()->first, inode)) run_times.merge(process_times);
  }
  return run_times;
}

}  // namespace

Task<> WaitForPreemptedFileUsers(PosixRuntime& runtime, InodeId inode, std::set<pid_t> opener_ids) {
  if (opener_ids.empty()) co_return;
  const auto start_times = std::make_shared<std::map<pid_t, Duration>>();
  co_await runtime.RunBlocking([=] { *start_times = ReadRunTimesOfUsers(inode, opener_ids); });
  for (const auto& [thread_id, start_time] : *start_times) {
    while (ReadRunTime(thread_id).value_or(Duration::max()) < start_time + kMinRunTime) {
      co_await runtime.Sleep(kPollInterval);
    }
  }
}

}  // namespace rowan
