#include "fuse/caller/caller.h"

#include <fcntl.h>
#include <linux/capability.h>

#include <algorithm>

namespace rowan {

Caller::Caller(const fuse_ctx& context, CallerInspector& inspector, bool squashes_root)
    : inspector_(inspector),
      user_id_(context.uid),
      group_id_(context.gid),
      thread_id_(context.pid),
      is_squashed_(squashes_root && user_id_ == 0) {
  if (!is_squashed_) return;
  user_id_ = group_id_ = kNobodyId;
  credentials_ = CallerCredentials{kNobodyId};
}

const CallerCredentials* Caller::FindCredentials() {
  if (!std::exchange(is_inspected_, true)) credentials_ = inspector_.FindCredentials(thread_id_);
  // overlayfs, nfsd and io_uring can act with other credentials than the thread's.
  return credentials_ && credentials_->user_id == user_id_ ? &*credentials_ : nullptr;
}

bool Caller::IsInGroup(gid_t group_id) {
  return group_id == group_id_ || (HasKnownGroups() && std::ranges::count(FindCredentials()->group_ids, group_id) > 0);
}

std::vector<uint32_t> Caller::ListSupplementaryGroups() {
  const CallerCredentials* const credentials = FindCredentials();
  if (credentials == nullptr) return {};
  return {credentials->group_ids.begin(), credentials->group_ids.end()};
}

bool Caller::HasCapability(int capability, const Attributes& inode) {
  const CallerCredentials* const credentials = FindCredentials();
  if (credentials == nullptr) return user_id_ == 0;
  return (credentials->capabilities >> capability & 1) != 0 &&
         inspector_.AreIdsMapped(thread_id_, inode.user_id, inode.group_id);
}

bool Caller::MayActAsOwner(const Attributes& inode) {
  return inode.user_id == user_id_ || HasCapability(CAP_FOWNER, inode);
}

bool Caller::MayKeepSetgid(const Attributes& inode) {
  return IsInGroup(inode.group_id) || HasCapability(CAP_FSETID, inode);
}

uint32_t GetRemovedPrivilegeBits(Caller& caller, const Attributes& file) {
  const uint32_t bits = GetPrivilegeBits(file.mode);
  return (file.mode & ~bits & S_ISGID) != 0 && !caller.MayKeepSetgid(file) ? bits | S_ISGID : bits;
}

uint32_t GetRequiredBits(int open_flags) {
  constexpr int kExecuteFlag = 040;  // The kernel's __FMODE_EXEC.
  if ((open_flags & kExecuteFlag) != 0) return S_IXOTH;
  const int access_mode = open_flags & O_ACCMODE;
  return (access_mode != O_WRONLY ? S_IROTH : 0) |
         (access_mode != O_RDONLY || (open_flags & O_TRUNC) != 0 ? S_IWOTH : 0);
}

CreateInode MakeCreation(fuse_req_t request, fuse_ino_t directory, std::string name, mode_t mode) {
  const fuse_ctx& caller = *fuse_req_ctx(request);
  return {.directory = InodeId(directory),
          .name = std::move(name),
          .mode = mode,
          .umask = caller.umask,
          .user_id = caller.uid,
          .group_id = caller.gid};
}

}  // namespace rowan
