#include "fuse/page_cache/kernel_size_probe.h"

#include <fcntl.h>
#include <spawn.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <filesystem>
#include <map>

#include "fuse/caller/system_call.h"
#include "fuse/caller/thread_progress.h"

namespace rowan {
namespace {

std::optional<struct statx> ReadCachedStatus(const std::string& path, InodeId inode) {
  struct statx status{};
  const bool is_match = statx(AT_FDCWD, path.c_str(), AT_STATX_DONT_SYNC, STATX_INO | STATX_SIZE, &status) == 0 &&
                        status.stx_ino == inode.value() && S_ISREG(status.stx_mode) && status.stx_dev_major == 0;
  return is_match ? std::optional(status) : std::nullopt;
}

}  // namespace

Task<std::optional<KernelSizeProbe>> KernelSizeProbe::Find(PosixRuntime& runtime, pid_t thread_id, InodeId inode) {
  return InspectCaller(runtime, [=]() -> std::optional<KernelSizeProbe> {
    std::map<uint32_t, std::string> paths_by_device;
    std::error_code error;
    for (std::filesystem::directory_iterator entry(fmt::format("/proc/{}/fd", thread_id), error), end; entry != end;
         entry.increment(error)) {
      if (const auto status = ReadCachedStatus(entry->path(), inode)) {
        paths_by_device[status->stx_dev_minor] = entry->path();
      }
    }
    if (paths_by_device.size() != 1) return std::nullopt;
    return KernelSizeProbe(paths_by_device.begin()->second, inode);
  });
}

std::optional<uint64_t> KernelSizeProbe::ReadSize() const {
  const auto status = ReadCachedStatus(path_, inode_);
  return status ? std::optional<uint64_t>(status->stx_size) : std::nullopt;
}

pid_t KernelSizeProbe::StartStatProcess() const {
  const auto arguments = std::to_array<const char*>({"/bin/sh", "-c", "test -e \"$0\"", path_.c_str(), nullptr});
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
  pid_t process_id = 0;
  std::array<char*, 1> environment{};
  const int error_number = posix_spawn(&process_id, arguments[0], &actions, nullptr,
                                       const_cast<char**>(arguments.data()), environment.data());
  posix_spawn_file_actions_destroy(&actions);
  return error_number == 0 ? process_id : 0;
}

Task<> KernelSizeProbe::ReapProcess(PosixRuntime& runtime, pid_t process_id) {
  while (waitpid(process_id, nullptr, WNOHANG) == 0) co_await runtime.Sleep(ThreadProgress::kPollInterval);
}

}  // namespace rowan
