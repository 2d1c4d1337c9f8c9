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
  // References from history and from copies count twice, so then the totals do not bound the garbage.
  return header.map.history.snapshots.empty() && !header.has_shared_extents &&
         GetUtilization(header.map.objects) >= min_utilization;
}

void AddExtent(std::vector<CompactionCandidate>& candidates, InodeId inode, const Extent& extent) {
  const auto has_capacity = [&](const std::vector<Extent>& extents) {
    return extents.size() < kMaxCandidateExtents && SumLengths(extents) + extent.source.length <= kMaxObjectBytes;
  };
  if (candidates.empty() || candidates.back().inode != inode ||
      extent.file_offset < candidates.back().extents.back().GetEndOffset() ||
      !has_capacity(candidates.back().extents)) {
    candidates.push_back({inode});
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
