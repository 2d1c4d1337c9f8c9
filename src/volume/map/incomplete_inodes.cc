#include "volume/map/incomplete_inodes.h"

namespace rowan::volume {
namespace {

void MarkReplacedVersions(LiveVolume& volume, InodeId id) {
  WriteBehindStore& store = volume.store();
  const RecordKey key{RecordKind::kInode, id};
  const Key prefix = volume.MakeKey(VolumeTable::kHistory, key);
  for (const StoredPair& pair : ListStored(store, prefix, prefix.GetPrefixEnd(), SIZE_MAX)) {
    KeyReader reader = KeyReader::SkipVolumePrefix(pair.key);
    reader.ReadRecordKey();
    const Version end_stamp(reader.ReadInteger());
    const StampedValue value = SplitStamp(store, pair.value);
    auto inode = DecodeStored<Inode>(store, value.payload);
    inode.lacks_records = true;
    store.Put(pair.key, EncodeToString(value.stamp) + EncodeToString(inode));
    for (const Version snapshot : volume.map.history().ListSnapshotsIn(value.stamp, end_stamp)) {
      volume.map.cache().Invalidate(volume.MakeKey(VolumeTable::kSnapshotReads, key, snapshot));
    }
  }
}

}  // namespace

void MarkIncompleteInodes(LiveVolume& volume, std::span<const InodeId> inodes) {
  // While changes are staged, clients read a snapshot, and the next version is the staging's to choose.
  if (!volume.header.backup.visible_snapshot) ++volume.header.version;
  for (const InodeId id : inodes) {
    if (Cached<Inode>& live = volume.map.Load<Inode>(id); live.exists() && !live->lacks_records) {
      std::optional<std::string> old_value = volume.map.CopyIfCovered(live);
      live->lacks_records = true;
      live->map_version = volume.header.version;  // A difference omits a record that equals its replaced version.
      volume.map.Save(live, std::move(old_value));
    }
    MarkReplacedVersions(volume, id);
  }
  // Clones and composite snapshots cache copies of the replaced versions.
  if (!volume.header.map.clone_bases.empty() || !volume.header.map.history.composites.empty()) {
    volume.map.cache().Clear();
  }
}

}  // namespace rowan::volume
