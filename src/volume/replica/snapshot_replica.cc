#include "volume/replica/snapshot_replica.h"

#include <algorithm>

#include "volume/map/difference.h"
#include "volume/map/map_reader.h"
#include "volume/map/record_preloader.h"
#include "volume/replica/replica_volume.h"

namespace rowan {
namespace volume {
namespace {

// Appends the payload ranges of `chunk` that `base` does not map at the same offsets.
void AppendNewRanges(const Lineage& lineage, ChunkId id, Chunk chunk, const Chunk* base,
                     std::vector<MappedRange>& ranges) {
  for (const ChunkExtent& old : base != nullptr ? std::span(base->extents) : std::span<const ChunkExtent>()) {
    Chunk unchanged;
    for (const ChunkExtent& extent : chunk.FindExtents(old.offset, old.GetEndOffset())) {
      const ChunkExtent overlap = extent.Clip(old.offset, old.GetEndOffset());
      if (overlap.GetSource(lineage) == old.Clip(overlap.offset, overlap.GetEndOffset()).GetSource(lineage)) {
        unchanged.extents.push_back(overlap);
      }
    }
    for (const ChunkExtent& part : unchanged.extents) chunk.RemoveRange(part.offset, part.GetEndOffset(), [](auto&) {});
  }
  for (const ChunkExtent& extent : chunk.extents) ranges.push_back({id, extent.GetSource(lineage)});
}

class StoredSnapshotReplica final : public SnapshotReplica, private ObjectObserver {
 public:
  StoredSnapshotReplica(WriteBehindStore& store, const MapOptions& options)
      : store_(store), options_(options), cache_(store, options) {
    if (!InitializeFormat(store)) return;
    for (const VolumeId id : ListStoredVolumes(store)) {
      AddVolume(id,
                DecodeStored<ReplicaHeader>(store, store.Get(MakeVolumeKey(id, VolumeTable::kHeader)).value_or("")));
    }
  }

  std::vector<VolumeId> ListVolumes() override {
    std::vector<VolumeId> ids;
    for (const auto& [id, volume] : volumes_) {
      if (!volume.header.local_snapshots.empty() || volume.header.partial) ids.push_back(id);
    }
    return ids;
  }

  std::vector<Version> ListSnapshots(VolumeId id) override {
    std::vector<Version> snapshots;
    if (const ReplicaVolume* volume = FindVolume(id)) {
      for (const auto& [snapshot, local_snapshot] : volume->header.local_snapshots) snapshots.push_back(snapshot);
    }
    return snapshots;
  }

  bool HasSnapshot(const View& view) override {
    const ReplicaVolume* volume = FindVolume(view.volume);
    return volume != nullptr && volume->header.local_snapshots.contains(view.snapshot);
  }

  Version GetPreferredBase(VolumeId id) override {
    const ReplicaVolume* volume = FindVolume(id);
    return volume != nullptr ? volume->FindLastSnapshot().first : Version();
  }

  Result<bool> BeginSnapshot(VolumeId id, Version base, Version target) override {
    ROWAN_RETURN_IF_ERROR(store_.status());
    if (!target) return MakeError(ErrorCode::kInvalidArgument, "target snapshot of volume {} is version 0", id);
    if (HasSnapshot({id, target})) {
      return MakeError(ErrorCode::kAlreadyExists, "snapshot {} of volume {} is already complete", target, id);
    }
    if (base && !HasSnapshot({id, base})) return MakeStaleSnapshotError({id, base});
    if (!volumes_.contains(id)) store_.Put(Key(Table::kVolumeList, id), {});
    ReplicaVolume& volume = AddVolume(id, {});
    ReplicaHeader& header = volume.header;
    if (header.partial && header.partial->base == base && header.partial->target == target) return true;
    header.partial.reset();
    const Version local_base = *volume.FindLocalSnapshot(base);
    if (header.live_snapshot != local_base) volume.AdvanceRewind(local_base, options_.page_record_count);
    if (header.live_snapshot == local_base) {
      header.partial = {base, target};
      store_.Put(Key(Table::kStagingBalances, id), EncodeToString(uint64_t{0}));
    }
    SaveVolume(volume);
    return header.partial.has_value();
  }

