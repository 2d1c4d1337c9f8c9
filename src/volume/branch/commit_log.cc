#include "volume/branch/commit_log.h"

namespace rowan::volume {
namespace {

// It is part of the state machine's definition, like kReclamationBudget.
constexpr size_t kMaxDeletedRowCount = 16;

}  // namespace

void LogCommittedInodes(LiveVolume& volume, const CommittedInodes& row) {
  VolumeHeader& header = volume.header;
  Version& first_version = header.transactions.first_logged_version;
  // The transaction's own base is a snapshot.
  const Version oldest_snapshot = header.map.history.snapshots.begin()->first;
  if (first_version && first_version < oldest_snapshot) {
    const std::vector<StoredPair> rows =
        ListStored(volume.store(), volume.MakeKey(VolumeTable::kCommittedInodes, first_version),
                   volume.MakeKey(VolumeTable::kCommittedInodes, oldest_snapshot), kMaxDeletedRowCount);
    for (const StoredPair& pair : rows) volume.store().Delete(pair.key);
    first_version = rows.size() < kMaxDeletedRowCount
                        ? oldest_snapshot
                        : Version(KeyReader::SkipVolumePrefix(rows.back().key).ReadInteger());
  }
  // The base of a release is a named snapshot, or a later one.
  if (row.inodes.empty() || header.snapshot_name_count + header.deleted_snapshot_count == 0) return;
  volume.store().Put(volume.MakeKey(VolumeTable::kCommittedInodes, header.version), EncodeToString(row));
  if (!first_version) first_version = header.version;
}

}  // namespace rowan::volume
