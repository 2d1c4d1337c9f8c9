#include "store/catch_up_tracker.h"

namespace rowan {

// A save may lag or fail: an older record either has another index_id or names more groups.
CatchUpTracker::CatchUpTracker(const StoreContext& context)
    : context_(context), saver_(context.runtime, "lost_groups", 100ms, [this] { return EncodeToString(record_); }) {}

Task<Status> CatchUpTracker::Load() {
  ROWAN_CO_ASSIGN_OR_RETURN(record_, co_await saver_.Load<Record>());
  co_return Status();
}

void CatchUpTracker::Refresh() {
  const bool is_index_new = record_.index_id != context_.log.index_id();
  if (incarnation_ != 0 && !is_index_new) return;
  incarnation_ = context_.runtime.GetRandom() | 1;
  incomplete_groups_.clear();
  for (PlacementGroupId group(1); context_.FindGroup(group) != nullptr; ++group) {
    if (context_.HoldsGroup(group)) incomplete_groups_.insert(group);
  }
  if (is_index_new) record_ = {context_.log.index_id(), incomplete_groups_};
  std::erase_if(record_.lost_groups, [this](PlacementGroupId group) { return IsComplete(group); });
  saver_.ScheduleSave();
}

void CatchUpTracker::MarkComplete(PlacementGroupId group) {
  incomplete_groups_.erase(group);
  if (record_.lost_groups.erase(group) > 0) saver_.ScheduleSave();
}

}  // namespace rowan
