// What PageCache knows of the kernel's size and pages of one open file. Only its own source files include this.
#pragma once

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>

#include "fuse/page_cache/page_cache.h"

namespace rowan {

// The time for the kernel to repeat a refused read. A read that comes later is refused again.
inline constexpr Duration kReadRetryTimeout = 100ms;
// A drop waits for page reads, which may wait for the reply to the truncation.
inline constexpr Duration kTruncationDropTimeout = 100ms;
// Further ranges are merged into one.
inline constexpr size_t kMaxOutgrownRangeCount = 256;

inline bool ContainsOffset(const std::vector<ByteRange>& ranges, uint64_t offset) {
  return std::ranges::any_of(ranges, [&](ByteRange range) { return offset - range.offset < range.length; });
}

inline bool IsShortRead(const ReplyEffect& effect) { return effect.is_short_read; }

// Of a write or a truncation by this host. Unlike one with attributes, no notification makes the kernel ignore it.
inline bool IsLocalChange(const ReplyEffect& effect) { return effect.old_size > 0; }

// The kernel takes the size of such a reply even if a notification has raised it meanwhile.
inline bool IsBindingReply(const ReplyEffect& effect) { return IsLocalChange(effect) && !effect.is_extension; }

inline PendingReplies::Filter MakeZeroingFilter(uint64_t end_offset) {
  return
      [end_offset](const ReplyEffect& effect) { return effect.zeroed_offset < end_offset && !IsLocalChange(effect); };
}

struct PageCache::File : KernelInode {
  bool HasWritableHandle() const {
    return HasHandleWithFlags([](int flags) { return (flags & O_ACCMODE) != O_RDONLY; });
  }
  template <typename Predicate>
  bool HasHandleWithFlags(Predicate predicate) const {
    return std::ranges::any_of(handle_flags, [&](const auto& entry) { return predicate(entry.second); });
  }
  bool IsOutdated(const Attributes& other) const {
    return attributes && attributes->content_version > other.content_version;
  }
  // Whether the file has been truncated since it had `other`.
  bool HasOutdatedSize(const Attributes& other) const { return IsOutdated(other) && attributes->size < other.size; }
  // After RestoreHandle, `size.max_bytes` is no bound until the kernel has been given a size.
  uint64_t GetMaxSize() const {
    return size.max_bytes < kMaxFileBytes ? size.max_bytes : std::max(retained_sizes.max_bytes, size.bytes);
  }
  // Call it after each change of `size`, `min_size` or `outgrown_sizes`.
  void RetainSizes() {
    if (GetMaxSize() < kMaxFileBytes) peak_size = std::max(peak_size, GetMaxSize());
    RetainedSizes sizes{inode, min_size, GetMaxSize()};
    for (const ByteRange& range : outgrown_sizes) sizes.min_bytes = std::min(sizes.min_bytes, range.offset);
    if (std::exchange(retained_sizes, sizes) != sizes && HasWritableHandle()) record.Store(sizes);
  }
  void RecordSmallerOffer(uint64_t smaller_size) {
    size.RecordOffer(smaller_size);
    min_size = std::min(min_size, smaller_size);
    needs_probe = true;
    RetainSizes();
  }
  Task<> WaitForSplices(CallerInspector& inspector) const {
    if (HasHandleWithFlags([](int flags) { return (flags & O_ACCMODE) != O_WRONLY; })) {
      co_await inspector.WaitForPreemptedFileUsers(node);
    }
  }
  void RecordShortRead(uint64_t end_offset) {
    ++short_read_count;
    min_size = std::min(min_size, end_offset);
    RetainSizes();
  }
  void RecordOutgrownSizes(uint64_t end_size) {
    if (end_size <= min_size || !HasWritableHandle()) return;
    outgrown_sizes.push_back({min_size, end_size - min_size});
    if (outgrown_sizes.size() <= kMaxOutgrownRangeCount) return;
    const uint64_t first_size = std::ranges::min(outgrown_sizes, {}, &ByteRange::offset).offset;
    outgrown_sizes = {{first_size, kMaxFileBytes - first_size}};
  }
  // Whether the kernel, if it took `size` now, would zero a part of a page that was read after the last drop.
  bool IsProbeOutdated() const {
    return size.bytes % getpagesize() != 0 && probe_data_end_offset.value_or(0) > size.bytes;
  }
  // Whether nothing may touch the kernel's attributes, because a short read is about to lower its size.
  bool IsShrinking(TimePoint now) {
    return now < retry_deadline || replies.HasReply(IsShortRead, ReplyStage::kSizeChanged);
  }

  InodeId inode;
  uint64_t node = 0;
  std::map<uint64_t, int> handle_flags;
  std::optional<Attributes> attributes;
  uint64_t min_size = 0;     // Of the kernel's size, and of the data behind every cached page.
  uint64_t peak_size = 0;    // The highest size that the kernel may have had since the first open.
  uint64_t next_size = 0;    // While pages are dropped before a growth.
  uint64_t raised_size = 0;  // While the kernel is notified of a growth.
  // The lowest end of the short reads that were accepted below the kernel's size or `next_size`, since a drop began.
  uint64_t lowered_size = UINT64_MAX;
  bool was_readable = false;
  // A page can be locked only once the kernel has a handle. Read-ahead needs no read access.
  bool was_opened = false;
  bool needs_probe = false;        // The file has shrunk since ProbeSize has last succeeded.
  bool is_probing_size = false;    // ProbeSize has an entry in `probe_sizes`.
  bool holds_short_reads = false;  // From the last drop before a write's growth until its reply.
  bool is_waiting_for_splices = false;
  size_t running_write_count = 0;
  bool has_parallel_writes = false;  // Since `running_write_count` was 0.
  // The offset or size of the last hidden call that was refused, once the kernel has been given another size.
  std::optional<uint64_t> refused_write_offset;
  std::optional<uint64_t> refused_truncation_size;
  uint64_t preallocated_bytes = 0;
  RetainedSizes retained_sizes;
  RetainedRecord record;
  // No cached page is older.
  Version page_version;
  // No page from here on is cached or being read.
  uint64_t page_end_offset = 0;
  uint64_t started_read_count = 0;
  uint64_t finished_read_count = 0;
  // Of the reads that have left a padded page, and of those whose page no thread can still use.
  uint64_t short_read_count = 0;
  uint64_t retired_short_read_count = 0;
  // Held while the kernel is notified.
  Semaphore mutex{1};
  TimePoint retry_deadline = TimePoint::min();  // For the repetition of a refused read.
  std::vector<ByteRange> refused_ranges;        // Since the attributes were last touched.
  std::vector<ByteRange> outgrown_sizes;        // The kernel's earlier sizes since the last write.
  std::multiset<uint64_t> probe_sizes;          // For which LowerKernelSize or ProbeSize waits.
  // While the kernel's size is being lowered: the end of the data of the page reads since the size was fetched.
  std::optional<uint64_t> probe_data_end_offset;
};

}  // namespace rowan
