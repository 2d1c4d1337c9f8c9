#include "meta/reclamation/recoding_scanner.h"

#include "meta/reclamation/recoding_rules.h"
#include "payload/storage_classes.h"
#include "store_client/range_rewrite.h"

namespace rowan {
namespace {

constexpr size_t kObjectsPerPage = 512;
constexpr size_t kMaxBatchObjects = 2048;
constexpr size_t kMaxCandidates = 8 * kMaxBatchObjects;

// The object that has the bytes of `usage.object`.
const ObjectId& GetBackingObject(const ObjectUsage& usage) {
  return usage.forward ? usage.forward->object : usage.object;
}

}  // namespace

void RecodingScanner::Update(ShardState& state, RecodingGoal goal, TimePoint now, bool is_forced) {
  const Result<VolumeSummary> summary = state.queries().GetVolumeSummary(volume_);
  if (!summary.ok()) return;
  if (std::exchange(version_, summary->version) != summary->version) {
    change_time_ = now;
    is_version_scanned_ = false;
  }
  const RecodingGoal previous_goal = std::exchange(goal_, goal);
  const std::vector<PlacementGroup>& groups = cluster_.topology().placement_groups;
  const size_t previous_closed_count =
      std::exchange(closed_group_count_, std::ranges::count_if(groups, &PlacementGroup::is_closed));
  // A drain waits for the objects of such groups.
  has_closing_groups_ = std::ranges::any_of(groups, [](const PlacementGroup& group) {
    return group.is_closed && !group.stores.empty() && group.storage_class.empty();
  });
  is_forced |= has_closing_groups_;
  if (previous_goal == RecodingGoal()) {
    aging_ = state.garbage().GetSealPoint();
    aging_start_time_ = now;
  } else if (previous_goal != goal || previous_closed_count != closed_group_count_) {
    pass_.reset();
    Restart();
    is_forced |= previous_goal.data_fragment_count != goal.data_fragment_count;
  }
  if (pass_ || (retry_time_ && now < *retry_time_ && !is_forced)) return;
  if (std::exchange(retry_time_, std::nullopt)) {
    scanned_ = previously_scanned_;
    is_version_scanned_ = false;
  } else {
    retry_delay_ = {};
  }
  const auto [target_bytes, garbage_bytes] = state.garbage().GetForwardTotals(volume_);
  scanned_target_garbage_ = std::min(scanned_target_garbage_, garbage_bytes);
  if (garbage_bytes - scanned_target_garbage_ > target_bytes / kTargetGarbageDivisor) {
    scanned_target_garbage_ = garbage_bytes;
    Restart();
  }
  if (std::exchange(balancer_revision_, balancer_.revision()) != balancer_.revision()) {
    Restart();
  }
  if (is_forced) {
    forced_pass_time_ = now;
  }

  const bool is_quiet = now - change_time_ >= options_.recoding_quiet_period;
  if (is_forced || (is_quiet && !is_version_scanned_)) {
    pass_ = {state.garbage().GetSealPoint()};
    is_version_scanned_ = is_quiet;
  } else if (!is_quiet && now - aging_start_time_ >= options_.recoding_age) {
    pass_ = {aging_};
  } else {
    return;
  }
  aging_ = state.garbage().GetSealPoint();
  aging_start_time_ = now;
  previously_scanned_ = scanned_;
}

void RecodingScanner::Restart() {
  scanned_.reset();
  previously_scanned_.reset();
  is_version_scanned_ = false;
}

bool RecodingScanner::NeedsPage() const { return !pass_->has_listed_all && candidates_.size() < kMaxCandidates; }

Result<std::vector<ObjectUsage>> RecodingScanner::ReadPage(ShardState& state) const {
  return state.garbage().ListObjects({.volume = volume_, .after = pass_->cursor}, kObjectsPerPage);
}

size_t RecodingScanner::TouchBatch(ShardState& state, size_t max_bytes) const {
  if (NeedsPage()) {
    const Result<std::vector<ObjectUsage>> page = ReadPage(state);
    if (!page.ok()) {
      return 0;
    }
    for (const ObjectUsage& usage : *page) {
      ShouldRecode(state, usage);
    }
    return page->size();
  }
  size_t object_count = 0;
  size_t batch_bytes = 0;
  for (const auto& [key, size] : candidates_) {
    state.garbage().FindObject(key.second);
    batch_bytes += size;
    if (++object_count == kMaxBatchObjects || batch_bytes >= max_bytes) {
      break;
    }
  }
  return object_count;
}

std::vector<ObjectRange> RecodingScanner::TakeBatch(ShardState& state, size_t max_bytes) {
  if (NeedsPage()) {
    ListPage(state);
    return {};
  }
  std::vector<ObjectRange> batch;
  size_t batch_bytes = 0;
  for (auto next = candidates_.begin(); next != candidates_.end() && batch.size() < kMaxBatchObjects;
       next = candidates_.erase(next)) {
    if (!batch.empty() && batch_bytes + next->second > max_bytes) break;
    // It may have died or been recoded since it was listed.
    const std::optional<ObjectUsage> usage = state.garbage().FindObject(next->first.second);
    if (usage && (ShouldRecode(state, *usage) || ShouldRebalance(state, *usage))) {
      batch_bytes += batch.emplace_back(usage->object, 0, usage->size).length;
      last_taken_object_ = GetBackingObject(*usage);
      balancer_.RecordRemoval(last_taken_object_.placement, usage->size);
    }
  }
  if (!candidates_.empty() || !pass_->has_listed_all) return batch;
  scanned_ = std::exchange(pass_, std::nullopt)->cold;
  if (goal_.data_fragment_count == 1 || has_closing_groups_ ||
      batch_bytes >= kRewritePayloadOptions.min_coded_object_bytes) {
    return batch;
  }
  ReturnBatch(state, batch);
  return {};
}

void RecodingScanner::ReturnBatch(ShardState& state, std::span<const ObjectRange> batch) {
  for (const ObjectRange& range : batch) {
    if (const std::optional<ObjectUsage> usage = state.garbage().FindObject(range.object)) AddCandidate(*usage);
  }
}

void RecodingScanner::AddCandidate(const ObjectUsage& usage) {
  candidates_[{GetBackingObject(usage), usage.object}] = usage.size;
}

void RecodingScanner::RecordFailure(TimePoint now) {
  // An object that is lost fails in every pass, so the passes become rare.
  if (!retry_time_) retry_delay_ = std::min(2 * retry_delay_ + options_.compaction_interval, options_.recoding_age);
  retry_time_ = now + retry_delay_;
}

void RecodingScanner::ListPage(ShardState& state) {
  const Result<std::vector<ObjectUsage>> page = ReadPage(state);
  pass_->has_listed_all = !page.ok() || page->size() < kObjectsPerPage;
  if (!page.ok() || page->empty()) return;
  for (const ObjectUsage& usage : *page) {
    if ((scanned_ && scanned_->IsSealed(usage.object)) ||
        !(ShouldRecode(state, usage) || ShouldRebalance(state, usage))) {
      continue;
    }
    if (pass_->cold.IsSealed(usage.object)) {
      AddCandidate(usage);
    } else {
      is_version_scanned_ = false;
    }
  }
  // Skips the rest of a run of objects that are scanned already, or not yet cold.
  ObjectId cursor = page->back().object;
  const bool is_cold = pass_->cold.IsSealed(cursor);
  if (!is_cold || (scanned_ && scanned_->IsSealed(cursor))) {
    cursor.sequence = (is_cold ? scanned_->GetWatermark(cursor.generation) : UINT64_MAX) - 1;
    cursor.placement = Placement(UINT32_MAX);
  }
  pass_->cursor = cursor;
}

bool RecodingScanner::ShouldRebalance(ShardState& state, const ObjectUsage& usage) {
  if (!balancer_.is_balancing() || usage.is_forward_target || goal_.only_empties_closed_groups) {
    return false;
  }
  // A target frees its space only when all of its objects have left.
  const std::optional<ObjectUsage> backing = usage.forward ? state.garbage().FindObject(usage.forward->object) : usage;
  return backing && (backing->object == last_taken_object_ ||
                     balancer_.ShouldMove(backing->object.placement, backing->size, goal_.data_fragment_count));
}

bool RecodingScanner::ShouldRecode(ShardState& state, const ObjectUsage& usage) const {
  if (usage.is_forward_target) return false;
  const Placement placement = GetBackingObject(usage).placement;
  const PlacementGroup* group = FindPlacementGroup(cluster_.topology(), placement.group());
  if (group != nullptr && !group->storage_class.empty()) return false;
  if (group != nullptr && group->is_closed) return true;
  if (goal_.only_empties_closed_groups) return false;
  if (IsLayoutOutdated(GetBackingObject(usage), goal_.data_fragment_count)) return true;
  const std::optional<ObjectUsage> target =
      usage.forward ? state.garbage().FindObject(usage.forward->object) : std::nullopt;
  return target && static_cast<double>(target->referenced_bytes) < kMinTargetUtilization * target->size;
}

}  // namespace rowan
