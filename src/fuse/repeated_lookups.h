// Spares the second validation of a name that another host has replaced or removed.
//
// The kernel revalidates a cached name with a lookup. If that finds no inode or another one, it drops the name and at
// once looks it up again. Both lookups belong to one call, so the first one's answer is fresh for the second (I19).
#pragma once

#include <sys/types.h>

#include "base/lru_cache.h"
#include "client/view_reader.h"
#include "runtime/posix_runtime.h"

namespace rowan {

class RepeatedLookups {
 public:
  // With `uses_kernel_cache`, the second lookup is not certain, because another thread's may cache a directory under
  // the name in between. No answer is kept then.
  RepeatedLookups(PosixRuntime& runtime, ViewReader& reader, bool uses_kernel_cache);

  // Call it first for every LOOKUP. It returns an answer only for one that repeats the thread's previous one.
  std::optional<Result<Attributes>> TakeAnswer(pid_t thread_id, const LookupQuery& lookup);
  // Asks the reader, and keeps the answer if the kernel is certain to repeat `lookup`.
  Task<Result<Attributes>> RunLookup(pid_t thread_id, LookupQuery lookup);
  // Call it before the reply, with which the kernel caches the operation's new names.
  void RecordMutation(const Operation& operation, const MutationResult& result);

 private:
  using Name = std::pair<InodeId, std::string>;
  struct KeptAnswer {
    Name name;
    Result<Attributes> answer;
    TimePoint expiry_time;
  };

  void RecordInode(const Name& name, InodeId inode);

  PosixRuntime& runtime_;
  ViewReader& reader_;
  const bool uses_kernel_cache_;
  // For a recently used name, no lower than any inode that the kernel may have under it. Inode ids only grow.
  LruCache<Name, InodeId> max_inodes_;
  LruCache<pid_t, KeptAnswer> answers_;
};

}  // namespace rowan
