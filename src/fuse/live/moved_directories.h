// Lets this host rename a directory that another host has moved to a different parent.
//
// The kernel keeps one entry for each directory, and moves it when a lookup finds the directory elsewhere. That needs
// the rename lock of the file system, which a rename between directories holds while it looks up its two names. Such a
// rename would fail with ESTALE at every attempt. So these lookups get NodeMap::GetAliasNode, which the kernel takes
// for a different directory. The next lookup of the name returns the usual node id, and so replaces that entry.
//
// The alias also serves any other call that the kernel repeats because an unrelated rename had that lock, and a
// directory that has moved below its former descendant, for which the kernel would give ELOOP.
//
// A move has failed if the thread looks the directory up again before it has used it. Without the thread's stack, that
// lookup could also be a revalidation, so it then gets the alias only while this host renames between directories.
#pragma once

#include <sys/types.h>

#include <array>
#include <string>

#include "base/lru_cache.h"
#include "fuse/caller/caller_inspector.h"
#include "fuse/device/replies.h"
#include "fuse/live/node_map.h"
#include "rpc/schema/mutation.h"

namespace rowan {

class MovedDirectories {
 public:
  MovedDirectories(Runtime& runtime, CallerInspector& inspector);

  // Call it for every LOOKUP in `parent` that has found `directory` as `name`. True if the reply must have the alias.
  Task<bool> NeedsAlias(pid_t thread_id, InodeId parent, bool is_parent_alias, std::string name, InodeId directory);
  // Call it for each GETATTR of the usual node of `directory`, and for each LOOKUP in that node.
  void RecordUse(pid_t thread_id, InodeId directory);
  // Call it when a RENAME arrives.
  void RecordRename(pid_t thread_id, InodeId source_directory, InodeId target_directory);
  // Call it before a LOOKUP is refused so that the kernel repeats its call.
  void RecordRepetition(pid_t thread_id) { repetition_times_.Insert(thread_id, runtime_.Now()); }
  // Call it for a request that follows the path walks of its call.
  void EndRepetition(pid_t thread_id);
  // Whether the thread's present call may have had such a refusal or a failed move, so that the kernel will not repeat
  // it again.
  bool MayBeRepeatedCall(pid_t thread_id) { return HasRecentRepetition(thread_id); }
  fuse_entry_param MakeAliasEntry(NodeMap nodes, InodeId parent, bool is_parent_alias, const Attributes& directory);
  // Call it before the reply, with which the kernel creates or moves the operation's entries.
  void RecordMutation(const Operation& operation, const MutationResult& result);

 private:
  // A thread's last lookup of a directory that the kernel may have under another parent, until the thread uses it.
  struct Lookup {
    InodeId parent;
    std::string name;
    InodeId old_parent;  // InodeId() if it is unknown.
    TimePoint time;
    bool may_be_first_lookup = false;
  };

  // A directory's latest alias.
  struct Alias {
    uint32_t generation;
    uint32_t sequence;
  };

  bool HasRecentRepetition(pid_t thread_id);
  std::optional<Lookup> FindLookup(pid_t thread_id, InodeId directory);
  const InodeId* FindParent(InodeId directory);
  bool IsKnownAncestor(InodeId directory, InodeId descendant);

  Runtime& runtime_;
  CallerInspector& inspector_;
  LruCache<std::pair<pid_t, InodeId>, Lookup> lookups_;
  LruCache<pid_t, TimePoint> repetition_times_;
  // By directory, the parent under which the kernel has it, or InodeId() amid a move. A match saves the inspection of
  // the caller.
  LruCache<InodeId, InodeId> parents_;
  // The same after a lookup of unknown origin, which may have failed to move the entry.
  LruCache<InodeId, InodeId> unconfirmed_parents_;
  // Of the directories whose last first lookup has got the alias.
  LruCache<InodeId, uint32_t> alias_generations_;
  LruCache<InodeId, Alias> aliases_;
  TimePoint last_rename_time_ = TimePoint::min();
  pid_t last_renaming_thread_id_ = 0;
  TimePoint other_rename_time_ = TimePoint::min();  // Of the last rename of any thread but that one.
  // Differs from the values of the mount's earlier processes.
  uint64_t rename_epoch_;
  // By inode id modulo the size, the renames and exchanges with which the kernel may have moved an alias.
  std::array<uint32_t, 1024> rename_counts_{};
};

}  // namespace rowan
