// Timers ordered by deadline, and by start order for equal deadlines. An indexed binary heap: adding a timer that is
// later than most is O(1), cancelling is O(log n), and neither allocates once the tables have grown.
#pragma once

#include <cstdint>
#include <functional>
#include <vector>

#include "base/units.h"

namespace rowan {

class TimerQueue {
 public:
  uint64_t Add(TimePoint deadline, std::function<void()> callback);
  // Ignores a timer that has been cancelled or taken.
  void Cancel(uint64_t id);
  // TimePoint::max() if there is no timer.
  TimePoint GetEarliestDeadline() const { return heap_.empty() ? TimePoint::max() : heap_.front().deadline; }
  // Removes the earliest timer, which must exist, and returns its callback.
  std::function<void()> TakeEarliest() { return Remove(0); }
  size_t size() const { return heap_.size(); }

 private:
  struct Node {
    auto operator<=>(const Node&) const = default;

    TimePoint deadline;
    uint64_t sequence;
    uint32_t slot_index;
  };
  struct Slot {
    std::function<void()> callback;
    uint32_t heap_index = 0;
    uint32_t generation = 1;  // The upper half of the id; it changes when the slot is freed.
  };

  std::function<void()> Remove(size_t heap_index);
  // Fills the vacant `heap_index` with `node`, and restores the heap order.
  void Sift(size_t heap_index, Node node);
  void Store(size_t heap_index, Node node);

  std::vector<Node> heap_;
  std::vector<Slot> slots_;
  std::vector<uint32_t> free_slot_indexes_;
  uint64_t next_sequence_ = 0;
};

}  // namespace rowan