  std::optional<PartialSnapshot> GetPartialSnapshot(VolumeId id) override {
    const ReplicaVolume* volume = FindVolume(id);
    return volume != nullptr ? volume->header.partial : std::nullopt;
  }

  Result<std::vector<MappedRange>> ApplyPage(VolumeId id, const DifferencePage& page) override {
    if (!GetPartialSnapshot(id)) return MakeError(ErrorCode::kConflict, "volume {} has no partial snapshot", id);
    ROWAN_ASSIGN_OR_RETURN(std::vector<DecodedChange> changes, DecodeChanges(page));
    ReplicaVolume& volume = *FindVolume(id);
    volume.header.map.history.ancestors = page.ancestors;
    PartialSnapshot& partial = *volume.header.partial;
    const Version local_base = volume.FindLocalSnapshot(partial.base).value_or(Version());
    std::vector<RecordKey> keys;
    keys.reserve(changes.size());
    for (const DecodedChange& change : changes) keys.push_back(change.key);
    const uint64_t insertion_count = cache_.insertion_count();
    PreloadRecords(volume.map, std::move(keys), Chunk::kKind, {&local_base, 1});
    std::vector<MappedRange> ranges;
    uint64_t added_balance = 0;
    for (DecodedChange& change : changes) {
      if (const auto* chunk = std::get_if<Chunk>(&change.record); chunk != nullptr && !change.is_deletion) {
        const Chunk* base =
            local_base ? volume.map.Find<Chunk>(local_base, change.key.inode, change.key.index) : nullptr;
        AppendNewRanges(volume.map.lineage(), {change.key.inode, change.key.index}, *chunk, base, ranges);
      }
      added_balance += volume::ApplyChange(volume.map, change);
    }
    // A snapshot that an earlier release has begun has no balance.
    const Key balance_key(Table::kStagingBalances, id);
    if (const std::optional<uint64_t> balance = LoadStored<uint64_t>(store_, balance_key)) {
      store_.Put(balance_key, EncodeToString(*balance + added_balance));
    }
    volume.header.live_snapshot.reset();
    partial.cursor = page.next_cursor;
    partial.has_last_page = page.next_cursor.empty();
    SaveVolume(volume);
    if (!partial.has_last_page) cache_.EvictInsertedSince(insertion_count);
    return ranges;
  }

  Status FinishSnapshot(VolumeId id) override {
    const std::optional<PartialSnapshot> partial = GetPartialSnapshot(id);
    if (!partial || !partial->has_last_page) {
      return MakeError(ErrorCode::kConflict, "volume {} has no partial snapshot whose last page is applied", id);
    }
    if (LoadStored<uint64_t>(store_, Key(Table::kStagingBalances, id)).value_or(0) != 0) {
      AbortSnapshot(id);
      return MakeError(ErrorCode::kCorrupt, "the map of snapshot {} lacks records; run `rowan fsck`", partial->target);
    }
    ReplicaVolume& volume = *FindVolume(id);
    volume.header.live_snapshot = volume.header.local_snapshots[partial->target] = volume.SnapshotLiveRecords();
    volume.header.partial.reset();
    SaveVolume(volume);
    return store_.status();
  }

  void AbortSnapshot(VolumeId id) override {
    if (ReplicaVolume* volume = FindVolume(id)) {
      volume->header.partial.reset();
      SaveVolume(*volume);
    }
  }

  void DeleteSnapshot(const View& view) override {
    if (!HasSnapshot(view)) return;
    ReplicaVolume& volume = *FindVolume(view.volume);
    ReplicaHeader& header = volume.header;
    const Version local_snapshot = header.local_snapshots.extract(view.snapshot).mapped();
    if (header.partial && header.partial->base == view.snapshot) header.partial.reset();
    if (header.live_snapshot == local_snapshot) header.live_snapshot.reset();
    volume.map.history().RemoveSnapshotReference(local_snapshot);
    SaveVolume(volume);
  }

