#include "volume/backup/snapshot_schedule.h"

#include <fmt/chrono.h>

#include "volume/branch/transactions.h"
#include "volume/operations/snapshots.h"

namespace rowan::volume {
namespace {

// The names have whole seconds.
constexpr Duration kMinInterval = 1s;
constexpr uint32_t kMaxKeepCount = 4096;

// A mirror leaves the usual names to the copies of its source's snapshots.
std::string MakeScheduledName(bool is_mirror, WallTime time) {
  return fmt::format("{}-{:%Y-%m-%dT%H%M%SZ}", is_mirror ? "standby" : "auto", fmt::gmtime(time / 1s));
}

}  // namespace

Status SetSnapshotSchedule(const OperationContext& context, Duration interval, uint32_t keep_count) {
  LiveVolume& volume = context.volume;
  std::optional<SnapshotSchedule>& schedule = volume.header.backup.schedule;
  if (interval == Duration::zero() && keep_count == 0) {
    schedule.reset();
    return {};
  }
  if (interval < kMinInterval) {
    return MakeError(ErrorCode::kInvalidArgument, "the interval is {:g} s, but must be at least {:g} s",
                     ConvertToSeconds(interval), ConvertToSeconds(kMinInterval));
  }
  if (keep_count == 0 || keep_count > kMaxKeepCount) {
    return MakeError(ErrorCode::kInvalidArgument, "the count to keep is {}, but must be from 1 to {}", keep_count,
                     kMaxKeepCount);
  }
  if (volume.header.backup.IsMirror() && context.feature_version < kFeatureVersion3) {
    return MakeError(ErrorCode::kReadOnly, "the volume is a mirror, and gets the scheduled snapshots of its source");
  }
  // Setting a schedule again, as configuration management does, must not displace the older snapshots.
  schedule = {interval, keep_count, schedule ? schedule->last_time : std::nullopt};
  return {};
}

Status TakeScheduledSnapshot(const OperationContext& context) {
  LiveVolume& volume = context.volume;
  std::optional<SnapshotSchedule>& schedule = volume.header.backup.schedule;
  if (!schedule || !schedule->IsDue(context.time)) {
    return {};
  }
  ROWAN_RETURN_IF_ERROR(CheckNotMerging(volume.header));
  schedule->last_time = context.time;
  std::string name = MakeScheduledName(volume.header.backup.IsMirror(), context.time);
  // No client may suppress it by taking its name or by filling the snapshot limit. kMaxKeepCount bounds the excess.
  if (context.feature_version >= kFeatureVersion3) {
    name = MakeFreeSnapshotName(volume, std::move(name));
  } else {
    ROWAN_RETURN_IF_ERROR(CheckNewSnapshot(volume, name));
  }
  AddNamedSnapshot(context, {.name = name, .creation_time = context.time, .is_scheduled = true});

  std::vector<NamedSnapshot> snapshots = LoadNamedSnapshots(volume, /*lists_deleted=*/false);
  // After a resync, the snapshots that the new source also has are its copies, and end when the source deletes them.
  const bool keeps_copies = volume.header.backup.IsMirror() && context.feature_version >= kFeatureVersion4;
  std::erase_if(snapshots, [&](const NamedSnapshot& snapshot) {
    return !snapshot.is_scheduled || (keeps_copies && snapshot.source_version);
  });
  for (size_t index = 0; index + schedule->keep_count < snapshots.size(); ++index) {
    ROWAN_RETURN_IF_ERROR(DeleteNamedSnapshot(volume, {.name = snapshots[index].name}));
  }
  return {};
}

std::optional<ScheduleProgress> GetScheduleProgress(LiveVolume& volume) {
  const std::optional<SnapshotSchedule>& schedule = volume.header.backup.schedule;
  if (!schedule || !schedule->last_time) return std::nullopt;
  ScheduleProgress progress{.next_time = (*schedule->last_time / schedule->interval + 1) * schedule->interval};
  // The volume may have been promoted or resynchronized since.
  for (const bool is_mirror : {false, true}) {
    progress.has_last_snapshot |= std::ranges::any_of(
        LoadNamedSnapshots(volume, /*lists_deleted=*/false, MakeScheduledName(is_mirror, *schedule->last_time)),
        &NamedSnapshot::is_scheduled);
  }
  return progress;
}

}  // namespace rowan::volume
