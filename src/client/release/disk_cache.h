// A host's bounded cache of immutable file content, which survives a remount.
//
// Entries are appended to segments, each a data file and an index file, and the oldest segment is deleted for space.
// Nothing is synced: an entry's checksum covers its bytes, its cluster, its content key and its offset, so whatever a
// crash or a bad disk leaves behind is a miss. Inserting never waits, no disk error reaches the caller, and a stalled
// disk is bypassed.
#pragma once

#include <absl/container/btree_map.h>

#include <deque>
#include <map>
#include <memory>
#include <optional>

#include "base/ids.h"
#include "base/lru_cache.h"
#include "client/release/page_mask.h"
#include "rpc/schema/file_types.h"
#include "runtime/disk.h"
#include "runtime/runtime.h"

namespace rowan {

// Names immutable content, whichever releases have it.
struct ContentKey {
  VolumeId volume;
  InodeId inode;
  Version content_version;
  // A cluster that was restored from a backup uses its versions again.
  WallTime change_time{};

  auto operator<=>(const ContentKey&) const = default;

  template <typename Hash>
  friend Hash AbslHashValue(Hash hash, const ContentKey& key) {
    return Hash::combine(std::move(hash), key.volume, key.inode, key.content_version);
  }
};

struct DiskCacheOptions {
  ClusterId cluster_id;
  // The default is 10 GiB, but at most a tenth of the file system. 0 deletes the cache and keeps nothing.
  std::optional<uint64_t> capacity_bytes;
  // Insertions beyond this many unwritten bytes are dropped.
  size_t max_queued_bytes = 64 * kMiB;
};

class DiskCache {
 public:
  // Discards the segments that are damaged, of another format version, or beyond the capacity.
  static Task<std::unique_ptr<DiskCache>> Open(Runtime& runtime, DiskCacheOptions options);
  // Deletes a cache that is not open.
  static Task<Status> Remove(Runtime& runtime);

  // All of `range`, or nullopt.
  Task<std::optional<BufferList>> Read(ContentKey content, ByteRange range);
  // Whether Read would return `range`, unless an entry is damaged.
  bool Contains(const ContentKey& content, ByteRange range) const { return !FindEntries(content, range).empty(); }
  // The pages of the block at `block_offset` that one entry each contains.
  PageMask FindPages(const ContentKey& content, uint64_t file_size, uint64_t block_offset) const;
  // False if the cache is off, or its disk has failed lately.
  bool AcceptsInsertions() const { return capacity_bytes_ >= segment_bytes_ && runtime_.Now() >= write_resume_time_; }
  void Insert(const ContentKey& content, uint64_t offset, const BufferList& data);
  // Completes once the queued insertions are written or dropped.
  Task<> Flush();

 private:
  using EntryKey = std::pair<ContentKey, uint64_t>;  // With the offset in the file.

  struct Location {
    uint64_t checksum = 0;
    uint64_t segment = 0;
    uint32_t position = 0;
    uint32_t length = 0;
  };

  // The disk format of an index file is a sequence of these.
  struct IndexRecord {
    ContentKey content;
    uint64_t offset = 0;
    Location location;
  };

  struct Segment {
    std::shared_ptr<File> data;
    // Its disk space, but at least a fixed amount per entry, which bounds the memory of `entries_` too.
    uint64_t cost = 0;
  };

  struct EntrySlice {
    EntryKey key;
    Location location;
    ByteRange range;  // Within the entry.
  };

  // The entries of one write.
  struct Batch {
    Buffer pages;  // The entries fill its first `size` bytes.
    size_t size = 0;
    uint64_t cost = 0;
    std::vector<IndexRecord> records;  // Their positions are those in `pages`.
  };

  DiskCache(Runtime& runtime, const DiskCacheOptions& options) : runtime_(runtime), options_(options) {}

  Task<> Load();
  std::string FormatSegmentPath(uint64_t number) const;
  Task<Status> LoadSegment(uint64_t number);
  uint64_t ComputeEntryChecksum(const EntryKey& key, std::string_view data) const;
  // The slices that make up `range`, or none if a part is missing.
  std::vector<EntrySlice> FindEntries(const ContentKey& content, ByteRange range) const;
  Task<std::optional<Buffer>> ReadEntry(EntrySlice slice);
  void AddEntry(const IndexRecord& record);

  // Returns the last batch of `queue_`, or a new one if that has no space for `length` bytes.
  Batch& GetOpenBatch(size_t length);
  Task<> RunWriter();
  Task<Status> WriteBatch();
  Task<Status> StartSegment();
  Task<Status> EvictSegments(uint64_t reserved_bytes);

  Runtime& runtime_;
  const DiskCacheOptions options_;
  uint64_t capacity_bytes_ = 0;
  uint64_t segment_bytes_ = 0;
  std::map<uint64_t, Segment> segments_;
  absl::btree_map<EntryKey, Location> entries_;

  // Entries of which a read has taken only a part. Reads bypass the page cache, and the next part is likely to follow.
  LruCache<EntryKey, Buffer> partly_read_entries_{8 * kMiB};

  // Of the last segment, while entries may be appended to it.
  std::unique_ptr<File> index_file_;
  uint64_t data_size_ = 0;
  uint64_t index_size_ = 0;
  std::deque<Batch> queue_;
  // Of the last written batch. The allocator would give that memory away, and the next batch would fault more in.
  Buffer spare_pages_;
  size_t queued_bytes_ = 0;
  // The data of the entries that are queued or being written.
  absl::btree_map<EntryKey, Buffer> unwritten_data_;
  bool is_flushing_ = false;
  WaitQueue batch_due_;
  TimePoint write_resume_time_ = TimePoint::min();  // After an error or a timeout.
  TimePoint read_resume_time_ = TimePoint::min();   // After a timeout.

  uint64_t& hit_bytes_ = runtime_.metrics().GetValue("disk_cache_hit_bytes_total");
  TaskGroup writer_;
};

}  // namespace rowan
