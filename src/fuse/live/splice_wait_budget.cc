#include "fuse/live/splice_wait_budget.h"

#include <algorithm>

namespace rowan {
namespace {

// Only the part of a wait beyond kFreeDuration counts. The budget regains 1 / kRefillFactor of the time that passes.
constexpr Duration kFreeDuration = 10ms;
constexpr Duration kCapacity = 4s;
constexpr int kRefillFactor = 4;
constexpr size_t kMaxInodeCount = 4096;

}  // namespace

SpliceWaitBudget::SpliceWaitBudget() : budgets_(kMaxInodeCount) {}

bool SpliceWaitBudget::IsExhausted(InodeId inode, TimePoint now) {
  const Budget* const budget = budgets_.Find(inode);
  return budget != nullptr && budget->refill_time > now + kRefillFactor * kCapacity;
}

void SpliceWaitBudget::RecordWait(InodeId inode, TimePoint start_time, TimePoint end_time) {
  const Budget* const known = budgets_.Find(inode);
  const Budget budget = known != nullptr ? *known : Budget{start_time, start_time};
  const TimePoint charge_start_time = std::max(start_time + kFreeDuration, budget.last_wait_end_time);
  if (end_time <= charge_start_time) return;
  const Duration refill_duration = kRefillFactor * (end_time - charge_start_time);
  budgets_.Insert(inode, {std::max(budget.refill_time, charge_start_time) + refill_duration, end_time});
}

}  // namespace rowan
