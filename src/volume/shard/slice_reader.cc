#include "volume/shard/slice_reader.h"

namespace rowan::volume {
namespace {

// A page begins no further slice after this many chunks and extents. Each extent may need a disk read, and the records
// of one page must fit into the cache together.
constexpr size_t kMaxPageRecordCount = 1024;
// Of each table. It exceeds kChunksPerSlice.
constexpr size_t kMaxListedChunkCount = 16;
// A relocation rewrites each version of a chunk, so the objects that snapshots hold stay in a slice with more.
constexpr size_t kMaxSliceVersionCount = 512;

RecordKey GetSliceKey(const RecordKey& key) { return {key.kind, key.inode, key.index - key.index % kChunksPerSlice}; }

struct SliceRecords {
  std::vector<uint64_t> live_indexes;
  std::vector<ChunkVersion> versions;  // By chunk, and then the oldest first. Incomplete above kMaxSliceVersionCount.
};

// As ListSliceRecords, for the live table. Returns nothing unless the cache shows that a slice or more has no hole.
std::map<RecordKey, SliceRecords> ListCachedSlices(LiveVolume& volume, const RecordKey& begin, RecordKey& end) {
  RecordKey key = begin;
  for (; key < end && key.index < begin.index + kMaxListedChunkCount; ++key.index) {
    const auto* chunk = volume.map.cache().Peek<Chunk>(volume.MakeKey(VolumeTable::kLive, key));
    if (chunk == nullptr || chunk->extents.empty()) break;
  }
  std::map<RecordKey, SliceRecords> slices;
  if (GetSliceKey(key) <= begin) return slices;
  end = GetSliceKey(key);
  for (key = begin; key < end; ++key.index) slices[GetSliceKey(key)].live_indexes.push_back(key.index);
  return slices;
}

// Adds the versions that snapshots see to the result of ListCachedSlices. Returns false, and adds none, unless the
// cache has them all.
bool AddCachedVersions(LiveVolume& volume, std::map<RecordKey, SliceRecords>& slices) {
  const Version oldest_snapshot = volume.header.map.history.snapshots.begin()->first;
  std::map<RecordKey, SliceRecords> complete_slices = slices;
  for (auto& [slice_key, records] : complete_slices) {
    for (const uint64_t index : records.live_indexes) {
      if (volume.map.Load<Chunk>(slice_key.inode, index).stamp <= oldest_snapshot) continue;
      const auto versions =
          volume.map.chunk_history().PeekVersionsAfter({slice_key.kind, slice_key.inode, index}, oldest_snapshot);
      if (!versions) return false;
      std::ranges::copy(*versions, std::back_inserter(records.versions));
    }
  }
  slices = std::move(complete_slices);
  return true;
}

// Lists the first slices of [begin, end) by their first chunk, and lowers `end` to the end of the listed range.
std::map<RecordKey, SliceRecords> ListSliceRecords(LiveVolume& volume, const RecordKey& begin, RecordKey& end,
                                                   bool reads_history) {
  // Each checkpoint rewrites the chunks of a busy file, so a scan of them would wait for the disk.
  std::map<RecordKey, SliceRecords> slices = ListCachedSlices(volume, begin, end);
  const bool is_cached = !slices.empty();
  if (is_cached && reads_history && AddCachedVersions(volume, slices)) return slices;
  for (const VolumeTable table : {VolumeTable::kLive, VolumeTable::kHistory}) {
    if (table == VolumeTable::kLive ? is_cached : !reads_history) continue;
    size_t record_count = 0;
    RecordKey slice_key;
    const auto add_record = [&](std::string_view stored_key, std::string_view value) {
      const RecordKey key = KeyReader::SkipVolumePrefix(stored_key).ReadRecordKey();
      const bool begins_slice = std::exchange(slice_key, GetSliceKey(key)) != GetSliceKey(key);
      if (record_count++ >= kMaxListedChunkCount && begins_slice) {
        end = slice_key;
        return false;
      }
      SliceRecords& records = slices[slice_key];
      if (table == VolumeTable::kLive) {
        records.live_indexes.push_back(key.index);
      } else {
        records.versions.push_back(ChunkVersion::Decode(volume.store(), stored_key, value));
      }
      if (records.versions.size() <= kMaxSliceVersionCount) return true;
      end = {key.kind, key.inode, slice_key.index + kChunksPerSlice};
      return false;
    };
    volume.store().Scan(volume.MakeKey(table, begin), volume.MakeKey(table, end), add_record);
  }
  slices.erase(slices.lower_bound(end), slices.end());
  return slices;
}

// Removes from `parts` the bytes that `chunk` shares with them.
void SubtractSharedParts(std::vector<ChunkExtent>& parts, const Chunk& chunk) {
  std::vector<ChunkExtent> remaining_parts;
  remaining_parts.reserve(parts.size());
  for (const ChunkExtent& part : parts) {
    uint32_t offset = part.offset;
    chunk.VisitSharedParts(part, [&](const ChunkExtent& shared) {
      if (shared.offset > offset) remaining_parts.push_back(part.Clip(offset, shared.offset));
      offset = shared.GetEndOffset();
    });
    if (offset < part.GetEndOffset()) remaining_parts.push_back(part.Clip(offset, part.GetEndOffset()));
  }
  parts = std::move(remaining_parts);
}

class SliceBuilder {
 public:
  SliceBuilder(LiveVolume& volume, const SliceRecords& records, bool has_all_versions, Slice& slice)
      : volume_(volume), records_(records), has_all_versions_(has_all_versions), slice_(slice) {}

