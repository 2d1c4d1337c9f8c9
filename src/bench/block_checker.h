// Checks the reads of one volume's 4 KiB blocks against this process's writes, in real time and without a history.
// Thread-safe; a read of a block with no concurrent write takes no lock.
//
// Each block names its index and its write, and its content follows from both. Write A is superseded once a write that
// started after A was acknowledged or read has itself been acknowledged or read. A read that starts later must not
// return A. It never raises a false alarm. Of other processes' writes, whose times are unknown, the checker
// remembers only the last superseded one of each block.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <array>
#include <atomic>
#include <mutex>
#include <span>
#include <vector>

#include "base/status.h"
#include "base/units.h"

namespace rowan {

inline constexpr size_t kLoadBlockBytes = 4 * kKiB;

struct BlockHeader {
  uint64_t block_index = 0;
  uint64_t writer = 0;    // Random, one per process.
  uint64_t sequence = 0;  // 0 for the prefill.
};

void FillBlock(const BlockHeader& header, std::span<char> block);
// Fails unless `block` is one whole write to `block_index`.
Result<BlockHeader> ParseBlock(uint64_t block_index, std::string_view block);

class BlockChecker {
 public:
  struct PendingWrite {
    BlockHeader header;
    uint64_t preceding_foreign_write = 0;
  };
  struct PendingRead {
    uint64_t block_index = 0;
    uint64_t min_sequence = 0;
    uint64_t superseded_foreign_write = 0;
  };

  // The prefill of `prefill_writer` must have finished.
  BlockChecker(uint64_t block_count, uint64_t writer, uint64_t prefill_writer)
      : writer_(writer), prefill_writer_(prefill_writer), blocks_(block_count) {}

  PendingWrite BeginWrite(uint64_t block_index);
  // Only for an acknowledged write; any other may apply at any time.
  void FinishWrite(const PendingWrite& write);
  PendingRead BeginRead(uint64_t block_index) const;
  Status FinishRead(const PendingRead& read, std::string_view data);

 private:
  struct Block {
    // Every own write below it is superseded.
    std::atomic<uint64_t> min_sequence = 0;
    // Content seeds of other processes' writes.
    std::atomic<uint64_t> last_foreign_write = 0;
    std::atomic<uint64_t> superseded_foreign_write = 0;
  };
  // An own write that is not superseded. Its sequence is its start time on clock_.
  struct Candidate {
    uint64_t sequence = 0;
    uint64_t commit_time_bound = UINT64_MAX;
  };
  struct Partition {
    std::mutex mutex;
    absl::flat_hash_map<uint64_t, absl::InlinedVector<Candidate, 2>> candidates;
  };

  void RecordCommit(uint64_t block_index, uint64_t sequence);
  Partition& GetPartition(uint64_t block_index) { return partitions_[block_index % partitions_.size()]; }

  const uint64_t writer_;
  const uint64_t prefill_writer_;
  std::vector<Block> blocks_;
  std::atomic<uint64_t> clock_ = 0;
  std::array<Partition, 256> partitions_;
};

}  // namespace rowan
