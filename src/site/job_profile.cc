#include "site/job_profile.h"

#include <algorithm>

namespace rowan {
namespace {

constexpr size_t kPagesPerBlock = 32;
constexpr int kDecayCount = 32;
constexpr size_t kEntryOverheadBytes = 128;
constexpr size_t kMaxSizeBytes = 8 * kMiB;

}  // namespace

JobProfile::JobProfile(JobCounts counts) {
  for (CountedBlock& block : counts.blocks) {
    if (block.path_index >= counts.paths.size() || block.counts.size() != kPagesPerBlock) continue;
    const auto [min_count, max_count] = std::ranges::minmax(block.counts);
    if (min_count < 0 || max_count == 0 || max_count >= kDecayCount) continue;
    if (CountedBlock* added = FindOrAddBlock(counts.paths[block.path_index], block.index)) {
      added->counts = std::move(block.counts);
      max_count_ = std::max<int>(max_count_, max_count);
    }
  }
}

CountedBlock* JobProfile::FindOrAddBlock(const std::string& path, uint64_t index) {
  auto path_index = path_indexes_.find(path);
  if (path_index != path_indexes_.end()) {
    const auto position = block_positions_.find(std::pair(path_index->second, index));
    if (position != block_positions_.end()) return &counts_.blocks[position->second];
  }
  if (size_bytes_ >= kMaxSizeBytes) return nullptr;
  if (path_index == path_indexes_.end()) {
    path_index = path_indexes_.emplace(path, counts_.paths.size()).first;
    counts_.paths.push_back(path);
    size_bytes_ += kEntryOverheadBytes + 2 * path.size();
  }
  block_positions_[{path_index->second, index}] = counts_.blocks.size();
  size_bytes_ += kEntryOverheadBytes;
  return &counts_.blocks.emplace_back(path_index->second, index, std::string(kPagesPerBlock, 0));
}

void JobProfile::AddReads(const JobTrace& reads) {
  for (const TracedBlock& read : reads.blocks) {
    CountedBlock* block = FindOrAddBlock(reads.paths[read.path_index], read.index);
    refused_block_count_ += block == nullptr;
    for (size_t page = 0; block != nullptr && page < kPagesPerBlock; ++page) {
      char& count = block->counts[page];
      if ((read.pages >> page & 1) != 0 && count < kDecayCount) max_count_ = std::max<int>(max_count_, ++count);
    }
  }
  // The second case is a full profile of a job that now reads other files.
  if (max_count_ >= kDecayCount || refused_block_count_ > 4 * counts_.blocks.size()) DecayCounts();
}

void JobProfile::DecayCounts() {
  for (CountedBlock& block : counts_.blocks) {
    for (char& count : block.counts) count /= 2;
  }
  *this = JobProfile(std::move(counts_));
}

JobTrace JobProfile::RankPages() const {
  JobTrace trace;
  absl::flat_hash_map<uint32_t, uint32_t> trace_path_indexes;
  const int majority_count = max_count_ / 2 + 1;
  for (const auto& [min_count, end_count] :
       {std::pair(majority_count, kDecayCount), std::pair(std::max((max_count_ + 3) / 4, 1), majority_count)}) {
    for (const CountedBlock& block : counts_.blocks) {
      uint32_t pages = 0;
      for (size_t page = 0; page < kPagesPerBlock; ++page) {
        pages |= static_cast<uint32_t>(block.counts[page] >= min_count && block.counts[page] < end_count) << page;
      }
      if (pages == 0 || trace.blocks.size() == kMaxTracedBlockCount) continue;
      const auto [path_index, is_new] = trace_path_indexes.try_emplace(block.path_index, trace.paths.size());
      if (is_new) trace.paths.push_back(counts_.paths[block.path_index]);
      trace.blocks.push_back({path_index->second, block.index, pages});
    }
  }
  return trace;
}

}  // namespace rowan
