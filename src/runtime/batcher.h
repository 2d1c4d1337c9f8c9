// Turns concurrent single requests into batches, with few batches in flight. An idle Batcher adds no delay; under load
// the open batch grows while it waits for a slot, so the message rate stays bounded.
//
// A batch is closed before its sender starts, so whatever the sender does begins after every item was submitted (I5).
#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "runtime/batch_gate.h"

namespace rowan {

struct BatcherOptions {
  size_t max_in_flight = 2;
  // A batch exceeds this only if it has a single item.
  size_t max_batch_cost = 1024;
  // From a batch's first item to its outcome. It also bounds the queue: a batch that waits longer fails.
  Duration timeout = 1500ms;
  // The least time between the starts of two batches.
  Duration min_interval{};
  // If not zero, a batch that has been in flight for this long no longer counts against `max_in_flight`. So batches
  // that wait for something of their own do not stop the others, and the message rate stays bounded.
  Duration slot_timeout{};
};

// `Outcome` is constructible from the Status with which a whole batch fails.
template <typename Item, typename Outcome>
class Batcher {
 public:
  // Returns one outcome per item, within the given time.
  using Sender = std::function<Task<Result<std::vector<Outcome>>>(std::vector<Item>, Duration)>;

  // With a `gate`, a batch that is not full waits until that releases its first item.
  Batcher(Runtime& runtime, BatcherOptions options, Sender sender, BatchGate* gate = nullptr)
      : runtime_(runtime), options_(options), sender_(std::move(sender)), gate_(gate), slots_(options.max_in_flight) {}

  // Cancelling the task does not withdraw the item.
  Task<Outcome> Submit(Item item, size_t cost = 1) {
    const size_t index = AddItem(std::move(item), cost);
    const std::shared_ptr<Batch> batch = open_batch_;
    co_await batch->completed.Wait();
    ROWAN_CO_RETURN_IF_ERROR(batch->outcomes);
    co_return std::move((*batch->outcomes)[index]);
  }

  void SetMinInterval(Duration interval) { options_.min_interval = interval; }

 private:
  struct Batch {
    std::vector<Item> items;
    size_t cost = 0;
    Result<std::vector<Outcome>> outcomes;
    WaitQueue completed;
  };

  // Returns the item's index in the open batch.
  size_t AddItem(Item&& item, size_t cost) {
    const bool is_full = open_batch_ != nullptr && open_batch_->cost + cost > options_.max_batch_cost;
    if (gate_ != nullptr && is_full) gate_->Open();
    const uint64_t opening_number = gate_ != nullptr ? gate_->AddItem() : 0;
    if (open_batch_ == nullptr || is_full) {
      open_batch_ = std::make_shared<Batch>();
      open_batch_->items.reserve(last_item_count_);
      tasks_.Spawn(SendBatch(open_batch_, runtime_.Now() + options_.timeout, opening_number));
    }
    open_batch_->items.push_back(std::move(item));
    open_batch_->cost += cost;
    return open_batch_->items.size() - 1;
  }

  Task<> SendBatch(std::shared_ptr<Batch> batch, TimePoint deadline, uint64_t opening_number) {
    if (gate_ != nullptr) co_await gate_->WaitForOpening(opening_number);
    co_await runtime_.WaitForEndOfTurn();
    Semaphore::Permit slot = co_await slots_.Acquire();
    // A full batch does not wait, so that the interval cannot limit the throughput.
    while (open_batch_ == batch && runtime_.Now() < last_start_time_ + options_.min_interval) {
      co_await runtime_.Sleep(last_start_time_ + options_.min_interval - runtime_.Now());
    }
    if (open_batch_ == batch) open_batch_ = nullptr;
    const size_t item_count = last_item_count_ = batch->items.size();
    const TimePoint start_time = last_start_time_ = runtime_.Now();
    if (const Duration remaining = deadline - start_time; remaining > Duration::zero()) {
      TaskGroup slot_expiry;
      if (options_.slot_timeout > Duration::zero()) slot_expiry.Spawn(ExpireSlot(slot));
      batch->outcomes = co_await sender_(std::move(batch->items), remaining);
    } else {
      batch->outcomes = MakeError(ErrorCode::kUnavailable, "request timed out in a queue");
    }
    if (batch->outcomes.ok() && batch->outcomes->size() != item_count) {
      batch->outcomes =
          MakeError(ErrorCode::kOutcomeUnknown, "{} outcomes for {} items", batch->outcomes->size(), item_count);
    }
    batch->completed.NotifyAll();
  }

  Task<> ExpireSlot(Semaphore::Permit& slot) {
    co_await runtime_.Sleep(options_.slot_timeout);
    slot = {};
  }

  Runtime& runtime_;
  BatcherOptions options_;
  Sender sender_;
  BatchGate* const gate_;
  Semaphore slots_;
  std::shared_ptr<Batch> open_batch_;
  size_t last_item_count_ = 0;
  TimePoint last_start_time_ = TimePoint::min();
  TaskGroup tasks_;
};

}  // namespace rowan
