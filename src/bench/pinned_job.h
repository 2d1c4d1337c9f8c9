// Runs one task's reads under `release exec`.
//
// The job's command is an idle shell, which stands for the renderer's process. The task's thread walks its paths from
// that shell's root directory, and so through the job's mount namespace, while the checks keep their shared state.
#pragma once

#include <sys/types.h>

#include <memory>
#include <string>
#include <vector>

#include "base/status.h"
#include "runtime/file_descriptor.h"

namespace rowan {

class PinnedJob {
 public:
  // Call it once in each thread that starts jobs, before it has open files. It gets its own working directory, and its
  // own descriptors, so that a job's processes do not inherit and then flush the files of other tasks.
  static Status PrepareThread();
  // `exec_command` is `rowan release exec` or its equivalent, and `asset_directory` is MOUNT_POINT/current/PATH.
  static Result<std::unique_ptr<PinnedJob>> Start(std::vector<std::string> exec_command,
                                                  const std::string& asset_directory);
  // Waits for the job's exit.
  ~PinnedJob();

  // Relative to the thread's working directory, which is the job's root.
  const std::string& asset_directory() const { return asset_directory_; }

 private:
  pid_t process_id_ = 0;
  FileDescriptor channel_;  // The shell's input and output.
  std::string asset_directory_;
};

}  // namespace rowan
