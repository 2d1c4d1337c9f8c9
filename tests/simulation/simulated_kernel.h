// The requests that Linux sends for calls on names in the root directory of a live mount, and what it keeps of the
// replies. It drives the production AttributeResolver, PermissionChecker and KernelPermissions.
//
// As in Linux, a thread may be preempted before each request and after each reply, permissions are checked against the
// kernel's own copy, and a reply is discarded if that copy has been touched since the request.
#pragma once

#include "fuse/live/attribute_resolver.h"
#include "simulation/simulated_client.h"

namespace rowan {

class SimulatedKernel final : private CallerInspector {
 public:
  struct Thread {
    pid_t id = 0;  // 0 outside the mount's PID namespace.
    bool is_inspectable = false;
    Credentials credentials;
    CallKind call = CallKind::kUnknown;
    RequestOrigin origin = RequestOrigin::kUnknown;
  };

  explicit SimulatedKernel(SimulatedClient& client);

  Thread& AddThread(Thread thread) { return threads_[thread.id] = thread; }
  // An empty `name` is the root directory.
  Task<Result<Attributes>> Stat(Thread& thread, std::string name);
  Task<Status> CheckReadAccess(Thread& thread, std::string name);
  Task<Result<Attributes>> Open(Thread& thread, std::string name);
  // As fanotify does, without a lookup or a check.
  Task<Result<Attributes>> OpenUnchecked(Thread& thread, InodeId inode);
  Task<Status> Rename(Thread& thread, std::string source, std::string target);
  Task<Status> AppendByte(InodeId inode);

  size_t discarded_reply_count() const { return discarded_reply_count_; }

 private:
  struct Inode {
    Attributes attributes;
    uint64_t version = 0;  // Of `attribute_version_`, when it was last touched.
  };

  Task<RequestOrigin> FindRequestOrigin(pid_t thread_id) override;
  Task<CallKind> FindCallKind(pid_t thread_id, bool is_in_path_walk) override;
  std::optional<Credentials> FindCredentials(pid_t thread_id) override;
  bool AreIdsMapped(pid_t, uid_t, gid_t) override { return true; }

  Caller MakeCaller(const Thread& thread);
  Task<> PreemptThread();
  Task<Result<Attributes>> SendRequest(Task<Result<Attributes>> handler, bool is_update = false);
  Task<Result<Attributes>> HandleGetAttributes(Thread& thread, InodeId inode, RequestOrigin origin);
  Task<Status> CheckPermission(Thread& thread, InodeId inode, uint32_t bits);
  Task<Result<InodeId>> LookUpName(Thread& thread, std::string name);
  // Starts `call`. It repeats the walk once after ESTALE.
  Task<Result<InodeId>> WalkPath(Thread& thread, CallKind call, std::string name);
  Task<Status> TryRename(Thread& thread, std::string source, std::string target);
  Task<std::optional<InodePermissions>> RefreshInode(InodeId inode);

  SimulatedClient& client_;
  std::map<pid_t, Thread> threads_;
  std::map<InodeId, Inode> inodes_;
  std::map<std::string, InodeId> entries_;
  uint64_t attribute_version_ = 0;
  size_t discarded_reply_count_ = 0;
  KernelPermissions kernel_permissions_;
  PermissionChecker permissions_;
  AttributeResolver resolver_;
};

}  // namespace rowan
