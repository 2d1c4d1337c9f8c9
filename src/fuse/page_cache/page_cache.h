// Keeps the kernel's size and pages consistent for live files with direct handles. Private and read-only mappings use
// them, and so do sendfile and splice on some kernels; copy_file_range and asynchronous reads use the size. No such
// page is ever dirty, so any may be dropped.
//
// The kernel pads a page with zeros after the end of the data that it read, and serves any part of a cached page below
// its file size. So that size may pass the end of a page's data only after the page is gone. The kernel itself takes
// the two steps in the wrong order when a reply shows a larger size. This class takes them first, in the right order,
// which also makes the kernel ignore that reply's attributes (journal/page-cache.md).
//
// A reply with a smaller size makes the kernel zero the rest of the last page, which a pipe or a socket may still
// reference. So such a page is dropped first, too.
#pragma once

#include <absl/cleanup/cleanup.h>

#include <functional>
#include <map>
#include <memory>
#include <set>

#include "base/buffer.h"
#include "base/lru_cache.h"
#include "client/state/retained_memory.h"
#include "fuse/live/node_map.h"
#include "fuse/page_cache/pending_replies.h"
#include "runtime/synchronization.h"

namespace rowan {

class PageCache {
 public:
  using AttributeFetcher = std::function<Task<Result<Attributes>>(InodeId)>;

  // As InodeWatcher::HasOnlyLocalChanges.
  using CurrencyChecker = std::function<bool(InodeId, Version page_version)>;

  PageCache(Kernel& kernel, NodeMap nodes, AttributeFetcher fetch_attributes, RetainedMemory* memory = nullptr,
            CurrencyChecker has_only_local_changes = nullptr);
  ~PageCache();

  // Call it before any reply that has `attributes`.
  Task<> PrepareReply(Attributes attributes);
  // The same for the GETATTR of SEEK_END, whose caller gets the kernel's size instead of the reply's.
  Task<Status> PrepareSeekReply(Attributes& attributes, pid_t thread_id);
  // The same for SETATTR and LINK, whose size no notification makes the kernel ignore.
  Task<> PrepareBindingReply(Attributes& attributes);
  // The same for a GETATTR of Kernel::RefreshInode. While a short read waits for a lower size, it sets that size.
  Task<> PrepareRefreshReply(Attributes& attributes);
  // Gives the kernel the size of `attributes`, and drops the pages that are older.
  Task<> RefreshFile(Attributes attributes);
  // Whether a growth, and so RefreshFile, is waiting for the search for preempted splices.
  bool IsWaitingForSplices(InodeId inode) const;
  // Whether RefreshFile may be waiting for a locked page, whose read waits for this host's truncation to return.
  bool MayWaitForTruncation(InodeId inode) const;
  // As RefreshFile with the current attributes, if the kernel's copy differs from them.
  Task<Status> RefreshOutdatedFile(InodeId inode);
  // Raises the kernel's size if the file has grown.
  Task<Status> RefreshSize(InodeId inode);
  // As PrepareReply, for a LOOKUP whose size may be stale. The kernel asks again for a `stat` or an open.
  // Returns the attributes for the reply.
  Task<Attributes> PreparePartialReply(Attributes attributes);
  // Call it before the reply that opens `handle` with `flags`. Returns whether the kernel may keep its pages.
  Task<bool> PrepareOpen(Attributes attributes, uint64_t handle, int flags, pid_t thread_id);
  // For a handle that a previous process of this mount has opened.
  void RestoreHandle(InodeId inode, uint64_t handle, bool is_writable);
  void RemoveHandle(InodeId inode, uint64_t handle);

  // For MappableFiles, once it has the cache lock: drops all pages, and gives the kernel the file's size. Until
  // EndCaching, the other methods then leave both alone. After kStale, the kernel's repetition of the open succeeds.
  // With `has_entry`, the reply is that of a CREATE, whose size the kernel takes unconditionally.
  Task<Status> BeginCaching(Attributes attributes, uint64_t handle, bool has_entry);
  void RestoreCaching(InodeId inode);
  void EndCaching(InodeId inode) { cached_files_.erase(inode); }
  bool IsCached(InodeId inode) const { return cached_files_.contains(inode); }

