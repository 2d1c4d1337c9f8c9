// The CallerInspector of a real mount.
#pragma once

#include "fuse/caller/caller_inspector.h"

namespace rowan {

class ProcInspector final : public CallerInspector {
 public:
  explicit ProcInspector(PosixRuntime& runtime) : runtime_(runtime) {}

  Task<RequestOrigin> FindRequestOrigin(pid_t thread_id) override;
  Task<CallKind> FindCallKind(pid_t thread_id, bool is_in_path_walk) override;
  std::optional<Credentials> FindCredentials(pid_t thread_id) override;
  bool AreIdsMapped(pid_t thread_id, uid_t user_id, gid_t group_id) override;

 private:
  PosixRuntime& runtime_;
};

}  // namespace rowan