  // Returns the number of extents read.
  size_t AddExtents() {
    const Inode& file = volume_.map.Load<Inode>(slice_.inode).value;
    for (const uint64_t index : records_.live_indexes) {
      const Chunk& chunk = volume_.map.Load<Chunk>(slice_.inode, index).value;
      if (!file.is_freed && !file.IsChunkRemoved(index, chunk)) AddLiveChunk(index, chunk);
    }
    if (!has_all_versions_) return extent_count_;
    for (auto version = records_.versions.rbegin(); version != records_.versions.rend(); ++version) {
      if (volume_.map.history().HasSnapshotIn(version->stamp, version->end_stamp)) AddVersion(*version);
    }
    return extent_count_;
  }

 private:
  void AddLiveChunk(uint64_t index, const Chunk& chunk) {
    std::vector<Extent> uncovered_extents;
    uncovered_extents.reserve(chunk.extents.size());
    for (const ChunkExtent& extent : chunk.extents) {
      if (IsInherited(extent)) continue;
      const SliceExtent& entry = slice_.extents.emplace_back(DescribeExtent(index, extent, /*is_live=*/true));
      if (!volume_.map.history().IsCovered(entry.stamp) && !IsShared(entry.utilization)) {
        uncovered_extents.push_back(entry.extent);
      }
    }
    slice_.version = std::max(slice_.version, chunk.version);
    slice_.has_fragmented_chunk |= CountMergeableExtents(uncovered_extents) >= kMaxUnfragmentedExtents;
    later_chunks_[index % kChunksPerSlice].push_back(&chunk);
  }

  void AddVersion(const ChunkVersion& version) {
    std::vector<const Chunk*>& later_chunks = later_chunks_[version.key.index % kChunksPerSlice];
    std::vector<ChunkExtent> parts = version.chunk.extents;
    for (auto later = later_chunks.rbegin(); later != later_chunks.rend() && !parts.empty(); ++later) {
      SubtractSharedParts(parts, **later);
    }
    later_chunks.push_back(&version.chunk);
    for (const ChunkExtent& part : parts) {
      if (IsInherited(part)) continue;
      const SliceExtent entry = DescribeExtent(version.key.index, part, /*is_live=*/false);
      if (!entry.is_frozen) slice_.history_extents.push_back(entry);
    }
  }

  // A copy of an ancestor's object would free nothing.
  bool IsInherited(const ChunkExtent& extent) const {
    return extent.owner_index < volume_.map.lineage().ancestors.size();
  }

  SliceExtent DescribeExtent(uint64_t index, const ChunkExtent& extent, bool is_live) {
    ++extent_count_;
    SliceExtent entry{{index * kChunkBytes + extent.offset, extent.GetSource(volume_.map.lineage())}, is_live};
    const ObjectId& id = entry.extent.source.object;
    const Cached<ObjectRecord>& object = volume_.map.objects().Load(id);
    if (!object.exists()) return entry;  // The read has missed.
    entry.stamp = object.stamp;
    entry.is_frozen =
        has_all_versions_ ? volume_.IsFrozen(object.stamp) : volume_.map.history().IsCovered(object.stamp);
    entry.utilization = GetUtilization(object.value);
    // The copy of an archived object passes through the default class, so it must free more.
    if (object->storage_class && entry.utilization >= kMinColdUtilization) {
      entry.utilization = std::max(entry.utilization, 1.0);
    }
    if (object->role == ObjectRole::kForwarded) return entry;
    entry.overhead = GetStorageOverhead(std::max(id.placement.data_fragment_count(), 1U));
    slice_.min_overhead = std::min(slice_.min_overhead, *entry.overhead);
    return entry;
  }

  LiveVolume& volume_;
  const SliceRecords& records_;
  const bool has_all_versions_;
  Slice& slice_;
  std::array<std::vector<const Chunk*>, kChunksPerSlice> later_chunks_;  // The versions added so far, the newest first.
  size_t extent_count_ = 0;
};

}  // namespace

SlicePage ReadSlices(LiveVolume& volume, const RecordKey& begin, const RecordKey& end, bool reads_history,
                     absl::FunctionRef<bool(InodeId, uint64_t)> should_skip) {
  SlicePage page;
  RecordKey listed_end = end;
  const Version newest_snapshot = volume.map.history().GetNewestSnapshot();
  reads_history &= newest_snapshot && !volume.IsFrozen(newest_snapshot);
  for (const auto& [key, records] : ListSliceRecords(volume, begin, listed_end, reads_history)) {
    if (page.work_count >= kMaxPageRecordCount) {
      listed_end = key;
      break;
    }
    page.work_count += records.live_indexes.size() + records.versions.size();
    if (should_skip(key.inode, key.index)) continue;
    const bool has_all_versions = reads_history && records.versions.size() <= kMaxSliceVersionCount;
    page.work_count +=
        SliceBuilder(volume, records, has_all_versions, page.slices.emplace_back(key.inode, key.index)).AddExtents();
  }
  if (listed_end < end) page.next_key = listed_end;
  return page;
}

}  // namespace rowan::volume
