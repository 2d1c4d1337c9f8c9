// The inodes and names that committed transactions have changed, by which a partial release knows whether it would
// split one. A row is needed only while an older snapshot exists.
#pragma once

#include "base/feature_version.h"
#include "volume/map/live_volume.h"

namespace rowan::volume {

// In CommittedDirectory::names: the directory has been moved, and with it all that is below it.
inline constexpr char kMovedDirectoryName[] = "";

struct CommittedDirectory {
  using Format = StoredRecordFormat;
  InodeId inode;
  std::vector<std::string> path;  // From `origin`, as the transaction saw it.
  std::set<std::string> names;    // Those that it has added or removed, and those of the inodes that it has changed.

  static constexpr size_t kBaseFieldCount = 3;
  // From feature version 6 on its parent, which the row also lists, and before that InodeId(), which means the root.
  InodeId origin;
};

// A row of kCommittedInodes: what one log entry of a commit has merged.
struct CommittedInodes {
  using Format = StoredRecordFormat;
  TransactionId transaction;
  Version request_version;
  // Without the directories of which only the entries and times have changed.
  std::vector<InodeId> inodes;
  std::vector<CommittedDirectory> directories;

  static constexpr size_t kBaseFieldCount = 4;
  bool lacks_ancestors = false;  // `directories` would have had too many. Feature version 6.
};

// The same, as the merge collects it.
struct MergedChanges {
  std::vector<InodeId> inodes;
  std::map<InodeId, std::set<std::string>> names;  // By directory, as the branch numbers it.
};

// Adds a row at the header's version, and deletes a few that no snapshot precedes.
void LogCommittedInodes(LiveVolume& volume, const OpenTransaction& transaction, MergedChanges changes,
                        FeatureVersion feature_version);
// Fails if a transaction may have reached the volume since the snapshot `base` without a row, or have been undone.
Status CheckCommitsAreLogged(const VolumeHeader& header, Version base);
// Fails for a promoted mirror that has not recorded its last round, until a snapshot of feature version 6 bounds that.
// CheckCommitsAreLogged is part of the state machine's definition, so only leaders call this.
Status CheckMirrorRoundsAreKnown(const VolumeHeader& header);

}  // namespace rowan::volume
