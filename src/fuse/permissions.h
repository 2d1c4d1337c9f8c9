// The permission checks of a live mount, as Linux makes them on a local file system. They replace the kernel's
// default_permissions, which would send one or two more requests for each path component (journal/permissions.md).
//
// Mode, owner and ACL come from a lease that changes of a directory's entries or of a file's data do not revoke.
#pragma once

#include "base/lru_cache.h"
#include "client/view_reader.h"
#include "fuse/caller.h"
#include "fuse/recent_lookups.h"
#include "runtime/posix_runtime.h"

namespace rowan {

class PermissionChecker {
 public:
  // With `kernel_checks_permissions`, only a squashed root is checked here, because the kernel lets root do anything.
  PermissionChecker(PosixRuntime& runtime, ViewReader& reader, RecentLookups& recent_lookups,
                    bool kernel_checks_permissions);

  // `bits` combines S_IROTH, S_IWOTH and S_IXOTH.
  Task<Status> CheckAccess(Caller& caller, InodeId inode, uint32_t bits);
  // Whether `caller` may add and remove entries of `directory`, apart from the sticky bit. False if that is unknown.
  Task<bool> MayChangeEntries(Caller& caller, Attributes directory);
  // Call it after a lookup has found `child`, and the search permission of `directory` has been checked.
  Task<Status> CheckFoundEntry(Caller& caller, InodeId directory, Attributes child);
  Task<Status> CheckOpen(Caller& caller, Attributes file, int flags);
  // For a CREATE that has found `file` in `directory`. The kernel checks nothing after that request.
  Task<Status> CheckOpenInsteadOfCreation(Caller& caller, InodeId directory, Attributes file, int flags);
  Task<Status> CheckReadSymlink(Caller& caller, InodeId symlink);
  Task<Status> CheckReadXattr(Caller& caller, InodeId inode, std::string name);
  // It also removes from `operation` the setuid and setgid bits that the caller may not set or keep. It does not
  // check changes of data or size.
  Task<Status> CheckMutation(Caller& caller, Operation& operation);

 private:
  bool IsChecked(const Caller& caller) const { return !kernel_checks_permissions_ || caller.is_squashed(); }
  // Only the type, mode, owner and has_xattrs are fresh.
  Task<Result<Attributes>> GetPermissions(InodeId inode);
  // By mode and ACL alone.
  Task<Result<bool>> IsGranted(Caller& caller, Attributes inode, uint32_t bits);
  Task<Status> CheckBits(Caller& caller, Attributes inode, uint32_t bits);
  Task<Status> CheckSpecialFile(Caller& caller, Attributes file, bool is_protected);
  Task<Result<Attributes>> FindChild(const Caller& caller, InodeId directory, std::string name);
  // Checks that `name` may be added, replaced or removed.
  Task<Status> CheckEntryChange(Caller& caller, InodeId directory, std::string name);
  // Checks that the inode behind `name` may move to another directory.
  Task<Status> CheckNewParent(Caller& caller, InodeId directory, std::string name);
  Task<Status> CheckRename(Caller& caller, const RenameEntry& rename);
  Task<Status> CheckCreation(Caller& caller, CreateInode& creation);
  Task<Status> CheckLink(Caller& caller, const CreateLink& link);
  Task<Status> CheckAttributeChange(Caller& caller, SetAttributes& change);
  Task<Status> CheckXattrChange(Caller& caller, SetXattr& change);

  PosixRuntime& runtime_;
  ViewReader& reader_;
  RecentLookups& recent_lookups_;
  bool kernel_checks_permissions_;
  // For each thread whose last lookup has found an inode that an fs.protected_* setting guards, that inode.
  LruCache<pid_t, InodeId> protected_inodes_;
};

}  // namespace rowan
