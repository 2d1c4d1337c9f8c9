// Virtual time, the event queue and the random source of one simulation. Events run in order of time, then of creation.
#pragma once

#include <cstdint>
#include <functional>
#include <string_view>
#include <vector>

#include "base/units.h"

namespace rowan::simulator {

class Scheduler {
 public:
  // Never zero.
  using EventId = uint64_t;

  explicit Scheduler(uint64_t seed) : random_state_(seed) {}

  // Time since the start of the simulation.
  Duration now() const { return now_; }

  // `host_name` labels the log messages of `callback`, and outlives the event.
  EventId Schedule(Duration time, std::string_view host_name, std::function<void()> callback);
  // Ignores an event that has run.
  void Cancel(EventId id);
  // Runs the next event and the tasks that it wakes. If none is due by `deadline`, advances to it and returns false.
  bool RunNextEvent(Duration deadline);
  std::string_view current_host_name() const { return current_host_name_; }

  uint64_t GetRandom();
  // Uniform in [0, bound); 0 if bound is 0.
  uint64_t GetRandomBelow(uint64_t bound) { return bound == 0 ? 0 : GetRandom() % bound; }
  bool DrawBoolean(double probability);
  // Uniform between a tenth of `max_latency` and all of it.
  Duration DrawLatency(Duration max_latency);

  void AddToTrace(uint64_t value);
  uint64_t trace_hash() const { return trace_hash_; }

 private:
  // An EventId is a sequence number above the index of its slot.
  static constexpr int kSlotBits = 24;

  struct Slot {
    EventId id = 0;
    std::string_view host_name;
    std::function<void()> callback;
  };
  struct HeapEntry {
    Duration time;
    EventId id;
    auto operator<=>(const HeapEntry&) const = default;
  };

  static uint32_t GetSlotIndex(EventId id) { return id & ((1U << kSlotBits) - 1); }
  bool IsPending(EventId id) const { return slots_[GetSlotIndex(id)].id == id; }
  std::function<void()> FreeEventSlot(EventId id);

  Duration now_{};
  uint64_t random_state_;
  uint64_t trace_hash_ = 0;
  uint64_t event_count_ = 0;
  std::string_view current_host_name_;
  // Includes cancelled events, until they outnumber the pending ones.
  std::vector<HeapEntry> heap_;
  std::vector<Slot> slots_;
  std::vector<uint32_t> free_slots_;
};

}  // namespace rowan::simulator