  VersionedAnswer AnswerQuery(const ViewQuery& query) override {
    cache_.Trim();
    const Version snapshot = query.view.snapshot;
    ReplicaVolume* volume = FindVolume(query.view.volume);
    const Version local_snapshot =
        volume != nullptr ? volume->FindLocalSnapshot(snapshot).value_or(Version()) : Version();
    if (!local_snapshot) return {Version(), MakeStaleSnapshotError(query.view)};
    return {snapshot, MapReader(volume->map, local_snapshot, snapshot).AnswerQuery(query.query)};
  }

  Result<DifferencePage> ReadDifference(const ReadDifferenceRequest& request) override {
    const View base{request.volume, request.base_snapshot};
    const View target{request.volume, request.target_snapshot};
    if (!base.snapshot && HasFirstRecords(target, request.cursor)) return ReadFirstRecords(request);
    if (base.snapshot && !HasSnapshot(base)) return MakeStaleSnapshotError(base);
    if (!HasSnapshot(target)) return MakeStaleSnapshotError(target);
    ReplicaVolume& volume = *FindVolume(request.volume);
    return ReadDifferencePage(volume.map.history(), *volume.FindLocalSnapshot(base.snapshot),
                              *volume.FindLocalSnapshot(target.snapshot), request.cursor, options_.page_record_count);
  }

  bool HasFirstRecords(const View& view, std::string_view cursor) override {
    const std::optional<PartialSnapshot> partial = GetPartialSnapshot(view.volume);
    return partial && !partial->base && partial->target == view.snapshot && cursor < partial->cursor;
  }

  bool HasReclaimableRecords() override { return FindReclaimableVolume() != nullptr; }

  void ReclaimRecords() override {
    ReplicaVolume* volume = FindReclaimableVolume();
    if (volume == nullptr) return;
    if (volume->NeedsRewind()) {
      // A rewind that BeginSnapshot started keeps its target, or the two would undo each other.
      const std::optional<Rewind>& rewind = volume->header.rewind;
      volume->AdvanceRewind(rewind ? rewind->target : volume->FindLastSnapshot().second, options_.page_record_count);
    } else {
      for (size_t work_count = 0; work_count < kReclamationBudget && volume->map.history().HasSweeps();) {
        work_count += volume->map.SweepHistory();
      }
    }
    SaveVolume(*volume);
  }

  bool IsObjectReferenced(const ObjectId& object) override {
    cache_.Trim();
    // A clone may reference it, even if the replica does not have its volume.
    return cache_.Load<ObjectRecord>(MakeVolumeKey(object.volume, VolumeTable::kObjects, object)).exists();
  }

  bool IsObjectReadable(const View& view, const ChunkId& id, const ObjectId& object) override {
    cache_.Trim();
    if (!HasSnapshot(view)) return false;
    ReplicaVolume& volume = *FindVolume(view.volume);
    const Version local_snapshot = *volume.FindLocalSnapshot(view.snapshot);
    const Inode* inode = volume.map.Find<Inode>(local_snapshot, id.inode);
    const Chunk* chunk = volume.map.Find<Chunk>(local_snapshot, id.inode, id.index);
    return inode != nullptr && chunk != nullptr && inode->attributes.link_count > 0 &&
           !inode->IsChunkRemoved(id.index, *chunk) &&
           std::ranges::any_of(chunk->extents, [&](const ChunkExtent& extent) {
             return extent.GetSource(volume.map.lineage()).object == object;
           });
  }

