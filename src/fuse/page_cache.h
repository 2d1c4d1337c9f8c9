// Keeps the kernel's size and pages of open live files consistent. Mappings use them, and so do sendfile and splice on
// some kernels; copy_file_range and asynchronous reads use the size.
//
// The kernel pads a page with zeros after the end of the data that it read, and serves any part of a cached page below
// its file size. So that size may pass the end of a page's data only after the page is gone. The kernel itself takes
// the two steps in the wrong order when a reply shows a larger size. This class takes them first, in the right order,
// which also makes the kernel ignore that reply's attributes (journal/page-cache.md).
#pragma once

#include <map>
#include <memory>

#include "base/buffer.h"
#include "base/lru_cache.h"
#include "fuse/call_layout.h"
#include "fuse/fuse_session.h"
#include "fuse/node_map.h"

namespace rowan {

class PageCache {
 public:
  using AttributeFetcher = std::function<Task<Result<Attributes>>(InodeId)>;

  PageCache(FuseSession& session, NodeMap nodes, AttributeFetcher fetch_attributes);
  ~PageCache();

  // Call it before any reply that has `attributes`. With `is_for_seek`, the caller gets the kernel's size instead of
  // the reply's.
  Task<> PrepareReply(Attributes attributes, bool is_for_seek = false);
  // Raises the kernel's size if the file has grown.
  Task<Status> RefreshSize(InodeId inode);
  // The same for a LOOKUP whose size may be stale. The kernel asks again for a `stat` or an open.
  // Returns the attributes for the reply.
  Task<Attributes> PreparePartialReply(Attributes attributes);
  // Call it before the reply that opens `handle` with `flags`. Returns whether the kernel may keep its pages.
  Task<bool> PrepareOpen(Attributes attributes, uint64_t handle, int flags, pid_t thread_id);
  // For a handle that a previous process of this mount has opened.
  void RestoreHandle(InodeId inode, uint64_t handle, bool is_writable);
  void RemoveHandle(InodeId inode, uint64_t handle);

  // Runs `read` for the pages of `part`. kInterrupted makes the kernel repeat it.
  Task<Result<BufferList>> ReadPages(CallPart part, Task<Result<BufferList>> read);
  // Call it before the reply to a direct read whose data ends at `end_offset`.
  Task<> PrepareReadReply(InodeId inode, uint64_t end_offset);
  // Runs `change`, after whose success the kernel extends its size to the end of `part`.
  Task<Status> RunWrite(CallPart part, Task<Status> change);
  // The part of RunWrite that follows the change, for a range that the kernel drops from its cache itself.
  Task<> PrepareExtension(InodeId inode, uint64_t end_offset, pid_t thread_id = 0);
  // For a request that shows that the thread's last write has returned. The kernel then needs no notification of its
  // size.
  void RecordWriterReturn(InodeId inode, pid_t thread_id);
  // Call it before a truncation to `size`.
  Task<> PrepareTruncation(InodeId inode, uint64_t size);
  // For O_TRUNC and the reply to SETATTR, whose size the kernel takes unconditionally.
  void RecordExactSize(const Attributes& attributes);

  // The newest attributes that the kernel has been told of an open file. Empty after RestoreHandle.
  std::optional<Attributes> FindLastAttributes(InodeId inode) const;
  // False only if the kernel's size of an open file is certain to differ from `size`.
  bool MayBeKernelSize(InodeId inode, uint64_t size) const;

 private:
  struct File;
  // The kernel ignores a reply that another has overtaken, so after a change it may have an earlier size.
  struct KernelSize {
    uint64_t bytes = 0;
    bool may_be_smaller = false;
    bool may_be_larger = false;
    TimePoint reply_time = TimePoint::min();
    // The thread whose write raises the size to `bytes`. It waits for such a write even if that is asynchronous.
    pid_t extending_thread_id = 0;
  };

  std::shared_ptr<File> FindFile(InodeId inode) const;
  std::shared_ptr<File> AddHandle(InodeId inode, uint64_t handle, int flags);
  Task<> ForgetFile(std::shared_ptr<File> file);
  void RecordSizeOfClosedFile(const Attributes& attributes);
  // With `drops_older_pages`, pages go whenever the content has changed, and otherwise only if the size has.
  Task<> Synchronize(std::shared_ptr<File> file, Attributes attributes, bool drops_older_pages);
  Task<Semaphore::Permit> LockFile(File& file);
  // These three require LockFile.
  Task<> RecordSmallerSize(File& file, uint64_t size);
  Task<> RaiseSize(File& file, uint64_t size);
  Task<> DropPages(File& file, ByteRange range, uint64_t next_size = 0);
  Task<bool> MayAcceptShortRead(File& file, CallPart read, uint64_t end_offset);
  void StartPolling();
  Task<> PollFiles();

  FuseSession& session_;
  const NodeMap nodes_;
  AttributeFetcher fetch_attributes_;
  std::map<InodeId, std::shared_ptr<File>> open_files_;
  LruCache<InodeId, KernelSize> closed_file_sizes_;
  TaskGroup notification_waits_;
  TaskGroup polling_;
};

}  // namespace rowan
