#include "volume/branch/composite_snapshots.h"

#include "volume/branch/commit_log.h"
#include "volume/operations/snapshots.h"
#include "volume/replica/replica_volume.h"

namespace rowan::volume {
namespace {

// It is part of the state machine's definition, like kReclamationBudget.
constexpr size_t kDeletionBatchSize = 64;

}  // namespace

Result<CompositeSnapshot*> FindComposite(LiveVolume& volume, Version composite) {
  const auto found = volume.header.map.history.composites.find(composite);
  if (found != volume.header.map.history.composites.end() && found->second.reference_count > 0) return &found->second;
  return MakeError(ErrorCode::kConflict, "snapshot {} has been deleted", composite);
}

Result<Version> BeginComposite(LiveVolume& volume, const BeginCompositeCommand& command) {
  RecordHistory& history = volume.map.history();
  std::optional<NamedSnapshot> snapshot = FindNamedSnapshot(volume, command.name);
  if (!snapshot) return MakeError(ErrorCode::kConflict, "snapshot {:?} has been deleted", command.name);
  if (history.IsComposite(snapshot->version)) return snapshot->version;
  if (!history.HasSnapshot(command.base)) return MakeStaleSnapshotError({volume.map.volume(), command.base});
  const Version base = history.GetLayer(command.base).snapshot;
  ROWAN_RETURN_IF_ERROR(CheckCommitsAreLogged(volume.header, base));
  history.AddSnapshotReference(base);
  history.AddSnapshotReference(command.base);
  const Version source = std::exchange(snapshot->version, ++volume.header.version);
  volume.header.map.history.composites[snapshot->version] = {.base = base, .inputs = {command.base, source}};
  SaveNamedSnapshot(volume, *snapshot);
  return snapshot->version;
}

Status ExtendComposite(LiveVolume& volume, const ExtendCompositeCommand& command) {
  VolumeMap& map = volume.map;
  ROWAN_ASSIGN_OR_RETURN(CompositeSnapshot* const composite, FindComposite(volume, command.composite));
  if (composite->IsReadable()) return {};
  ROWAN_ASSIGN_OR_RETURN(const std::vector<DecodedChange> changes, DecodeChanges({command.overrides}));
  for (size_t index = 0; index < changes.size(); ++index) {
    const Key key = volume.MakeKey(VolumeTable::kOverrides, command.composite, changes[index].key);
    if (volume.store().Get(key)) continue;
    const std::optional<std::string>& payload = command.overrides[index].value;
    volume.store().Put(key, payload ? EncodeToString(command.composite) + *payload : EncodeToString(kTombstoneStamp));
    if (const auto* chunk = std::get_if<Chunk>(&changes[index].record)) {
      // One of `composite.inputs` still references these objects.
      for (const ChunkExtent& extent : chunk->extents) map.objects().AddReference(extent.GetSource(map.lineage()));
    }
  }
  if (command.is_last) {
    for (const Version input : std::exchange(composite->inputs, {})) map.history().RemoveSnapshotReference(input);
  }
  return {};
}

Version FindDeletedComposite(const VolumeHeader& header) {
  for (const auto& [version, composite] : header.map.history.composites) {
    if (composite.reference_count == 0) return version;
  }
  return Version();
}

size_t DeleteOverrides(LiveVolume& volume, Version composite) {
  VolumeMap& map = volume.map;
  auto& composites = volume.header.map.history.composites;
  RecordKey& cursor = composites.at(composite).deletion_cursor;
  const RecordPage page = map.history().ListOverrides(composite, cursor, kEndRecordKey, kDeletionBatchSize);
  size_t work_count = 1 + page.records.size();
  for (const Record& record : page.records) {
    volume.store().Delete(volume.MakeKey(VolumeTable::kOverrides, composite, record.key));
    if (record.key.kind != RecordKind::kChunk || record.stamp == kTombstoneStamp) continue;
    for (const ChunkExtent& extent : DecodeStored<Chunk>(volume.store(), record.payload).extents) {
      map.objects().RemoveReference(extent.GetSource(map.lineage()));
      ++work_count;
    }
  }
  if (page.next_key) {
    cursor = *page.next_key;
  } else {
    composites.erase(composite);
  }
  return work_count;
}

}  // namespace rowan::volume
