// Keeps the kernel's size and pages of open live files consistent. Mappings use them, and so do sendfile and splice on
// some kernels; copy_file_range and asynchronous reads use the size.
//
// The kernel pads a page with zeros after the end of the data that it read, and serves any part of a cached page below
// its file size. So that size may pass the end of a page's data only after the page is gone. The kernel itself takes
// the two steps in the wrong order when a reply shows a larger size. This class takes them first, in the right order,
// which also makes the kernel ignore that reply's attributes (journal/page-cache.md).
//
// A reply with a smaller size makes the kernel zero the rest of the last page, which a pipe or a socket may still
// reference. So such a page is dropped first, too.
#pragma once

#include <map>
#include <memory>
#include <set>

#include "base/buffer.h"
#include "base/lru_cache.h"
#include "fuse/live/node_map.h"
#include "fuse/page_cache/pending_replies.h"
#include "runtime/synchronization.h"

namespace rowan {

class PageCache {
 public:
  using AttributeFetcher = std::function<Task<Result<Attributes>>(InodeId)>;

  PageCache(Kernel& kernel, NodeMap nodes, AttributeFetcher fetch_attributes);
  ~PageCache();

  // Call it before any reply that has `attributes`. With `is_for_seek`, the caller gets the kernel's size instead of
  // the reply's.
  Task<> PrepareReply(Attributes attributes, bool is_for_seek = false);
  // The same for SETATTR and LINK, whose size no notification makes the kernel ignore.
  Task<> PrepareBindingReply(Attributes& attributes);
  // The same for a GETATTR of Kernel::RefreshInode. While a short read waits for a lower size, it sets that size.
  Task<> PrepareRefreshReply(Attributes& attributes);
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
  // Call it before a truncation through a handle. kInterrupted if it may be the kernel's own, which follows a failed
  // asynchronous write, and would remove other hosts' appends. A hidden ftruncate succeeds when it is repeated.
  Task<Status> CheckTruncation(InodeId inode, uint64_t size, pid_t thread_id);
  // Call it before a truncation to `size`. Short reads then wait for the reply.
  Task<> PrepareTruncation(InodeId inode, uint64_t size);
  // For O_TRUNC and the reply to SETATTR, whose size the kernel takes unconditionally.
  void RecordExactSize(const Attributes& attributes);
  // Call it before a write. Other hosts' writes then drop no pages without a request, while the file is writable.
  void RecordLocalWrite(InodeId inode);
  // From now until its close, the kernel's size of the file follows other hosts' appends.
  void RecordCopySource(InodeId inode);

  // The newest attributes that the kernel has been told of an open file. Empty after RestoreHandle.
  std::optional<Attributes> FindLastAttributes(InodeId inode) const;
  // Whether the kernel's size may have been `size` since the last write, and has been raised for a larger file.
  bool IsOutgrownSize(InodeId inode, uint64_t size) const;
  // False only if the kernel's size of an open file is certain to differ from `size`.
  bool MayBeKernelSize(InodeId inode, uint64_t size) const;

 private:
  struct File;
  // The kernel ignores a reply that another has overtaken, so after a change it may have an earlier size.
  struct KernelSize {
    bool MayBeLarger() const { return max_bytes > bytes; }
    // For a size that the kernel may or may not take.
    void RecordOffer(uint64_t size) {
      *this = {.bytes = size, .max_bytes = std::max(max_bytes, size), .may_be_smaller = may_be_smaller || bytes < size};
    }

    uint64_t bytes = 0;
    uint64_t max_bytes = bytes;
    bool may_be_smaller = false;
    // The thread whose write raises the size to `bytes`. It waits for such a write even if that is asynchronous.
    pid_t extending_thread_id = 0;
  };
  // What the kernel keeps of a file, whether it is open or not.
  struct KernelInode {
    // For the reply to the current request.
    void WatchReplyWithSize(uint64_t reply_size);

    PendingReplies replies;
    KernelSize size;
    // No cached page has data from here on.
    uint64_t data_end_offset = 0;
    bool has_had_other_size = false;
  };
  enum class Purpose : uint8_t { kReply, kSeekReply, kSizeRefresh, kPageRefresh };

  std::shared_ptr<File> FindFile(InodeId inode) const;
  std::shared_ptr<File> FindOrAddFile(const Attributes& attributes);
  void AddHandle(File& file, uint64_t handle, int flags);
  Task<> ForgetFile(std::shared_ptr<File> file);
  KernelInode& FindOrAddClosedFile(const Attributes& attributes);
  Task<> PrepareReplyOfClosedFile(Attributes attributes);
  // For kPageRefresh, pages go whenever the content has changed, and otherwise only if the size has.
  Task<> Synchronize(std::shared_ptr<File> file, Attributes attributes, Purpose purpose, bool is_binding = false);
  Task<Semaphore::Permit> LockFile(File& file);
  // These three require LockFile.
  Task<bool> RecordSmallerSize(File& file, uint64_t size);
  Task<> RaiseSize(File& file, uint64_t size);
  // Returns the size to which the kernel's may be raised. Unless `next_size` `is_binding`, that is the file's current
  // size if a truncation interferes.
  Task<uint64_t> DropPages(File& file, ByteRange range, uint64_t next_size = 0, bool is_binding = true);
  Task<bool> MayAcceptShortRead(File& file, CallPart read, uint64_t end_offset, uint64_t next_size);
  // Returns false if the kernel's size is known to exceed `size` still.
  Task<bool> LowerKernelSize(File& file, pid_t thread_id, uint64_t size);
  Task<> RunProbe(uint64_t node, std::string link, Future<bool> finished);
  void StartPolling();
  Task<> PollFiles();

  Kernel& kernel_;
  const NodeMap nodes_;
  AttributeFetcher fetch_attributes_;
  std::map<InodeId, std::shared_ptr<File>> open_files_;
  LruCache<InodeId, KernelInode> closed_files_;
  TaskGroup notification_waits_;
  TaskGroup polling_;
};

}  // namespace rowan