  // Runs `read` for the pages of `part`. kInterrupted makes the kernel repeat it.
  Task<Result<BufferList>> ReadPages(CallPart part, Task<Result<BufferList>> read);
  // Call it before the reply to a direct read or an append whose data ends at `end_offset`.
  Task<> PrepareReadReply(InodeId inode, uint64_t end_offset);
  // Call it after a direct read at `offset`, which may have seen a change whose revocation has yet to arrive.
  Task<Status> DropPagesOlderThanRead(InodeId inode, uint64_t offset);
  Task<> DropAllPages(InodeId inode);
  // Runs `change`, after whose success the kernel extends its size to the end of `part`. The new size counts as the
  // kernel's afterwards, so the handler must reply without a suspension, at which it could be cancelled.
  Task<Status> RunWrite(CallPart part, Task<Status> change);
  // The part of RunWrite that follows the change, for a range that the kernel drops from its cache itself.
  Task<> PrepareExtension(InodeId inode, uint64_t end_offset, pid_t thread_id = 0);
  // For a request that shows that the thread's last write has returned. The kernel then needs no notification of its
  // size.
  void RecordWriterReturn(InodeId inode, pid_t thread_id);
  // For a hidden write that may have RWF_APPEND, and whose offset is not the end of the file. kInterrupted, after which
  // the kernel has the file's size for the repetition.
  Task<Status> RefuseAmbiguousWrite(CallPart part);
  // Call it before a truncation through a handle, which may be the kernel's own: after a failed asynchronous write, it
  // truncates the file to its cached size. Such a request never commits. It gets kInterrupted, or the result has the
  // attributes of a file that has `size` already. A hidden ftruncate succeeds when it is repeated.
  Task<Result<std::optional<Attributes>>> CheckTruncation(InodeId inode, uint64_t size, pid_t thread_id);
  // Keep the result while a request of this host may change the size. The kernel meanwhile takes no size from a reply.
  auto BeginSizeChange(InodeId inode) {
    return absl::MakeCleanup([this, position = size_changes_.insert(inode)] {
      size_changes_.erase(position);
      size_change_ended_.NotifyAll();
    });
  }
  // Waits while such a request keeps `stat` from showing the size of `attributes`. Returns whether it has waited.
  Task<bool> WaitForSizeChange(Attributes attributes);
  // Call it before a truncation to `size`. Short reads then wait for the reply.
  Task<> PrepareTruncation(InodeId inode, uint64_t size);
  // Replaces the `attributes` of a SETATTR reply by those of a later change, if the kernel's pages are as new already.
  void AdoptNewerAttributes(Attributes& attributes) const;
  // For O_TRUNC and the reply to SETATTR, whose size the kernel takes unconditionally.
  void RecordExactSize(const Attributes& attributes);
  // For `fallocate`, which allocates nothing. Programs check its effect in `st_blocks` before they close the file.
  void RecordAllocation(InodeId inode, uint64_t length, bool punches_hole);
  uint64_t GetPreallocatedBytes(InodeId inode) const;

  // The newest attributes that the kernel has been told of an open file. Empty after RestoreHandle.
  std::optional<Attributes> FindLastAttributes(InodeId inode) const;
  // False only if the kernel's size of an open file is certain to have differed from `size` since the last write.
  bool MayBeKernelSize(InodeId inode, uint64_t size) const;
  // Whether the kernel has sent writes of the file in parallel, as for the parts of one large asynchronous call.
  bool HasParallelWrites(InodeId inode) const;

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
    // This host's truncation has lowered `size.max_bytes`, and the kernel's size has not been read since.
    bool has_unconfirmed_truncation = false;
  };
  // What a successor needs for MayBeKernelSize.
  struct RetainedSizes {
    bool operator==(const RetainedSizes&) const = default;

    InodeId inode;
    uint64_t min_bytes = 0;
    uint64_t max_bytes = kMaxFileBytes;
  };
  enum class Purpose : uint8_t { kReply, kOpenReply, kSizeRefresh, kPageRefresh };