  std::vector<ObjectId> ListSupersededObjects(VolumeId id, SupersededObjectScan& scan) override {
    const Key prefix = MakeVolumeKey(id, VolumeTable::kReplacements);
    const std::vector<StoredPair> entries = ListStored(store_, std::max<std::string_view>(scan.next_key, prefix),
                                                       prefix.GetPrefixEnd(), options_.page_record_count);
    scan.is_finished = entries.empty();
    std::vector<ObjectId> objects;
    for (const StoredPair& entry : entries) {
      scan.next_key = entry.key + '\0';
      KeyReader reader = KeyReader::SkipVolumePrefix(entry.key);
      const Version end_stamp(reader.ReadInteger());
      const RecordKey key = reader.ReadRecordKey();
      if (key.kind != RecordKind::kChunk) continue;
      const std::optional<std::string> value = store_.Get(MakeVolumeKey(id, VolumeTable::kHistory, key, end_stamp));
      if (!value) continue;
      for (const ChunkExtent& extent : DecodeStored<Chunk>(store_, SplitStamp(store_, *value).payload).extents) {
        const ObjectRange range = extent.GetSource(FindVolume(id)->map.lineage());
        const uint64_t replaced_bytes = scan.replaced_bytes[range.object] += range.length;
        if (replaced_bytes < FindVolume(id)->map.objects().Load(range.object)->referenced_bytes) continue;
        scan.replaced_bytes.erase(range.object);
        objects.push_back(range.object);
      }
      cache_.Trim();
    }
    return objects;
  }

  std::vector<ObjectId> ListUnreferencedObjects(size_t max_count) override {
    const Key prefix(Table::kUnreferencedObjects);
    std::vector<ObjectId> objects;
    for (const StoredPair& pair : ListStored(store_, prefix, prefix.GetPrefixEnd(), max_count)) {
      KeyReader reader(std::string_view(pair.key).substr(1));
      objects.push_back(reader.ReadObjectId(VolumeId(reader.ReadInteger())));
    }
    return objects;
  }

  void ForgetObjects(const std::vector<ObjectId>& objects) override {
    for (const ObjectId& object : objects) store_.Delete(MakeUnreferencedKey(object));
  }

 private:
  Result<DifferencePage> ReadFirstRecords(const ReadDifferenceRequest& request) {
    ReplicaVolume& volume = *FindVolume(request.volume);
    RecordHistory& history = volume.map.history();
    return ReadDifferencePage(history, Version(), history.stamp(), request.cursor, options_.page_record_count,
                              volume.header.partial->cursor);
  }

  static Key MakeUnreferencedKey(const ObjectId& object) {
    return Key(Table::kUnreferencedObjects, object.volume, object);
  }

  bool CountsInheritedObjects() const override { return true; }
  void HandleFirstReference(const ObjectId& object) override {
    // A tombstone for every new object would slow ListUnreferencedObjects.
    if (const Key key = MakeUnreferencedKey(object); store_.Get(key)) store_.Delete(key);
  }
  void HandleUnreferenced(const ObjectId& object, uint32_t) override { store_.Put(MakeUnreferencedKey(object), {}); }

  ReplicaVolume& AddVolume(VolumeId id, ReplicaHeader header) {
    return volumes_.try_emplace(id, cache_, id, std::move(header), static_cast<ObjectObserver&>(*this)).first->second;
  }

  ReplicaVolume* FindVolume(VolumeId id) {
    const auto found = volumes_.find(id);
    return found != volumes_.end() ? &found->second : nullptr;
  }

  ReplicaVolume* FindReclaimableVolume() {
    for (auto& [id, volume] : volumes_) {
      if (volume.HasReclaimableRecords()) return &volume;
    }
    return nullptr;
  }

  void SaveVolume(ReplicaVolume& volume) {
    if (!volume.header.partial) store_.Delete(Key(Table::kStagingBalances, volume.map.volume()));
    cache_.Flush();
    cache_.Trim();
    store_.Put(MakeVolumeKey(volume.map.volume(), VolumeTable::kHeader), EncodeToString(volume.header));
  }

  WriteBehindStore& store_;
  MapOptions options_;
  RecordCache cache_;
  // An emptied volume keeps its header, so that its local snapshot numbers never repeat.
  std::map<VolumeId, ReplicaVolume> volumes_;
};

}  // namespace
}  // namespace volume

std::unique_ptr<SnapshotReplica> SnapshotReplica::Create(WriteBehindStore& store, MapOptions options) {
  return std::make_unique<volume::StoredSnapshotReplica>(store, options);
}

}  // namespace rowan
