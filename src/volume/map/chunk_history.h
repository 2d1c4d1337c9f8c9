// The versions of one volume's chunks, and the object references that they hold.
//
// Consecutive versions of a chunk *share* a byte if both map its file offset to the same byte of the same object. A run
// of versions that share a byte holds one reference to it, so an object's count is its live bytes however many
// snapshots see them. A version that was replaced before HistoryState::first_sharing_stamp shares nothing with the
// next.
#pragma once

#include "volume/map/chunk.h"
#include "volume/map/object_table.h"

namespace rowan::volume {

// A chunk record of the history table, which the snapshots in [stamp, end_stamp) see.
struct ChunkVersion {
  static ChunkVersion Decode(WriteBehindStore& store, std::string_view stored_key, std::string_view stored_value);

  RecordKey key;
  Version stamp;
  Version end_stamp;
  Chunk chunk;
};

// The bytes of `original` have been copied to `copy`.
struct ExtentCopy {
  Extent original;
  ObjectRange copy;
};

class ChunkHistory {
 public:
  ChunkHistory(RecordCache& cache, RecordHistory& history, ObjectTable& objects)
      : cache_(cache), history_(history), objects_(objects) {}

  // A change of the live chunk `live` first adds a full reference for each new extent. It then calls RetainVersion if
  // a snapshot covers `live`, and the other two for each extent that it removes or inserts.
  void RetainVersion(const Cached<Chunk>& live);
  void CountRemoval(const Cached<Chunk>& live, const ChunkExtent& extent);
  void CountInsertion(const Cached<Chunk>& live, const ChunkExtent& extent);
  // Does all of the above, before the caller replaces all extents of `live` with those of `replacement`.
  void CountReplacement(const Cached<Chunk>& live, const Chunk& replacement);
  // Reads the records that CountRemoval needs for an extent of `object`.
  void TouchReference(const Cached<Chunk>& live, const ObjectId& object);

  // Call it before deleting the record of `version`. A dry run only reads the records that it would change.
  void CountDeletion(const ChunkVersion& version, bool is_dry_run = false);

  // Replaces the originals of `copies`, which are ranges of one object of `object_size` bytes, in all history records
  // of the file `inode`. Returns false if there was none. A dry run only reads the records.
  bool Relocate(InodeId inode, std::span<const ExtentCopy> copies, uint32_t object_size, bool is_dry_run = false);

  // Returns the versions of `key` whose end stamp exceeds `stamp`, or nullopt if that would need the store.
  std::optional<std::span<const ChunkVersion>> PeekVersionsAfter(const RecordKey& key, Version stamp) const;

 private:
  static constexpr Version kMaxEndStamp{kMaxInteger - 1};

  // A cached copy of all history records of one chunk whose end stamp exceeds `base_stamp`, the oldest first. Without
  // it, each commit after a snapshot's deletion or a relocation waited for the disk (journal/snapshot-compaction.md).
  struct RecentVersions {
    static constexpr bool kIsCacheOnly = true;

    size_t CountVersionsAfter(Version stamp) const;
    size_t EstimateHeapBytes() const;

    Version base_stamp = kMaxEndStamp;
    std::vector<ChunkVersion> versions;
  };

  // The versions with which one version shares references. Either may be null.
  struct Neighbors {
    // The references that `extent` adds between the two. It is negative if the extent joins two runs.
    int64_t CountOwnBytes(const ChunkExtent& extent) const;

    const Chunk* previous = nullptr;
    const Chunk* next = nullptr;
  };

  template <typename... Parts>
  Key MakeKey(VolumeTable table, const Parts&... parts) const {
    return MakeVolumeKey(history_.volume(), table, parts...);
  }
  // Returns the version that precedes `live`, or null if it cannot share a byte of `object` with it.
  const Chunk* FindPredecessor(const Cached<Chunk>& live, const ObjectId& object);
  const Chunk& LoadLiveChunk(const RecordKey& key);
  Cached<RecentVersions>& LoadRecentVersions(const RecordKey& key);
  // Returns the cached versions of `key` whose end stamp exceeds `stamp`, after reading those that are missing.
  std::span<ChunkVersion> LoadVersionsAfter(const RecordKey& key, Version stamp);
  // Reads the first `max_count` versions of `key` whose end stamp is in (stamp, max_end_stamp].
  std::vector<ChunkVersion> ReadVersions(const RecordKey& key, Version stamp, Version max_end_stamp,
                                         size_t max_count = SIZE_MAX);
  // Adds `byte_count`, which may be negative, to the count of the object of `extent`.
  void ChangeCount(const ChunkExtent& extent, int64_t byte_count, uint32_t object_size = 0);
  // Returns false if `version` has no byte of the originals.
  bool RelocateVersion(ChunkVersion& version, Neighbors neighbors, std::span<const ExtentCopy> copies,
                       uint32_t object_size);

  RecordCache& cache_;
  RecordHistory& history_;
  ObjectTable& objects_;
};

}  // namespace rowan::volume
