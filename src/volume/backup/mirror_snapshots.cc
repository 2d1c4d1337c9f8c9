#include "volume/backup/mirror_snapshots.h"

#include "rpc/schema/snapshot_names.h"
#include "volume/operations/snapshots.h"

namespace rowan::volume {
namespace {

// As in MakeMirroredReleaseName.
constexpr std::string_view kMirroredReleasePrefix = "release-";

// It stays restorable for a day, even if the source has purged its own.
void DeleteCopy(const OperationContext& context, const std::string& name) {
  std::ignore = SetSnapshotDeleted(context, {.name = name, .is_deleted = true}, /*is_mirror_round=*/true);
}

// In `local_versions`, Version() stands for the live volume.
bool CreateCopy(const OperationContext& context, const MirroredSnapshot& source,
                std::map<Version, Version>& local_versions) {
  LiveVolume& volume = context.volume;
  if (std::optional<NamedSnapshot> existing = FindNamedSnapshot(volume, source.name);
      existing && existing->source_version) {
    if (existing->source_version == source.source_version) {
      if (std::exchange(existing->is_restored, false)) SaveNamedSnapshot(volume, *existing);
      return true;
    }
    if (existing->is_restored) return false;
    DeleteCopy(context, source.name);
  }
  const auto local = local_versions.find(source.source_version);
  // A deletion may have purged an earlier deleted snapshot.
  if (local == local_versions.end() || (local->second && !volume.map.history().HasSnapshot(local->second)) ||
      !CheckNewSnapshot(volume, source.name).ok()) {
    return false;
  }
  local->second = AddNamedSnapshot(context, {.name = source.name,
                                             .version = local->second,
                                             .creation_time = source.creation_time,
                                             .source_version = source.source_version});
  return true;
}

void DeleteUnlistedCopies(const OperationContext& context, const std::vector<MirroredSnapshot>& listed_snapshots) {
  std::set<std::string_view> names;
  for (const MirroredSnapshot& snapshot : listed_snapshots) {
    names.insert(snapshot.name);
  }
  for (const NamedSnapshot& snapshot : LoadNamedSnapshots(context.volume, /*lists_deleted=*/false)) {
    // A hidden snapshot serves this cluster's releases or mirrors, even if an earlier resync has taken it for a copy.
    const bool is_kept =
        snapshot.is_restored || (context.feature_version >= kFeatureVersion4 && IsHiddenSnapshotName(snapshot.name));
    if (snapshot.source_version && !is_kept && !names.contains(snapshot.name)) {
      DeleteCopy(context, snapshot.name);
    }
  }
}

}  // namespace

void KeepRestoredCopy(LiveVolume& volume, const std::string& name) {
  std::optional<NamedSnapshot> snapshot = FindNamedSnapshot(volume, name);
  if (!snapshot || !snapshot->source_version) return;
  snapshot->is_restored = true;
  SaveNamedSnapshot(volume, *snapshot);
}

std::map<Version, Version> LoadLocalVersions(LiveVolume& volume) {
  std::map<Version, Version> versions;
  for (const bool is_deleted : {true, false}) {
    for (const NamedSnapshot& snapshot : LoadNamedSnapshots(volume, is_deleted)) {
      if (snapshot.source_version) {
        versions[snapshot.source_version] = snapshot.version;
      }
    }
  }
  return versions;
}

std::map<std::string, Version> LoadSnapshotSources(LiveVolume& volume) {
  std::map<std::string, Version> sources;
  for (const NamedSnapshot& snapshot : LoadNamedSnapshots(volume, /*lists_deleted=*/false)) {
    sources[snapshot.name] = snapshot.source_version;
  }
  return sources;
}

std::set<Version> ListPassedSnapshots(LiveVolume& volume) {
  const BackupState& backup = volume.header.backup;
  std::set<Version> versions = backup.passed_snapshots;
  // Before feature version 6 nothing recorded them, and a round went back only for the copy of a release.
  for (const bool is_deleted : {true, false}) {
    for (const NamedSnapshot& snapshot : LoadNamedSnapshots(volume, is_deleted, kMirroredReleasePrefix)) {
      if (!backup.first_tracked_version || snapshot.version < backup.first_tracked_version) {
        versions.insert(snapshot.version);
      }
    }
  }
  return versions;
}

void SetSnapshotSources(LiveVolume& volume, const std::map<std::string, Version>& source_versions) {
  for (const bool is_deleted : {true, false}) {
    for (NamedSnapshot& snapshot : LoadNamedSnapshots(volume, is_deleted)) {
      const auto found = is_deleted ? source_versions.end() : source_versions.find(snapshot.name);
      snapshot.source_version = found != source_versions.end() ? found->second : Version();
      SaveNamedSnapshot(volume, snapshot, is_deleted);
    }
  }
}

std::vector<std::string> UpdateMirroredSnapshots(const OperationContext& context, const MirrorRound& round,
                                                 const FinishMirrorRound& step) {
  std::map<Version, Version> local_versions;
  if (step.is_last_round) {
    local_versions = LoadLocalVersions(context.volume);
  }
  if (round.passed_snapshot) local_versions[round.passed_source_version] = round.passed_snapshot;
  local_versions[round.source_version] = Version();
  std::vector<std::string> skipped_names;
  for (const MirroredSnapshot& snapshot : step.snapshots) {
    if (!CreateCopy(context, snapshot, local_versions)) {
      skipped_names.push_back(snapshot.name);
    }
  }
  if (step.is_last_round) {
    DeleteUnlistedCopies(context, step.snapshots);
  }
  return skipped_names;
}

}  // namespace rowan::volume
