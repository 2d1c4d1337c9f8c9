// The mount namespace of `transaction run`, in which a transaction's view covers its directory.
//
// The kernel removes that cover when the directory's path changes in the live volume. The job would then reach the live
// volume by the same path, so its processes are tagged, and the mount refuses their changes once IsOutsideView holds.
#pragma once

#include <sys/types.h>

#include <string>
#include <string_view>

#include "base/status.h"

namespace rowan {

// The tag of the processes of a job. `assigned_tag` is the mount's choice, or 0 if a program of 0.5 has begun the job.
uint32_t GetViewJobTag(uint32_t assigned_tag, std::string_view view_name);

// Moves the calling process, which has one thread, to a namespace in which `directory` shows `view_path`, also if its
// working directory is at or below it. Without CAP_SYS_ADMIN it enters a user namespace too. Both paths are absolute,
// and have no symlink. It fails if `directory` no longer leads to the open directory `descriptor`.
Status EnterViewNamespace(const std::string& view_path, const std::string& directory, int descriptor, uint32_t job_tag);

// Whether the thread descends from a process that has entered the view `view_name` at `directory` with `job_tag`, and
// that path no longer leads to the view.
bool IsOutsideView(pid_t thread_id, uint32_t job_tag, std::string_view view_name, std::string_view directory);

}  // namespace rowan
