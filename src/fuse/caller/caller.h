// The credentials of the thread that sent a FUSE request. The request has its user and group. Supplementary groups and
// capabilities come from `inspector` when they are first needed. A caller that it does not show has no supplementary
// groups, and has all capabilities if it is root and otherwise none.
#pragma once

#include <fuse_lowlevel.h>

#include <optional>
#include <string>
#include <vector>

#include "fuse/caller/caller_inspector.h"
#include "rpc/schema/mutation.h"

namespace rowan {

class Caller {
 public:
  // With `squashes_root`, root is nobody, without further groups or capabilities.
  Caller(const fuse_ctx& context, CallerInspector& inspector, bool squashes_root);

  CallerInspector& inspector() const { return inspector_; }
  uid_t user_id() const { return user_id_; }
  gid_t group_id() const { return group_id_; }
  // 0 for a thread outside this process's PID namespace.
  pid_t thread_id() const { return thread_id_; }
  bool is_squashed() const { return is_squashed_; }

  bool IsInGroup(gid_t group_id);
  std::vector<uint32_t> ListSupplementaryGroups();
  // False if IsInGroup may miss a group, which matters where a group has fewer permissions than others.
  bool HasKnownGroups() { return FindCredentials() != nullptr; }
  // `capability` is a CAP_* number. In a user namespace, it counts only for inodes whose owner and group are mapped.
  bool HasCapability(int capability, const Attributes& inode);
  bool MayActAsOwner(const Attributes& inode);
  // Whether a file of `inode.group_id` may keep its setgid bit when this caller changes it.
  bool MayKeepSetgid(const Attributes& inode);

 private:
  // Null if they are unknown.
  const CallerCredentials* FindCredentials();

  CallerInspector& inspector_;
  uid_t user_id_;
  gid_t group_id_;
  pid_t thread_id_;
  bool is_squashed_;
  bool is_inspected_ = is_squashed_;
  std::optional<CallerCredentials> credentials_;
};

// The setuid and setgid bits that `file` loses when `caller` changes its owner, or its data without CAP_FSETID.
uint32_t GetRemovedPrivilegeBits(Caller& caller, const Attributes& file);
// The permissions that an open needs, as a combination of S_IROTH, S_IWOTH and S_IXOTH.
uint32_t GetRequiredBits(int open_flags);
// The creation of `name`, with the caller's ids and umask.
CreateInode MakeCreation(fuse_req_t request, fuse_ino_t directory, std::string name, mode_t mode);

}  // namespace rowan
