// TreeInodes of this host's file system. Every call is relative to an open directory and takes a single validated name,
// so nothing outside the root is ever read or changed. System calls run on worker threads, in batches.
#pragma once

#include <functional>
#include <string>

#include "runtime/batcher.h"
#include "runtime/file_descriptor.h"
#include "runtime/posix_runtime.h"
#include "transfer/tree_inode.h"

namespace rowan {

// As `mkdir -p`: the umask applies.
Status CreateDirectories(const std::string& path);

// It must outlive its inodes.
class LocalTree {
 public:
  // Resolves the symlinks in `path`, which need not exist. A tree that `is_writable` creates missing parents under the
  // umask, and gives this process access to each directory that it opens, until that directory's Finish.
  static Result<std::unique_ptr<LocalTree>> Open(PosixRuntime& runtime, const std::string& path, bool is_writable);
  LocalTree(PosixRuntime& runtime, bool is_writable);

  // The root is `root_name()` in `parent_directory()`.
  TreeInode& parent_directory() const { return *parent_directory_; }
  const std::string& root_name() const { return root_name_; }

  // Makes the changes to the root's file system durable.
  Task<Status> Sync();

 private:
  class Inode;
  using Job = std::function<Status()>;

  struct WrittenFile {
    uint64_t file_system_id = 0;
    int descriptor = -1;
  };

  Task<Result<std::vector<Status>>> FlushFiles(std::vector<WrittenFile> files);
  Task<Status> RunJob(Job job, size_t byte_count = 0);
  Task<Result<std::vector<Status>>> RunBatch(std::vector<Job> jobs);

  PosixRuntime& runtime_;
  bool is_writable_;
  Batcher<Job, Status> batcher_;
  Batcher<WrittenFile, Status> flushes_;
  std::shared_ptr<FileDescriptor> parent_descriptor_;
  TreeInode::Pointer parent_directory_;
  std::string root_name_;
};

}  // namespace rowan
