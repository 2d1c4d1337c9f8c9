// A mirror's copies of its source's snapshots. Only they have NamedSnapshot::source_version, so the snapshots that were
// taken on the mirror itself are never touched.
#pragma once

#include "rpc/schema/mirror.h"
#include "volume/operations/operations.h"

namespace rowan::volume {

// Creates and deletes copies as `step` says. The live volume has the content of the version of the finished `round`.
// Returns the names that could not be created.
std::vector<std::string> UpdateMirroredSnapshots(const OperationContext& context, const MirrorRound& round,
                                                 const FinishMirrorRound& step);

// Call it after the snapshot `name` has been restored. If that is a copy, no update deletes it for being absent from
// the source.
void KeepRestoredCopy(LiveVolume& volume, const std::string& name);

// Maps the source's versions to the mirror's snapshots of them, including the deleted ones.
std::map<Version, Version> LoadLocalVersions(LiveVolume& volume);

// As BackupStatus::snapshot_sources.
std::map<std::string, Version> LoadSnapshotSources(LiveVolume& volume);

// Makes the live snapshots in `source_versions` copies of those versions of a new source, and all others the volume's
// own.
void SetSnapshotSources(LiveVolume& volume, const std::map<std::string, Version>& source_versions);
// The versions of a mirror's snapshots that it has, or may have, got by going back. See BackupState::passed_snapshots.
std::set<Version> ListPassedSnapshots(LiveVolume& volume);

}  // namespace rowan::volume
