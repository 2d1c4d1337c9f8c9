#include "bench/pinned_job.h"

#include <fmt/ranges.h>
#include <linux/magic.h>
#include <sched.h>
#include <spawn.h>
#include <sys/socket.h>
#include <sys/vfs.h>
#include <sys/wait.h>

#include <array>
#include <cerrno>

namespace rowan {

Status PinnedJob::PrepareThread() {
  if (unshare(CLONE_FS) == 0 && close_range(STDERR_FILENO + 1, ~0U, CLOSE_RANGE_UNSHARE) == 0) return {};
  return MakeSystemError(errno, "cannot give a task its own descriptors");
}

Result<std::unique_ptr<PinnedJob>> PinnedJob::Start(std::vector<std::string> exec_command,
                                                    const std::string& asset_directory) {
  const size_t link_index = asset_directory.find("/current/");
  if (link_index == std::string::npos) {
    return MakeError(ErrorCode::kInvalidArgument, "--assets {:?} does not lead through `current`", asset_directory);
  }
  const std::string mount_point = asset_directory.substr(0, link_index);
  exec_command.insert(exec_command.end(), {mount_point, "--", "/bin/sh", "-c", "echo $$; read line"});
  std::vector<char*> arguments;
  for (std::string& word : exec_command) arguments.push_back(word.data());
  arguments.push_back(nullptr);

  auto job = std::make_unique<PinnedJob>();
  int ends[2];
  if (socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends) != 0) return MakeSystemError(errno, "socketpair");
  job->channel_ = FileDescriptor(ends[0]);
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  for (const int target : {STDIN_FILENO, STDOUT_FILENO}) posix_spawn_file_actions_adddup2(&actions, ends[1], target);
  const int error_number = posix_spawnp(&job->process_id_, arguments[0], &actions, nullptr, arguments.data(), environ);
  posix_spawn_file_actions_destroy(&actions);
  close(ends[1]);
  if (error_number != 0) return MakeError(ErrorCode::kIoError, "{}", MakeSystemError(error_number, exec_command[0]));

  std::array<char, 32> line{};
  if (read(job->channel_.get(), line.data(), line.size() - 1) <= 0) {
    return MakeError(ErrorCode::kIoError, "`{}` has not started its command", fmt::join(exec_command, " "));
  }
  struct statfs cover{};
  if (chdir(fmt::format("/proc/{}/root", std::strtol(line.data(), nullptr, 10)).c_str()) != 0 ||
      statfs(("." + mount_point).c_str(), &cover) != 0 || cover.f_type != TMPFS_MAGIC) {
    return MakeError(ErrorCode::kNotSupported, "a job on {:?} has no mount namespace; run `mount --make-rshared /`",
                     mount_point);
  }
  job->asset_directory_ = asset_directory.substr(1);
  return job;
}

PinnedJob::~PinnedJob() {
  std::ignore = chdir("/");
  channel_ = FileDescriptor();
  if (process_id_ > 0) waitpid(process_id_, nullptr, 0);
}

}  // namespace rowan
