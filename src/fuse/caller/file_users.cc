// Waits for threads that may use a page of a file after the kernel has dropped it. A splice finds its page and then
// reads the file size, with no lock and no sleep in between, so no request or notification waits for a thread that is
// preempted there (journal/page-cache.md). The search covers all processes, because one that has received its
// descriptor through a socket can splice a cached page without any request.
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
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

UsersByInode ListRunnableUsers(const std::set<InodeId>& inodes) {
  UsersByInode users;
  for (const pid_t process_id : ListNumericEntries("/proc")) {
    const std::vector<pid_t> thread_ids = ListNumericEntries(fmt::format("/proc/{}/task", process_id));
    if (thread_ids.empty() || process_id == getpid()) continue;
    // Each thread and each descriptor costs a read, so the shorter list is searched first.
    const bool checks_descriptors_first = HasFewerDescriptors(thread_ids.back(), thread_ids.size());
    std::set<InodeId> open_inodes;
    if (checks_descriptors_first) {
      open_inodes = SelectOpenInodes(thread_ids.back(), inodes);
      if (open_inodes.empty()) continue;
    }
    std::vector<ThreadProgress> threads;
    for (const pid_t thread_id : thread_ids) {
      if (ThreadProgress thread(thread_id); thread.HasAdvanced(ReadThreadActivity(thread_id)) == false) {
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
Task<Result<std::vector<ProcInspector::FileUsers>>> ProcInspector::ScanForFileUsers(PosixRuntime& runtime,
                                                                                    std::vector<InodeId> inodes,
                                                                                    Duration /*timeout*/) {
  const auto users = std::make_shared<UsersByInode>();
  const std::set<InodeId> distinct_inodes(inodes.begin(), inodes.end());
  co_await runtime.RunBlocking([=] { *users = ListRunnableUsers(distinct_inodes); });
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
      return thread.HasAdvanced(ReadThreadActivity(thread.thread_id())).value_or(true);
    });
    if (users->empty()) co_return;
    co_await runtime_.Sleep(ThreadProgress::kPollInterval);
  }
}

}  // namespace rowan
