// Waits for threads that may use a page of a file after the kernel has dropped it. A splice finds its page and then
// reads the file size, with no lock and no sleep in between, so no request or notification waits for a thread that is
// preempted there (journal/page-cache.md). The search covers all processes, because one that has received its
// descriptor through a socket can splice a cached page without any request.
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <memory>

#include "fuse/caller/proc_inspector.h"
#include "fuse/caller/thread_progress.h"

namespace rowan {
namespace {

bool MayHaveInodeOpen(pid_t thread_id, InodeId inode) {
  const std::string path = fmt::format("/proc/{}/fdinfo", thread_id);
  const auto is_of_inode = [&](int descriptor) {
    const std::string text = ReadProcessFile(thread_id, fmt::format("fdinfo/{}", descriptor));
    // A file that is registered with an io_uring needs no descriptor.
    return ParseStatusField(text, "ino", 10) == std::vector{inode.value()} ||
           ParseStatusField(text, "UserFiles", 10) > std::vector<uint64_t>{0};
  };
  // The list may be another user's, or may have vanished with its thread during the search.
  return std::ranges::any_of(ListNumericEntries(path), is_of_inode) || access(path.c_str(), R_OK) != 0;
}

// The size of that directory is the number of descriptors from Linux 6.2 on.
bool HasFewerDescriptors(pid_t thread_id, size_t count) {
  struct stat status{};
  return stat(fmt::format("/proc/{}/fd", thread_id).c_str(), &status) == 0 && std::cmp_less(status.st_size, count);
}

std::vector<ThreadProgress> ListRunnableUsers(InodeId inode) {
  std::vector<ThreadProgress> users;
  for (const pid_t process_id : ListNumericEntries("/proc")) {
    const std::vector<pid_t> thread_ids = ListNumericEntries(fmt::format("/proc/{}/task", process_id));
    if (thread_ids.empty() || process_id == getpid()) continue;
    // Each thread and each descriptor costs a read, so the shorter list is searched first.
    const bool checks_descriptors_first = HasFewerDescriptors(thread_ids.back(), thread_ids.size());
    if (checks_descriptors_first && !MayHaveInodeOpen(thread_ids.back(), inode)) continue;
    std::vector<ThreadProgress> threads;
    for (const pid_t thread_id : thread_ids) {
      if (ThreadProgress thread(thread_id); thread.HasAdvanced(ReadRunTime(thread_id)) == false) {
        threads.push_back(thread);
      }
    }
    if (!threads.empty() && (checks_descriptors_first || MayHaveInodeOpen(thread_ids.back(), inode))) {
      users.insert(users.end(), threads.begin(), threads.end());
    }
  }
  return users;
}

}  // namespace

Task<> ProcInspector::WaitForPreemptedFileUsers(uint64_t node) {
  const auto users = std::make_shared<std::vector<ThreadProgress>>();
  co_await runtime_.RunBlocking([=] { *users = ListRunnableUsers(InodeId(node)); });
  while (true) {
    std::erase_if(*users, [](ThreadProgress& thread) {
      return thread.HasAdvanced(ReadRunTime(thread.thread_id())).value_or(true);
    });
    if (users->empty()) co_return;
    co_await runtime_.Sleep(ThreadProgress::kPollInterval);
  }
}

}  // namespace rowan