  // Null for a cached file.
  std::shared_ptr<File> FindFile(InodeId inode) const;
  std::shared_ptr<File> FindDirectOrCachedFile(InodeId inode) const;
  std::shared_ptr<File> FindOrAddFile(const Attributes& attributes);
  void AddHandle(File& file, uint64_t handle, int flags);
  Task<> ForgetFile(std::shared_ptr<File> file);
  KernelInode& FindOrAddClosedFile(const Attributes& attributes);
  Task<> PrepareReplyOfCachedFile(Attributes& attributes);
  Task<> PrepareReplyOfClosedFile(Attributes attributes);
  // For kSizeRefresh, pages go only if the size has changed, and otherwise also if they may be outdated.
  Task<> Synchronize(std::shared_ptr<File> file, Attributes attributes, Purpose purpose, bool is_binding = false);
  // Gives the kernel the file's current size, also if that is smaller, and returns the current attributes. With
  // `has_inode_lock`, the current request keeps this host from changing the size.
  Task<Result<Attributes>> SetKernelSize(std::shared_ptr<File> file, std::string link, bool has_inode_lock);
  // Sets `raised` once the kernel has at least the file's size: to true if the kernel's size exceeds `size` and the
  // file's does not.
  Task<> RefreshAfterTruncation(std::shared_ptr<File> file, uint64_t size, Future<bool> raised);
  // For a committed write that may be asynchronous. The kernel raises its size after such a write only if the write
  // ended beyond that size at its submission, and a truncation may have lowered the size since.
  Task<> RestoreSizeAfterWrite(File& file, CallPart part);
  Task<Semaphore::Permit> LockFile(File& file);
  bool HasOutdatedPages(const File& file, const Attributes& attributes) const;
  // These six require LockFile.
  // For `attributes` that were fetched under that lock. A smaller size is left for a reply to deliver.
  Task<> AdoptCurrentSize(File& file, Attributes attributes);
  Task<bool> RecordSmallerSize(File& file, uint64_t size);
  // Returns whether it has raised the size. It lowers that of `attributes` if a truncation interferes.
  Task<bool> DropPagesAndRaiseSize(File& file, Attributes& attributes, bool drops_pages, bool is_binding);
  // Returns whether the kernel's size is at most that of `file`.
  Task<bool> ProbeSize(File& file, std::string link);
  Task<> RaiseSize(File& file, uint64_t size);
  // Returns the size to which the kernel's may be raised. Unless `next_size` `is_binding`, that is the file's current
  // size if a truncation interferes.
  Task<uint64_t> DropPages(File& file, ByteRange range, uint64_t next_size = 0, bool is_binding = true,
                           int repetition_count = 0);
  Task<> WaitForRaisedSize(File& file, std::string link, TimePoint deadline);
  // Waits until the replies that match `filter` have changed the kernel's size. Returns false after a timeout.
  Task<bool> WaitForSettledSize(File& file, pid_t thread_id, PendingReplies::Filter filter);
  Task<bool> MayAcceptShortRead(File& file, CallPart read, uint64_t end_offset, uint64_t next_size);
  // Returns false if the kernel's size is known to exceed `size` still.
  Task<bool> LowerKernelSize(File& file, pid_t thread_id, uint64_t size);
  Task<> RunProbe(uint64_t node, std::string link, Future<bool> finished);

  Kernel& kernel_;
  const NodeMap nodes_;
  AttributeFetcher fetch_attributes_;
  RetainedMemory* const memory_;
  CurrencyChecker has_only_local_changes_;
  std::map<InodeId, RetainedRecord> inherited_sizes_;  // Until RestoreHandle.
  std::map<InodeId, std::shared_ptr<File>> open_files_;
  std::map<InodeId, std::shared_ptr<File>> cached_files_;
  std::multiset<InodeId> size_changes_;
  WaitQueue size_change_ended_;
  Semaphore probe_slots_;
  LruCache<InodeId, KernelInode> closed_files_;
  TaskGroup notification_waits_;
};

}  // namespace rowan
