#include "simulator/scheduler.h"

#include <algorithm>

#include "runtime/task.h"

namespace rowan::simulator {
namespace {

// SplitMix64. The distributions of <random> differ between standard libraries, and a seed must not.
constexpr uint64_t kRandomIncrement = 0x9e3779b97f4a7c15;

uint64_t MixBits(uint64_t value) {
  value = (value ^ (value >> 30)) * 0xbf58476d1ce4e5b9;
  value = (value ^ (value >> 27)) * 0x94d049bb133111eb;
  return value ^ (value >> 31);
}

}  // namespace

Scheduler::EventId Scheduler::Schedule(Duration time, std::string_view host_name, std::function<void()> callback) {
  if (free_slots_.empty()) {
    ROWAN_CHECK(slots_.size() < (1U << kSlotBits));
    free_slots_.push_back(slots_.size());
    slots_.emplace_back();
  }
  const EventId id = (++event_count_ << kSlotBits) | free_slots_.back();
  free_slots_.pop_back();
  slots_[GetSlotIndex(id)] = {id, host_name, std::move(callback)};
  heap_.push_back({std::max(time, now_), id});
  std::ranges::push_heap(heap_, std::greater());
  return id;
}

void Scheduler::Cancel(EventId id) {
  if (id == 0 || !IsPending(id)) return;
  FreeEventSlot(id);
  if (heap_.size() <= 2 * slots_.size()) return;
  std::erase_if(heap_, [this](const HeapEntry& entry) { return !IsPending(entry.id); });
  std::ranges::make_heap(heap_, std::greater());
}

std::function<void()> Scheduler::FreeEventSlot(EventId id) {
  free_slots_.push_back(GetSlotIndex(id));
  return std::exchange(slots_[GetSlotIndex(id)], {}).callback;
}

bool Scheduler::RunNextEvent(Duration deadline) {
  while (!heap_.empty() && heap_.front().time <= deadline) {
    const HeapEntry next = heap_.front();
    std::ranges::pop_heap(heap_, std::greater());
    heap_.pop_back();
    if (!IsPending(next.id)) continue;
    now_ = next.time;
    AddToTrace(now_.count() ^ next.id);
    current_host_name_ = slots_[GetSlotIndex(next.id)].host_name;
    FreeEventSlot(next.id)();
    RunReadyTasks();
    current_host_name_ = {};
    return true;
  }
  now_ = std::max(now_, deadline);
  return false;
}

uint64_t Scheduler::GetRandom() { return MixBits(random_state_ += kRandomIncrement); }

bool Scheduler::DrawBoolean(double probability) {
  return probability > 0 && static_cast<double>(GetRandom() >> 11) * 0x1p-53 < probability;
}

Duration Scheduler::DrawLatency(Duration max_latency) {
  return max_latency - Duration(GetRandomBelow(max_latency.count() - max_latency.count() / 10));
}

void Scheduler::AddToTrace(uint64_t value) { trace_hash_ = MixBits(trace_hash_ + kRandomIncrement + value); }

}  // namespace rowan::simulator
