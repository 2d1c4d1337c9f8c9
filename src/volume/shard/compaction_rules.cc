#include "volume/shard/compaction_rules.h"

namespace rowan::volume {
namespace {

// Bounds the time for which one relocation occupies the shard's loop.
constexpr size_t kMaxCandidateExtents = 256;

}  // namespace

double GetUtilization(const ObjectTotals& totals) {
  if (totals.stored_bytes == 0) return 1;
  return static_cast<double>(totals.referenced_bytes) / static_cast<double>(totals.stored_bytes);
}

bool IsProvenCompact(const VolumeHeader& header, double min_utilization) {
  // Copies, and the snapshots from before feature version 3, count bytes twice. Then the totals bound no garbage.
  const HistoryState& history = header.map.history;
  const bool has_exact_counts =
      history.snapshots.empty() ||
      (history.first_sharing_stamp && history.snapshots.begin()->first + 1 >= history.first_sharing_stamp);
  return has_exact_counts && !header.has_shared_extents && GetUtilization(header.map.objects) >= min_utilization;
}

void AddExtent(std::vector<CompactionCandidate>& candidates, InodeId inode, const Extent& extent, bool is_history) {
  const auto has_capacity = [&](const std::vector<Extent>& extents) {
    return extents.size() < kMaxCandidateExtents && SumLengths(extents) + extent.source.length <= kMaxObjectBytes;
  };
  if (candidates.empty() || candidates.back().inode != inode || candidates.back().is_history != is_history ||
      extent.file_offset < candidates.back().extents.back().file_offset || !has_capacity(candidates.back().extents)) {
    candidates.push_back({.inode = inode, .is_history = is_history});
  }
  candidates.back().extents.push_back(extent);
}

size_t CountMergeableExtents(std::span<const Extent> extents) {
  size_t count = 0;
  for (size_t index = 1; index < extents.size(); ++index) {
    count += extents[index - 1].GetEndOffset() == extents[index].file_offset;
  }
  return count;
}

}  // namespace rowan::volume
