// Chooses the answer to each LOOKUP, GETATTR and OPEN of a live mount. It is the only code that reuses an answer.
//
// I19: a request is answered from a lease, or from a validation that began after its system call did. ViewReader gives
// that for every query. Requests do not name their call, so saving a query needs a proof:
//
//   GETATTR of a directory   A permission check uses only the mode and the owner, whose lease outlasts new entries.
//   LOOKUP                   After a revalidation that finds another inode or none, the kernel at once looks again.
//   OPEN                     The call `open` always sends a GETATTR of the file first.
//
// KernelPermissions and PermissionChecker keep the part of I19 that concerns permissions.
#pragma once

#include "base/lru_cache.h"
#include "fuse/live/inode_watcher.h"
#include "fuse/live/permissions.h"

namespace rowan {

class AttributeResolver {
 public:
  // With `uses_kernel_cache`, another thread's lookup may cache a name, so no second LOOKUP is certain.
  AttributeResolver(Runtime& runtime, ViewReader& reader, CallerInspector& inspector, PermissionChecker& permissions,
                    InodeWatcher& watcher, bool uses_kernel_cache);

  // kStale makes the kernel repeat the call: see IsRenameRace.
  Task<Result<Attributes>> AnswerLookup(Caller& caller, LookupQuery lookup);
  // Returns true if the GETATTR is certain to be a permission check of a directory without leased attributes.
  Task<bool> IsDirectoryCheck(pid_t thread_id, InodeId inode);
  // Whether the thread's last LOOKUP has found the regular file `inode`, and no GETATTR has followed.
  bool HasLookedUpFile(pid_t thread_id, InodeId inode);
  // With `is_directory_check`, only the type, mode and owner are fresh.
  Task<Result<Attributes>> AnswerGetAttributes(pid_t thread_id, InodeId inode, bool is_directory_check);
  // It also checks the caller's permissions. `is_open` says whether this host has the file open already.
  Task<Result<Attributes>> AnswerOpen(Caller& caller, InodeId inode, int flags, bool is_open);

  // Call it before a request of a call that the kernel will not repeat again.
  void RecordRepeatedCall(pid_t thread_id) { GetThread(thread_id).is_repeated_call = true; }
  // For a request that cannot come between two that belong together.
  void ForgetThread(pid_t thread_id) { threads_.Erase(thread_id); }
  // Call it before the reply, with which the kernel caches the operation's new names.
  void RecordMutation(const Operation& operation, const MutationResult& result);

 private:
  using Name = std::pair<InodeId, std::string>;
  struct Lookup {
    Name name;
    Result<Attributes> answer = MakeError(ErrorCode::kNotFound);
  };
  // A thread's requests from its last GETATTR on. They may be of earlier calls.
  struct Thread {
    std::optional<Attributes> checked_file;
    bool has_found_checked_file = false;  // By a LOOKUP, which only GETATTRs of that file have followed.
    Lookup previous_lookup;
    Lookup last_lookup;
    TimePoint repetition_deadline = TimePoint::min();  // Until then, the kernel is certain to repeat `last_lookup`.
    int refusal_count = 0;                             // Of `last_lookup`.
    bool is_last_refused = false;
    bool is_repeated_call = false;
  };

  // The reference is valid until the next suspension.
  Thread& GetThread(pid_t thread_id);
  // Sets `will_repeat` if the kernel is certain to send `lookup` again in this call.
  Task<Result<Attributes>> RunLookup(pid_t thread_id, LookupQuery lookup, bool& will_repeat);
  // For the GETATTR of a file that the thread has just looked up. If it is opening the file, one validation brings the
  // attributes and the watch.
  Task<Result<Attributes>> FetchFileAttributes(pid_t thread_id, InodeId inode);
  bool HasFoundCheckedFile(pid_t thread_id, InodeId inode);
  Task<bool> IsRenameRace(pid_t thread_id);
  void RecordInode(const Name& name, InodeId inode);

  Runtime& runtime_;
  ViewReader& reader_;
  CallerInspector& inspector_;
  PermissionChecker& permissions_;
  InodeWatcher& watcher_;
  const bool uses_kernel_cache_;
  LruCache<pid_t, Thread> threads_;
  // For a recently used name, no lower than any inode that the kernel may have under it. Inode ids only grow.
  LruCache<Name, InodeId> max_inodes_;
  // By directory. A GETATTR does not name the type of its inode, so only these are inspected.
  LruCache<InodeId, size_t> check_counts_;
  TaskGroup lease_requests_;
};

}  // namespace rowan
