// Counts the requests that a mount sends to its servers by job, for `rowan top` (journal/top-details.md). A process
// belongs to the job that its environment names.
#pragma once

#include <sys/types.h>

#include "rpc/schema/load.h"
#include "runtime/task.h"

namespace rowan {

class PosixRuntime;
class ServerPool;

inline constexpr const char* kJobVariableName = "ROWAN_JOB";

// Reports the counts until the task is destroyed. The functions below have an effect only meanwhile, on its thread.
Task<> RunJobMeter(PosixRuntime& runtime, ServerPool& pool);

// The tasks whose current_task_context is `context` work for `thread_id`.
void RecordJobCaller(uint64_t context, pid_t thread_id);
// For a request of the running task that a server has answered.
void RecordJobLoad(LoadKind kind, uint64_t byte_count = 0);

}  // namespace rowan
