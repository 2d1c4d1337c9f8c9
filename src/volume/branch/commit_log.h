// The inodes that committed transactions have changed, by which a partial release knows whether it would split one.
// A row is needed only while an older snapshot exists.
#pragma once

#include "volume/map/live_volume.h"

namespace rowan::volume {

// A row of kCommittedInodes: what one log entry of a commit has merged.
struct CommittedInodes {
  using Format = StoredRecordFormat;
  TransactionId transaction;
  Version request_version;  // An inode with a lower content version does not have the transaction's change.
  // Without the directories of which only the entries and times have changed.
  std::vector<InodeId> inodes;
};

// Adds a row at the header's version, and deletes a few that no snapshot precedes.
void LogCommittedInodes(LiveVolume& volume, const CommittedInodes& row);

}  // namespace rowan::volume
