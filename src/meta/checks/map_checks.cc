#include "meta/checks/map_checks.h"

#include "volume/shard/map_checker.h"

namespace rowan {
namespace {

// Each running check keeps RocksDB from dropping replaced records.
constexpr size_t kMaxRunningCheckCount = 4;
constexpr size_t kMaxKeptCheckCount = 64;

Task<> RunCheck(WriteBehindStore& store, std::shared_ptr<volume::MapChecker> checker,
                std::function<void(volume::MapChecker&)> on_finished) {
  while (!checker->is_finished()) {
    const Status status = co_await store.RunOffLoop([checker] { return checker->CheckNextPage(); });
    if (!status.ok()) co_return store.SetError(status);
  }
  on_finished(*checker);
}

}  // namespace

void MapChecks::StartCheck(uint64_t check_id, VolumeId volume) {
  state_.FlushCaches();
  Check& check = checks_[check_id];
  check.task.Spawn(RunCheck(store_, std::make_shared<volume::MapChecker>(store_.CreateSnapshot(), volume),
                            [this, &check, volume](volume::MapChecker& checker) {
                              check.summary = checker.summary();
                              check.incomplete_inodes = checker.TakeIncompleteInodes();
                              if (!volume) defect_count_ = check.summary->defect_count;
                            }));
}

Status MapChecks::StartVolumeCheck(uint64_t check_id, VolumeId volume) {
  if (checks_.contains(check_id)) return {};
  const auto is_running = [](const auto& entry) { return !entry.second.summary; };
  if (static_cast<size_t>(std::ranges::count_if(checks_, is_running)) >= kMaxRunningCheckCount) {
    return MakeError(ErrorCode::kUnavailable, "{} other checks of the shard are running", kMaxRunningCheckCount);
  }
  if (checks_.size() >= kMaxKeptCheckCount) {
    std::erase_if(checks_, [&](const auto& entry) { return !is_running(entry) && entry.first != shard_check_id_; });
  }
  StartCheck(check_id, volume);
  return {};
}

void MapChecks::StartShardCheck(uint64_t check_id) {
  checks_.erase(std::exchange(shard_check_id_, check_id));
  StartCheck(check_id, VolumeId());
}

Result<std::optional<MapSummary>> MapChecks::GetSummary(uint64_t check_id) const {
  const auto found = checks_.find(check_id);
  if (found == checks_.end()) return MakeError(ErrorCode::kNotFound, "this member has not begun check {}", check_id);
  return found->second.summary;
}

Result<std::vector<InodeId>> MapChecks::GetIncompleteInodes(uint64_t check_id) const {
  ROWAN_RETURN_IF_ERROR(GetSummary(check_id));
  return checks_.at(check_id).incomplete_inodes;
}

void MapChecks::DiscardStore() {
  store_.SetError(MakeError(ErrorCode::kCorrupt, "its records differ from those of a more complete replica"));
}

}  // namespace rowan
