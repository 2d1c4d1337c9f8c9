// What a simulated disk holds: for each file and key-value store, what reads return and what survives a power loss.
// Copies share their bytes. Nothing here takes time.
#pragma once

#include <deque>
#include <map>

#include "base/buffer.h"
#include "runtime/key_value_store.h"
#include "simulator/persistent_map.h"
#include "simulator/scheduler.h"

namespace rowan::simulator {

// A byte array that takes memory only where it has been written.
class SparseBytes {
 public:
  Buffer Read(uint64_t offset, size_t length) const;
  void Write(uint64_t offset, Buffer data);
  void Resize(uint64_t size);
  // The offset of the written byte number `index`, which is below allocated_bytes().
  uint64_t FindAllocatedByte(uint64_t index) const;
  void FlipBit(uint64_t offset, int bit);

  uint64_t size() const { return size_; }
  uint64_t allocated_bytes() const { return allocated_bytes_; }

 private:
  void SplitExtent(uint64_t offset);
  void EraseRange(uint64_t begin, uint64_t end);

  std::map<uint64_t, Buffer> extents_;
  uint64_t size_ = 0;
  uint64_t allocated_bytes_ = 0;
};

class FileContents {
 public:
  const SparseBytes& current() const { return current_; }
  uint64_t GetUsedBytes() const { return current_.allocated_bytes(); }
  // Counts the changes so far.
  uint64_t version() const { return version_; }

  void Write(uint64_t offset, Buffer data);
  void Truncate(uint64_t size);
  // Makes the changes up to `version` durable.
  void Sync(uint64_t version);
  // A failed sync: reads still return the unsynced changes, but a later Sync does not make them durable.
  void AbandonUnsyncedChanges(Scheduler& scheduler);
  void LosePower(Scheduler& scheduler);
  // Requires GetUsedBytes() > 0.
  void Corrupt(Scheduler& scheduler);

 private:
  // A truncation to `offset` if `data` is empty.
  struct Change {
    uint64_t offset;
    Buffer data;
    void ApplyTo(SparseBytes& bytes) const { data.empty() ? bytes.Resize(offset) : bytes.Write(offset, data); }
  };

  void AddChange(Change change);
  void ApplyRandomSectors(const Change& change, Scheduler& scheduler);

  SparseBytes current_;
  SparseBytes durable_;
  std::deque<Change> unsynced_;
  uint64_t version_ = 0;
};

class StoreContents {
 public:
  const PersistentMap& current() const { return states_.rbegin()->second; }
  uint64_t GetUsedBytes() const { return current().total_bytes(); }
  // Counts the batches so far.
  uint64_t version() const { return states_.rbegin()->first; }

  void Write(std::vector<KeyValueUpdate> updates, Scheduler& scheduler);
  // Makes the batches up to `version` durable.
  void Sync(uint64_t version);
  void LosePower(Scheduler& scheduler);
  // Requires GetUsedBytes() > 0.
  void Corrupt(Scheduler& scheduler);

 private:
  // The states that a power loss may leave, by version.
  std::map<uint64_t, PersistentMap> states_ = {{0, {}}};
};

}  // namespace rowan::simulator
