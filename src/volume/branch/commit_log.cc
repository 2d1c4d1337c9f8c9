#include "volume/branch/commit_log.h"

namespace rowan::volume {
namespace {

// It is part of the state machine's definition, like kReclamationBudget.
constexpr size_t kMaxDeletedRowCount = 16;
constexpr size_t kMaxPathDepth = 2048;
constexpr size_t kMaxAncestorCountPerRow = 8192;

std::vector<std::string> ListPathNames(VolumeMap& map, InodeId directory) {
  std::vector<std::string> names;
  while (directory && RemoveBranchTag(directory) != kRootInode && names.size() < kMaxPathDepth) {
    const Inode& inode = map.GetVisibleInode(directory);
    names.push_back(inode.name);
    directory = inode.parent;
  }
  return {names.rbegin(), names.rend()};
}

// Adds the changed directories and their ancestors to `row`, each once and with only its own name.
void AddDirectories(VolumeMap& map, const MergedChanges& changes, CommittedInodes& row) {
  std::map<InodeId, CommittedDirectory> directories;
  for (const auto& [changed_directory, names] : changes.names) {
    for (InodeId id = changed_directory; !directories.contains(RemoveBranchTag(id));) {
      if (id != changed_directory && directories.size() >= changes.names.size() + kMaxAncestorCountPerRow) {
        row.lacks_ancestors = true;
        break;
      }
      CommittedDirectory& directory = directories[RemoveBranchTag(id)];
      directory = {.inode = RemoveBranchTag(id), .origin = kRootInode};
      if (directory.inode == kRootInode) break;
      const Inode& inode = map.GetVisibleInode(id);
      directory.path = {inode.name};
      id = inode.parent ? inode.parent : kRootInode;
      directory.origin = RemoveBranchTag(id);
    }
    directories.at(RemoveBranchTag(changed_directory)).names.insert(names.begin(), names.end());
  }
  for (auto& [id, directory] : directories) row.directories.push_back(std::move(directory));
}

Status MakeMirrorError() {
  return MakeError(
      ErrorCode::kNotPermitted,
      "a mirror does not know the transactions of its source, so --only could split one; publish all of it");
}

}  // namespace

void LogCommittedInodes(LiveVolume& volume, const OpenTransaction& transaction, MergedChanges changes,
                        FeatureVersion feature_version) {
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
  if (changes.names.empty() || header.snapshot_name_count + header.deleted_snapshot_count == 0) return;
  CommittedInodes row{transaction.id, transaction.request_version, std::move(changes.inodes)};
  if (feature_version >= kFeatureVersion6) {
    AddDirectories(volume.map, changes, row);
  } else {
    for (auto& [directory, names] : changes.names) {
      row.directories.push_back({RemoveBranchTag(directory), ListPathNames(volume.map, directory), std::move(names)});
    }
  }
  volume.store().Put(volume.MakeKey(VolumeTable::kCommittedInodes, header.version), EncodeToString(row));
  if (!first_version) first_version = header.version;
}

Status CheckCommitsAreLogged(const VolumeHeader& header, Version base) {
  const TransactionTable& table = header.transactions;
  if (header.backup.IsMirror() || table.last_mirrored_version > base) return MakeMirrorError();
  if (header.backup.last_revert_version > base && (table.outcome_count > 0 || table.last_mirrored_version)) {
    return MakeError(
        ErrorCode::kNotPermitted,
        "it has been reverted since its last full release, so --only could split a transaction; publish all of it");
  }
  return {};
}

Status CheckMirrorRoundsAreKnown(const VolumeHeader& header) {
  return header.backup.mirror && !header.transactions.last_mirrored_version ? MakeMirrorError() : Status();
}

}  // namespace rowan::volume
