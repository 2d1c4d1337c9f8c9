// The facts about a request's caller that the request itself lacks. Each may be unknown, so every user has a safe
// behavior without it. ProcInspector reads them from /proc, and the simulator has its own.
#pragma once

#include "fuse/caller/system_call.h"

namespace rowan {

// Why the kernel has sent a LOOKUP, or the GETATTR of a directory.
enum class RequestOrigin : uint8_t {
  kUnknown,
  kPermissionCheck,
  kRevalidation,  // Of a name that the kernel has cached.
};

struct Credentials {
  uid_t user_id = 0;  // For file systems.
  std::vector<uint64_t> group_ids;
  uint64_t capabilities = 0;
};

class CallerInspector {
 public:
  virtual ~CallerInspector() = default;

  virtual Task<RequestOrigin> FindRequestOrigin(pid_t thread_id) = 0;
  // With `is_in_path_walk`, it does not wait for an execve that blocks the inspection.
  virtual Task<CallKind> FindCallKind(pid_t thread_id, bool is_in_path_walk) = 0;
  virtual std::optional<Credentials> FindCredentials(pid_t thread_id) = 0;
  // Whether the thread's user namespace has both ids.
  virtual bool AreIdsMapped(pid_t thread_id, uid_t user_id, gid_t group_id) = 0;
};

}  // namespace rowan
