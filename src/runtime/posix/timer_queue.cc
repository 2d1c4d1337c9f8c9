#include "runtime/posix/timer_queue.h"

#include <utility>

namespace rowan {

uint64_t TimerQueue::Add(TimePoint deadline, std::function<void()> callback) {
  if (free_slot_indexes_.empty()) {
    free_slot_indexes_.push_back(static_cast<uint32_t>(slots_.size()));
    slots_.emplace_back();
  }
  const uint32_t slot_index = free_slot_indexes_.back();
  free_slot_indexes_.pop_back();
  slots_[slot_index].callback = std::move(callback);
  heap_.emplace_back();
  Sift(heap_.size() - 1, {deadline, next_sequence_++, slot_index});
  return uint64_t{slots_[slot_index].generation} << 32 | slot_index;
}

void TimerQueue::Cancel(uint64_t id) {
  const auto slot_index = static_cast<uint32_t>(id);
  if (slot_index < slots_.size() && slots_[slot_index].generation == id >> 32) Remove(slots_[slot_index].heap_index);
}

std::function<void()> TimerQueue::Remove(size_t heap_index) {
  const uint32_t slot_index = heap_[heap_index].slot_index;
  const Node last = heap_.back();
  heap_.pop_back();
  if (heap_index < heap_.size()) Sift(heap_index, last);
  ++slots_[slot_index].generation;
  free_slot_indexes_.push_back(slot_index);
  return std::exchange(slots_[slot_index].callback, nullptr);
}

void TimerQueue::Sift(size_t heap_index, Node node) {
  while (heap_index > 0 && node < heap_[(heap_index - 1) / 2]) {
    Store(heap_index, heap_[(heap_index - 1) / 2]);
    heap_index = (heap_index - 1) / 2;
  }
  for (size_t child = 2 * heap_index + 1; child < heap_.size(); child = 2 * heap_index + 1) {
    if (child + 1 < heap_.size() && heap_[child + 1] < heap_[child]) ++child;
    if (node < heap_[child]) break;
    Store(heap_index, heap_[child]);
    heap_index = child;
  }
  Store(heap_index, node);
}

void TimerQueue::Store(size_t heap_index, Node node) {
  heap_[heap_index] = node;
  slots_[node.slot_index].heap_index = static_cast<uint32_t>(heap_index);
}

}  // namespace rowan
