// The permission checks of a live mount, as Linux makes them on a local file system. The mount makes those that the
// kernel leaves to it: all those of a squashed root, those of a CREATE that finds its file, and whether a change keeps
// the setgid bit. It repeats the kernel's own wherever KernelPermissions says that they may have used an outdated mode
// or owner (I19).
//
// Mode, owner and ACL come from a lease that changes of a directory's entries or of a file's data do not revoke.
#pragma once

#include "fuse/caller/caller.h"
#include "fuse/live/kernel_permissions.h"

namespace rowan {

// By mode, ACL and capabilities. `bits` combines S_IROTH, S_IWOTH and S_IXOTH.
Task<Status> CheckPermissionBits(ViewReader& reader, Caller& caller, Attributes inode, uint32_t bits);

class PermissionChecker {
 public:
  PermissionChecker(VolumeClient& client, KernelPermissions& kernel_permissions,
                    std::function<bool(InodeId)> is_open_for_writing)
      : client_(client),
        kernel_permissions_(kernel_permissions),
        is_open_for_writing_(std::move(is_open_for_writing)) {}

  Task<Status> CheckAccess(Caller& caller, InodeId inode, uint32_t bits);
  Task<Status> CheckOpen(Caller& caller, Attributes file, int flags);
  // For a CREATE that has found `file` in `directory`. The kernel checks nothing after that request.
  Task<Status> CheckOpenInsteadOfCreation(Caller& caller, InodeId directory, Attributes file, int flags);
  Task<Status> CheckReadXattr(Caller& caller, InodeId inode, std::string name);
  // It also removes from `operation` the setuid and setgid bits that the caller may not set or keep, and sets its
  // `required_owner_id`. It does not check changes of data or size.
  Task<Status> CheckMutation(Caller& caller, Operation& operation);

 private:
  // Only the type, mode, owner and has_xattrs are fresh.
  Task<Result<Attributes>> GetPermissions(InodeId inode);
  // Whether the kernel's check of `caller` against `inode` needs no repetition.
  bool TrustsKernel(Caller& caller, InodeId inode);
  // The same for a check that the kernel makes without a request.
  bool TrustsKernelOwner(Caller& caller, InodeId inode);
  // As GetPermissions, for an inode that the kernel has looked up or checked in this call.
  Task<Result<Attributes>> GetCheckedPermissions(Caller& caller, InodeId inode);
  // As GetPermissions, for an inode that the kernel may have checked without a request.
  Task<Result<Attributes>> RefreshPermissions(GetAttributesQuery query);
  Status CheckOwner(Caller& caller, const Attributes& inode);
  // Checks that `name` may be added, replaced or removed.
  Task<Status> CheckEntryChange(Caller& caller, InodeId directory, std::string name);
  // Checks that the inode behind `name` may move to another directory.
  Task<Status> CheckNewParent(Caller& caller, InodeId directory, std::string name);
  Task<Status> CheckRename(Caller& caller, const RenameEntry& rename);
  Task<Status> CheckCreation(Caller& caller, CreateInode& creation);
  Task<Status> CheckLink(Caller& caller, const CreateLink& link);
  Task<Status> CheckAttributeChange(Caller& caller, SetAttributes& change);
  Task<Status> CheckXattrChange(Caller& caller, SetXattr& change);

  VolumeClient& client_;
  ViewReader& reader_ = client_.reader();
  KernelPermissions& kernel_permissions_;
  std::function<bool(InodeId)> is_open_for_writing_;
};

}  // namespace rowan
