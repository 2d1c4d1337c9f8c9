// Runs a command and its descendants under two processes, so that none of them outlives a killed supervisor.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "base/status.h"

namespace rowan {

struct JobOptions {
  std::vector<std::string> command;
  // These run in the inner process, which is the command's parent: before and after its start, and after the job.
  std::function<Status()> prepare;
  std::function<void()> on_started;
  std::function<void()> on_finished;
  // The job's result is valid only if no process was cut short. So a failed command ends its descendants, and a
  // termination signal for descendants that have outlived the command makes the job fail.
  bool needs_all_descendants = false;
  // Runs before `prepare`, in the inner process's parent. Every descendant of that process belongs to the job.
  std::function<Status()> prepare_outer;
};

// Blocks until the command and all its descendants have exited, and passes signals on to them. Returns the command's
// exit code, or 128 plus the signal that ended it. If the command cannot start, it prints the cause and returns 1. If
// the calling or the inner process is killed, the other kills all descendants. Call it from a process with one thread,
// whose signals then stay blocked.
Result<int> RunJob(const JobOptions& job);

}  // namespace rowan
