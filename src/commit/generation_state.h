// A node's current generation on one shard, and the sequences of that generation's objects that a commit may still
// name. It is thread-safe: all workers of a gateway commit under one generation, so the watermark that any of them
// sends must cover the objects of all (I13).
#pragma once

#include <absl/container/btree_set.h>

#include <atomic>
#include <memory>
#include <mutex>

#include "base/units.h"
#include "payload/placement.h"

namespace rowan {

// A cluster that is restored from a backup issues its lost generations again, while sites and buckets keep their
// objects. So the sequences of a generation begin at a value that no other use of its number has (I1). The high bits
// are `time`, so that the watermark seals the objects of an earlier use. The result is below 2^62.
uint64_t ChooseFirstSequence(WallTime time, uint64_t random_value);

class GenerationState : public std::enable_shared_from_this<GenerationState> {
 public:
  // Generation() while the node is detached.
  Generation generation() const { return generation_; }
  void BeginGeneration(Generation generation, uint64_t first_sequence);
  // Returns false, without effect, unless `generation` is the current one.
  bool EndGeneration(Generation generation);

  // A fresh object id, or null while detached. While a copy of it exists, the watermark stays at or below its sequence.
  // The caller may use `count` consecutive sequences, of which that is the first.
  std::shared_ptr<const ObjectId> ReserveObject(VolumeId volume, const PlacementChoice& choice, size_t count = 1);
  // No later commit names an object of `generation` with a lower sequence. 0 unless `generation` is the current one.
  uint64_t GetWatermark(Generation generation) const;
  void RecordCommittedWatermark(Generation generation, uint64_t watermark);
  bool IsWatermarkCommitted() const;

 private:
  struct Reservation;

  // Requires the lock.
  uint64_t GetCurrentWatermark() const { return open_sequences_.empty() ? next_sequence_ : *open_sequences_.begin(); }

  // Guards the members below, except for reads of `generation_`.
  mutable std::mutex mutex_;
  std::atomic<Generation> generation_;
  uint64_t next_sequence_ = 1;
  absl::btree_set<uint64_t> open_sequences_;
  uint64_t committed_watermark_ = 1;
};

}  // namespace rowan
