// The permission checks that the kernel leaves to a live mount, as Linux makes them on a local file system: all those
// of a squashed root, those of a CREATE that finds its file, and whether a change keeps the setgid bit.
//
// Mode, owner and ACL come from a lease that changes of a directory's entries or of a file's data do not revoke.
#pragma once

#include "client/view_reader.h"
#include "fuse/caller.h"
#include "fuse/recent_lookups.h"

namespace rowan {

class PermissionChecker {
 public:
  PermissionChecker(ViewReader& reader, RecentLookups& recent_lookups)
      : reader_(reader), recent_lookups_(recent_lookups) {}

  // `bits` combines S_IROTH, S_IWOTH and S_IXOTH.
  Task<Status> CheckAccess(Caller& caller, InodeId inode, uint32_t bits);
  // Whether `caller` may add and remove entries of `directory`, apart from the sticky bit. False if that is unknown.
  Task<bool> MayChangeEntries(Caller& caller, Attributes directory);
  Task<Status> CheckOpen(Caller& caller, Attributes file, int flags);
  // For a CREATE that has found `file` in `directory`. The kernel checks nothing after that request.
  Task<Status> CheckOpenInsteadOfCreation(Caller& caller, InodeId directory, Attributes file, int flags);
  Task<Status> CheckReadXattr(Caller& caller, InodeId inode, std::string name);
  // It also removes from `operation` the setuid and setgid bits that the caller may not set or keep. It does not
  // check changes of data or size.
  Task<Status> CheckMutation(Caller& caller, Operation& operation);

 private:
  // Only the type, mode, owner and has_xattrs are fresh.
  Task<Result<Attributes>> GetPermissions(InodeId inode);
  // By mode and ACL alone.
  Task<Result<bool>> IsGranted(Caller& caller, Attributes inode, uint32_t bits);
  Task<Status> CheckBits(Caller& caller, Attributes inode, uint32_t bits);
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

  ViewReader& reader_;
  RecentLookups& recent_lookups_;
};

}  // namespace rowan
