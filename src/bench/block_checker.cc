#include "bench/block_checker.h"

#include <algorithm>
#include <cstring>

#include "bench/content.h"
#include "bench/failure_counter.h"

namespace rowan {
namespace {

uint64_t GetContentSeed(const BlockHeader& header) {
  return CombineSeeds(CombineSeeds(header.writer, header.sequence), header.block_index);
}

}  // namespace

void FillBlock(const BlockHeader& header, std::span<char> block) {
  std::memcpy(block.data(), &header, sizeof(header));
  FillContent(GetContentSeed(header), 0, block.subspan(sizeof(header)));
}

Result<BlockHeader> ParseBlock(uint64_t block_index, std::string_view block) {
  if (block.size() != kLoadBlockBytes) return MakeWrongAnswer("block {} has {} bytes", block_index, block.size());
  BlockHeader header;
  std::memcpy(&header, block.data(), sizeof(header));
  if (header.block_index != block_index || !MatchesContent(GetContentSeed(header), 0, block.substr(sizeof(header)))) {
    return MakeWrongAnswer("block {} is not the content of any write to it; its header names block {}", block_index,
                           header.block_index);
  }
  return header;
}

BlockChecker::PendingWrite BlockChecker::BeginWrite(uint64_t block_index) {
  Partition& partition = GetPartition(block_index);
  const std::lock_guard lock(partition.mutex);
  const uint64_t sequence = ++clock_;
  partition.candidates[block_index].push_back({sequence});
  return {{block_index, writer_, sequence}, blocks_[block_index].last_foreign_write};
}

void BlockChecker::FinishWrite(const PendingWrite& write) {
  RecordCommit(write.header.block_index, write.header.sequence);
  blocks_[write.header.block_index].superseded_foreign_write = write.preceding_foreign_write;
}

BlockChecker::PendingRead BlockChecker::BeginRead(uint64_t block_index) const {
  return {block_index, blocks_[block_index].min_sequence, blocks_[block_index].superseded_foreign_write};
}

Status BlockChecker::FinishRead(const PendingRead& read, std::string_view data) {
  ROWAN_ASSIGN_OR_RETURN(const BlockHeader header, ParseBlock(read.block_index, data));
  Block& block = blocks_[read.block_index];
  if (header.writer != (header.sequence == 0 ? prefill_writer_ : writer_)) {
    const uint64_t seed = GetContentSeed(header);
    if (seed == read.superseded_foreign_write) {
      return MakeWrongAnswer("stale read: block {} has write {} of process {:x}, which was overwritten",
                             read.block_index, header.sequence, header.writer);
    }
    if (block.last_foreign_write != seed) block.last_foreign_write = seed;
    return {};
  }
  if (header.sequence < read.min_sequence) {
    return MakeWrongAnswer("stale read: block {} has write {}, expected write {} or a later one", read.block_index,
                           header.sequence, read.min_sequence);
  }
  if (header.sequence > block.min_sequence) RecordCommit(read.block_index, header.sequence);
  return {};
}

void BlockChecker::RecordCommit(uint64_t block_index, uint64_t sequence) {
  Partition& partition = GetPartition(block_index);
  const std::lock_guard lock(partition.mutex);
  auto& candidates = partition.candidates[block_index];
  const auto committed = std::ranges::find(candidates, sequence, &Candidate::sequence);
  if (committed == candidates.end() || committed->commit_time_bound != UINT64_MAX) return;
  committed->commit_time_bound = ++clock_;
  const auto is_superseded = [&](const Candidate& candidate) { return candidate.commit_time_bound < sequence; };
  candidates.erase(std::remove_if(candidates.begin(), candidates.end(), is_superseded), candidates.end());
  blocks_[block_index].min_sequence = candidates.front().sequence;
}

}  // namespace rowan
