// A set of pointers, each stored beside its hash. A lookup, an insertion and the growth of the table thus read no
// object but the one that is found, and usually one cache line of the table. It is a Table for PartitionedHashTable,
// whose key is the hash.
#pragma once

#include <algorithm>
#include <cstddef>
#include <functional>
#include <utility>
#include <vector>

namespace rowan {

template <typename T>
class HashedPointerSet {
 public:
  using hasher = std::identity;

  // Returns the first element with `hash` that `is_match` accepts, or null.
  T* Find(size_t hash, auto is_match) const {
    if (slots_.empty()) return nullptr;
    for (size_t index = Wrap(hash); slots_[index].element != nullptr; index = Wrap(index + 1)) {
      if (slots_[index].hash == hash && is_match(*slots_[index].element)) return slots_[index].element;
    }
    return nullptr;
  }

  void Prefetch(size_t hash) const {
    if (slots_.empty()) return;
    __builtin_prefetch(&slots_[Wrap(hash)]);
    __builtin_prefetch(&slots_[Wrap(hash + kPrefetchedProbeCount)]);
  }

  // `element` must not be in the set.
  void Insert(size_t hash, T& element) {
    // Linear probing slows down quickly above this load.
    if (++size_ * 8 > slots_.size() * 5) {
      for (const Slot& slot : std::exchange(slots_, std::vector<Slot>(std::max(2 * slots_.size(), kMinSlotCount)))) {
        if (slot.element != nullptr) FillFreeSlot(slot);
      }
    }
    FillFreeSlot({hash, &element});
  }

  // Does nothing unless `element` was inserted with `hash`.
  void Erase(size_t hash, const T& element) {
    if (slots_.empty()) return;
    size_t free_index = Wrap(hash);
    for (; slots_[free_index].element != &element; free_index = Wrap(free_index + 1)) {
      if (slots_[free_index].element == nullptr) return;
    }
    // Later elements move back as far as their own probes reach, so the table needs no tombstones.
    for (size_t index = Wrap(free_index + 1); slots_[index].element != nullptr; index = Wrap(index + 1)) {
      if (Wrap(index - slots_[index].hash) >= Wrap(index - free_index)) {
        slots_[std::exchange(free_index, index)] = slots_[index];
      }
    }
    slots_[free_index] = {};
    --size_;
  }

 private:
  struct Slot {
    size_t hash = 0;
    T* element = nullptr;
  };
  static constexpr size_t kMinSlotCount = 4;
  static constexpr size_t kPrefetchedProbeCount = 2;

  size_t Wrap(size_t index) const { return index & (slots_.size() - 1); }
  void FillFreeSlot(const Slot& slot) {
    size_t index = Wrap(slot.hash);
    while (slots_[index].element != nullptr) index = Wrap(index + 1);
    slots_[index] = slot;
  }

  std::vector<Slot> slots_;  // Its size is 0 or a power of 2.
  size_t size_ = 0;
};

}  // namespace rowan
