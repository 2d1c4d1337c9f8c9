// The baseline of a page is its content when the kernel last read or wrote it. A shared mapping has changed exactly the
// bytes that differ from it, although the kernel writes back whole pages (journal/mapping-write-back.md).
//
// A baseline outlives the kernel's page: past the capacity, the kernel must write and drop pages before their baselines
// are freed. The kernel never has a read and a write of one page in progress together.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>

#include "base/buffer.h"
#include "client/state/retained_memory.h"
#include "rpc/schema/file_types.h"
#include "runtime/synchronization.h"

namespace rowan {

class PageBaselines {
 public:
  // Completes once the kernel has written back and dropped the pages that it had in the range.
  using Invalidator = std::function<Task<>(InodeId, ByteRange)>;

  // The baselines are in `memory`, and include those of a predecessor.
  PageBaselines(Runtime& runtime, RetainedMemory& memory, size_t page_bytes, uint64_t capacity_bytes,
                Invalidator invalidate);

  // Call it before the kernel's read of `range`. It waits for a bounded time while the capacity is exceeded.
  Task<> PrepareRead(InodeId inode, ByteRange range);
  // `range` consists of whole pages. The kernel fills it with zeros after `data`.
  void RecordRead(InodeId inode, ByteRange range, const BufferList& data);

  // The pages whose baselines differ from `data`, which is the file's content at `offset`.
  std::vector<ByteRange> ListChangedPages(InodeId inode, uint64_t offset, const BufferList& data) const;

  // One byte for each of `data`, nonzero if it has to be stored.
  std::string ComputeChangeMask(InodeId inode, uint64_t offset, std::string_view data) const;
  void RecordWrite(InodeId inode, uint64_t offset, std::string_view data);
  // The changed bytes may or may not have been stored, so the next write stores them whatever their values are.
  void RecordFailedWrite(InodeId inode, uint64_t offset, std::string_view change_mask);

  // Before it extends a file, the kernel zeroes its last page after the old size, where another host may have appended.
  // Call it while the kernel still has that size. `count_cached_bytes` is as Kernel::CountCachedBytes.
  Task<> RecordExtension(InodeId inode, std::function<Task<size_t>(ByteRange)> count_cached_bytes);

  // Call it when no mapping can change the file's pages any more.
  void ForgetFile(InodeId inode);

 private:
  // The inode, and the offset of the page.
  using PageKey = std::pair<InodeId, uint64_t>;
  struct Baseline {
    PageKey key;
    uint64_t read_sequence = 0;
    std::string content;
    // The kernel's file size has ended at this offset in the page, so the kernel may have zeroed the remainder.
    size_t end_of_file_offset = SIZE_MAX;
    // Empty, or the change mask of the writes that failed since the last success.
    std::string unconfirmed_mask;
  };
  struct StoredBaseline {
    uint64_t read_sequence = 0;
    RetainedRecord record;  // Of the Baseline.
  };
  struct Eviction {
    InodeId inode;
    ByteRange range;
  };

  // Does nothing if the page has no baseline.
  void ChangeBaseline(PageKey key, const std::function<void(Baseline&)>& change);
  bool IsAboveCapacity() const { return baselines_.size() > max_page_count_; }
  bool IsBeingEvicted(InodeId inode, ByteRange range) const;
  Eviction SelectEviction() const;
  Task<> EvictPages();

  Runtime& runtime_;
  RetainedMemory& memory_;
  size_t page_bytes_;
  size_t max_page_count_;
  Invalidator invalidate_;
  uint64_t& missing_baseline_count_;
  uint64_t& evicted_page_count_;
  std::map<PageKey, StoredBaseline> baselines_;
  uint64_t last_read_sequence_ = 0;
  // Evictions sweep the keys cyclically, so they trail a sequential writer.
  PageKey next_evicted_key_;
  std::optional<Eviction> eviction_;
  WaitQueue eviction_changed_;
  TaskGroup evictions_;
};

}  // namespace rowan
