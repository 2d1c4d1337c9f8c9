#include "fuse/transactions/view_table.h"

#include <algorithm>

#include "fuse/live/node_map.h"

namespace rowan {
namespace {

constexpr uint32_t kMaxSlot = NodeMap::kVolumeIndexLimit - 1;
constexpr size_t kMinRemovalInterval = 64;  // In added views.
// The reply to a lookup may still be on its way to the kernel.
constexpr Duration kMinViewLifetime = 10s;

}  // namespace

ViewTable::ViewTable(RetainedMemory& memory, std::function<bool(uint64_t)> is_node_cached)
    : memory_(memory), is_node_cached_(std::move(is_node_cached)) {
  for (RetainedRecord& record : memory.TakeInheritedRecords(RecordKind::kTransactionView)) {
    const auto state = record.Load<RetainedView>();
    InsertView(state, std::move(record));
    last_slot_ = std::max(last_slot_, state.slot);
  }
}

ViewTable::View& ViewTable::InsertView(const RetainedView& state, RetainedRecord record) {
  slots_by_id_[{state.volume_index, state.id}] = state.slot;
  // A tag repeats only after its transaction has ended.
  uint32_t& tag_slot = slots_by_tag_[{state.volume_index, GetBranchTag(state.root)}];
  View* const other_view = FindViewBySlot(tag_slot);
  View& view = views_.emplace(state.slot, View{state, std::move(record)}).first->second;
  const bool is_newer = other_view == nullptr || other_view->state.id < state.id;
  if (is_newer) tag_slot = state.slot;
  if (other_view != nullptr) (is_newer ? *other_view : view).state.has_ended = true;
  if (state.job_handle != 0) job_slots_.insert(state.slot);
  return view;
}

Result<ViewTable::View*> ViewTable::AddView(RetainedView state, TimePoint now) {
  if (View* const view = FindView(state.volume_index, state.id)) {
    // Another process may have looked the name up before the reply to the job's begin.
    if (state.job_handle != 0) {
      view->state.job_handle = state.job_handle;
      view->state.covered_path = state.covered_path;
      view->state.job_tag = state.job_tag;
      view->state.followed_symlinks = state.followed_symlinks;
      view->Store();
      job_slots_.insert(view->state.slot);
    }
    return view;
  }
  if (views_.size() >= std::min<size_t>(2 * remaining_view_count_ + kMinRemovalInterval, kMaxSlot)) {
    RemoveForgottenViews(now);
  }
  if (views_.size() >= kMaxSlot) {
    return MakeError(ErrorCode::kNoSpace, "the kernel still uses the views of {} transactions", kMaxSlot);
  }
  do {
    last_slot_ = last_slot_ % kMaxSlot + 1;
  } while (views_.contains(last_slot_));
  state.slot = last_slot_;
  View& view = InsertView(state, RetainedRecord(&memory_, RecordKind::kTransactionView));
  view.last_use_time = now;
  view.Store();
  return &view;
}

void ViewTable::RemoveForgottenViews(TimePoint now) {
  absl::erase_if(views_, [&](const auto& entry) {
    const RetainedView& state = entry.second.state;
    if (state.job_handle != 0 || (state.is_kept && !state.has_ended) ||
        now < entry.second.last_use_time + kMinViewLifetime ||
        is_node_cached_(NodeMap::GetViewNode(state.slot, state.root)) ||
        is_node_cached_(NodeMap(state.volume_index, kRootInode, this).GetAliasNode(state.root, /*sequence=*/0))) {
      return false;
    }
    slots_by_id_.erase({state.volume_index, state.id});
    const BranchTag tag = GetBranchTag(state.root);
    if (FindSlot(state.volume_index, tag) == state.slot) slots_by_tag_.erase({state.volume_index, tag});
    return true;
  });
  remaining_view_count_ = views_.size();
}

ViewTable::View* ViewTable::FindView(uint32_t volume_index, TransactionId id) {
  const auto found = slots_by_id_.find({volume_index, id});
  return found != slots_by_id_.end() ? FindViewBySlot(found->second) : nullptr;
}

ViewTable::View* ViewTable::FindViewBySlot(uint32_t slot) {
  const auto found = views_.find(slot);
  return found != views_.end() ? &found->second : nullptr;
}

uint32_t ViewTable::FindSlot(uint32_t volume_index, BranchTag tag) const {
  const auto found = slots_by_tag_.find({volume_index, tag});
  return found != slots_by_tag_.end() ? found->second : 0;
}

bool ViewTable::HasViews(uint32_t volume_index) const {
  return std::ranges::any_of(views_,
                             [&](const auto& entry) { return entry.second.state.volume_index == volume_index; });
}

std::vector<ViewTable::View*> ViewTable::ListJobViews(uint32_t volume_index) {
  std::vector<View*> job_views;
  for (const uint32_t slot : job_slots_) {
    if (View& view = views_.at(slot); view.state.volume_index == volume_index) job_views.push_back(&view);
  }
  return job_views;
}

void ViewTable::RemoveJobHandle(View& view) {
  view.state.job_handle = 0;
  // Without them, a mount of 0.5 can decode the record again.
  view.state.job_tag = 0;
  view.state.followed_symlinks.clear();
  view.Store();
  job_slots_.erase(view.state.slot);
}

}  // namespace rowan
