// Reads the extents of slices (compaction_hints.h) in all their versions, with the facts about their objects by which
// compaction selects them.
#pragma once

#include <algorithm>

#include "volume/shard/compaction_rules.h"

namespace rowan::volume {

struct SliceExtent {
  Extent extent;
  bool is_live = true;
  // These describe the extent's object.
  Version stamp;
  bool is_frozen = false;  // A snapshot keeps it after a relocation.
  double utilization = 1;
  std::optional<double> overhead;  // Unknown for a recoded object, whose id does not tell its layout.
};

struct Slice {
  // These two return the extents that `predicate` accepts in the order of their offsets: the readable ones of the live
  // file, and those that only snapshots have.
  std::vector<Extent> ListExtents(auto predicate) const { return FilterExtents(extents, predicate); }
  std::vector<Extent> ListHistoryExtents(auto predicate) const {
    std::vector<Extent> matches = FilterExtents(history_extents, predicate);
    std::ranges::sort(matches, {}, &Extent::file_offset);
    return matches;
  }
  // The space of the object of `entry` over that of its live bytes in the best layout that the slice has. It is 1 for
  // an object without garbage that compaction wrote in `own_generation`, so no extent is rewritten forever.
  double GetSpaceRatio(const SliceExtent& entry, Generation own_generation) const {
    if (entry.utilization >= 1 && entry.extent.source.object.generation == own_generation) return 1;
    return entry.overhead.value_or(min_overhead) / min_overhead / entry.utilization;
  }

  InodeId inode;
  uint64_t first_chunk_index = 0;
  std::vector<SliceExtent> extents;
  std::vector<SliceExtent> history_extents;  // None is frozen.
  Version version;
  bool has_fragmented_chunk = false;  // Counts only the extents of objects that no snapshot holds.
  double min_overhead = GetStorageOverhead(1);

 private:
  static std::vector<Extent> FilterExtents(std::span<const SliceExtent> entries, auto predicate) {
    std::vector<Extent> matches;
    for (const SliceExtent& entry : entries) {
      if (predicate(entry)) matches.push_back(entry.extent);
    }
    return matches;
  }
};

// It is void if a read has missed (WriteBehindStore::RunWithoutDisk).
struct SlicePage {
  std::vector<Slice> slices;
  size_t work_count = 0;  // In chunks and extents.
  std::optional<RecordKey> next_key;
};

// Reads the first slices of the chunks in [begin, end), with bounded work. It omits a slice if `should_skip` accepts
// its inode and the index of its first chunk. Unless `reads_history`, every object that a snapshot holds counts as
// frozen.
SlicePage ReadSlices(LiveVolume& volume, const RecordKey& begin, const RecordKey& end, bool reads_history,
                     absl::FunctionRef<bool(InodeId, uint64_t)> should_skip);

}  // namespace rowan::volume
