// Keeps the kernel's copy of each inode's mode and owner current, because the kernel checks permissions against it
// (I19). journal/inferences.md has the evidence from the kernel's source.
//
// The kernel discards the attributes of a LOOKUP or GETATTR reply that a write, a notification or another reply has
// overtaken, and no notification sets a mode or an owner. So before a reply with changed permissions, the mount runs an
// *update*: it delays the inode's other requests, and calls `stat` on the inode until the kernel has taken a reply.
//
// The kernel sends no request before it checks the owner for fchmod, fchown, futimens or a change of an ACL. So
// InodeWatcher updates open inodes, and the mount repeats the checks of every inode whose permissions have changed.
#pragma once

#include <map>
#include <set>

#include "base/lru_cache.h"
#include "client/volume_client.h"
#include "fuse/live/node_map.h"
#include "fuse/page_cache/pending_replies.h"

namespace rowan {

class KernelPermissions {
 public:
  struct Entry {
    Attributes attributes;  // The last that were recorded.
    // If false, the kernel has never had another mode or owner than those of `attributes`.
    bool has_changed = false;
    // The permissions have changed since the last update began.
    bool needs_update = false;
    // No update could reach the open inode after the last change: see WritePauses.
    bool is_unreachable = false;
    // A change has removed access, and the kernel is not known to have it.
    bool has_pending_restriction = false;
    // The owner before another host's last chown, until the inode is closed. The kernel may have checked a call of that
    // user just before an update.
    std::optional<uint32_t> former_owner_id;
    // The replies to this host's removals of a name of a file that has another, until an update has begun after them.
    // The kernel decrements its own link count, which may be outdated or include the removal already.
    std::optional<PendingReplies> removals;
  };

  KernelPermissions(Kernel& kernel, NodeMap nodes, VolumeClient& client);

  // Call it before the reply to a LOOKUP or GETATTR. `is_open` says whether this host has a handle of the file.
  Task<> PrepareReply(Attributes attributes, bool is_open);
  // Call it first in every other request whose reply makes the kernel discard the attributes of `inode`, unless
  // that request holds a page lock: the update's probe may wait for it.
  Task<> WaitForUpdate(InodeId inode);
  // The attributes for a GETATTR of Kernel::RefreshInode.
  Task<Result<Attributes>> AnswerUpdate(InodeId inode);

  // As PrepareReply, for a reply by which the kernel checks nothing.
  void RecordReply(const Attributes& attributes, bool is_open);
  // Call it before the reply to this host's own change. The kernel never discards the reply to a SETATTR or a creation.
  void RecordMutation(const Operation& operation, const MutationResult& result);
  // For current attributes that the kernel has not requested.
  void RecordUnsentAttributes(const Attributes& attributes);
  // For a reply that may have given the kernel outdated permissions. The next PrepareReply runs an update.
  void InvalidatePermissions(InodeId inode);
  // For the reply to a check that nothing can overtake.
  void RecordUndisturbedCheck(InodeId inode);
  // Null if nothing is known. The pointer is valid until the next call that records attributes.
  const Entry* Find(InodeId inode) { return entries_.Find(inode); }

  // For Entry::former_owner_id.
  void AddHandle(InodeId inode, uint64_t handle) { handles_[inode].insert(handle); }
  void RemoveHandle(InodeId inode, uint64_t handle);

 private:
  struct Update {
    Future<bool> finished;
    std::optional<Attributes> last_answer;
    bool is_invalidated = false;  // During the current attempt, whose result is then outdated.
  };

  Task<> RunUpdate(InodeId inode);

  Kernel& kernel_;
  Runtime& runtime_ = kernel_.runtime();
  const NodeMap nodes_;
  VolumeClient& client_;
  LruCache<InodeId, Entry> entries_;
  std::map<InodeId, Update> updates_;
  Semaphore update_slots_;
  std::map<InodeId, std::set<uint64_t>> handles_;
  TaskGroup update_tasks_;
};

}  // namespace rowan
