// Tracks whether the kernel's copy of an inode's mode and owner can be outdated, in which case the mount must repeat
// the kernel's permission checks (I19).
//
// The kernel sends no GETATTR before fchmod, fchown, futimens or a change of an ACL. It also discards the attributes of
// a LOOKUP or GETATTR reply that a write, a notification or another reply has overtaken. So its copy can be any of
// those that it has received.
#pragma once

#include "base/lru_cache.h"
#include "rpc/schema/mutation.h"

namespace rowan {

class KernelPermissions {
 public:
  struct Entry {
    Attributes attributes;  // The last that were recorded.
    // If false, the kernel has the mode and owner of `attributes`.
    bool has_changed = false;
    // A change has removed access, and no later reply was sent while the inode was closed. Otherwise the kernel grants
    // too much only in a race with a reply from before the change.
    bool has_pending_restriction = false;
  };

  KernelPermissions();

  // For the reply to a LOOKUP or GETATTR. `is_open` says whether this host has a handle of the file.
  void RecordReply(const Attributes& attributes, bool is_open);
  // For this host's own change. The kernel never discards the reply to a SETATTR or a creation.
  void RecordMutation(const Operation& operation, const MutationResult& result);
  // For current attributes that the kernel has not requested.
  void RecordUnsentAttributes(const Attributes& attributes);
  // Null if nothing is known. The pointer is valid until the next call that records attributes.
  const Entry* Find(InodeId inode) { return entries_.Find(inode); }

 private:
  LruCache<InodeId, Entry> entries_;
};

}  // namespace rowan
