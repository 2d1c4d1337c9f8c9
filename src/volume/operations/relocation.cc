#include "volume/operations/relocation.h"

#include "volume/map/extent_editor.h"

namespace rowan::volume {
namespace {

constexpr size_t kMaxRelocatedExtents = 4096;

Status ValidateRelocation(const LiveVolume& volume, const Relocation& relocation, FeatureVersion feature_version) {
  ROWAN_RETURN_IF_ERROR(ValidatePayload(volume, relocation.payload));
  const std::vector<Extent>& extents = relocation.expected_extents;
  if (extents.size() > kMaxRelocatedExtents || SumLengths(extents) != relocation.payload.range.length) {
    return MakeError(ErrorCode::kInvalidArgument, "relocation has {} extents of {} bytes, and a payload of {} bytes",
                     extents.size(), SumLengths(extents), relocation.payload.range.length);
  }
  uint64_t min_offset = 0;
  for (const Extent& extent : extents) {
    ROWAN_RETURN_IF_ERROR(ValidateRange({extent.file_offset, extent.source.length}));
    if (extent.file_offset < min_offset) {
      return MakeError(ErrorCode::kInvalidArgument, "relocated extent at offset {} is out of order",
                       extent.file_offset);
    }
    // The extents of different snapshots overlap.
    min_offset = feature_version >= kFeatureVersion3 ? extent.file_offset : extent.GetEndOffset();
  }
  return {};
}

std::vector<ExtentCopy> ListCopies(const Relocation& relocation) {
  std::vector<ExtentCopy> copies;
  copies.reserve(relocation.expected_extents.size());
  ObjectRange copy = relocation.payload.range;
  for (const Extent& original : relocation.expected_extents) {
    copy.length = original.source.length;
    copies.push_back({original, copy});
    copy.offset += copy.length;
  }
  return copies;
}

Status RelocateLiveExtents(LiveVolume& volume, const Relocation& relocation, FeatureVersion feature_version) {
  const Result<Cached<Inode>*> file = volume.LoadInode(relocation.inode);
  if (const Status status = file.ok() ? ValidateRegularFile((*file)->value) : file.status(); !status.ok()) {
    return {ErrorCode::kConflict, status.message};
  }
  Inode& inode = (*file)->value;
  // Before feature version 3, a relocation applies whole or not at all, and moves nothing that a snapshot holds.
  const bool may_apply_partly = feature_version >= kFeatureVersion3;
  const bool may_move_covered = feature_version >= kFeatureVersion3 && volume.MayRelocateCoveredExtents();
  std::vector<Extent> moved_extents;
  for (const auto& [expected, copy] : ListCopies(relocation)) {
    const std::vector<Extent> present =
        volume.GetReader().ListExtents(inode, {expected.file_offset, expected.source.length});
    if ((!may_apply_partly && present != std::vector{expected}) ||
        (!may_move_covered &&
         volume.map.history().IsCovered(volume.map.objects().Load(expected.source.object).stamp))) {
      return MakeError(ErrorCode::kConflict, "extent at offset {} of inode {} has changed or is in a snapshot",
                       expected.file_offset, inode.id());
    }
    for (const Extent& part : present) {
      if (!HaveSameSource(part, expected) || moved_extents.size() == kMaxRelocatedExtents) continue;
      const uint32_t offset = copy.offset + (part.source.offset - expected.source.offset);
      moved_extents.push_back({part.file_offset, {copy.object, offset, part.source.length}});
    }
  }
  if (may_apply_partly && moved_extents.empty()) {
    return MakeError(ErrorCode::kConflict, "all relocated extents of inode {} have changed", inode.id());
  }
  ++volume.header.version;
  ExtentEditor editor(volume, inode);
  for (const Extent& extent : moved_extents) {
    editor.ReplaceRange({extent.file_offset, extent.source.length}, {&extent, 1}, relocation.payload.object_size);
  }
  volume.SaveInode(**file);
  return {};
}

// Returns false if no history record has changed.
bool RelocateHistory(LiveVolume& volume, const Relocation& relocation, bool is_dry_run) {
  std::vector<ExtentCopy> copies = ListCopies(relocation);
  std::erase_if(copies, [&](const ExtentCopy& entry) {
    const Version stamp = volume.map.objects().Load(entry.original.source.object).stamp;
    return entry.copy.length == 0 || !volume.map.history().IsCovered(stamp) || volume.IsFrozen(stamp);
  });
  return volume.map.chunk_history().Relocate(relocation.inode, copies, relocation.payload.object_size, is_dry_run);
}

// A copy is as old as the youngest of its originals, so that compaction neither delays archiving nor ends a recall.
struct InheritedAge {
  uint32_t origin = 0;
  LogIndex recall_revision;

  void Add(const ObjectRecord& object) {
    origin = std::max(origin, object.age_origin);
    recall_revision = std::max(recall_revision, object.recall_revision);
  }
};

}  // namespace

Status ApplyRelocation(LiveVolume& volume, const Relocation& relocation, FeatureVersion feature_version) {
  ROWAN_RETURN_IF_ERROR(ValidateRelocation(volume, relocation, feature_version));
  if (volume.header.backup.revert) {
    return MakeError(ErrorCode::kConflict, "the volume is being reverted");
  }
  if (GetBranchTag(relocation.inode) || volume.map.IsClaimed(relocation.inode)) {
    return MakeError(ErrorCode::kConflict, "inode {} belongs to a transaction", relocation.inode);
  }
  ObjectTable& objects = volume.map.objects();
  InheritedAge age;
  age.Add(objects.Load(relocation.payload.range.object).value);
  for (const Extent& extent : relocation.expected_extents) age.Add(objects.Load(extent.source.object).value);
  // This comes first, because it moves the live chunks that snapshots cover to history.
  const Status status = RelocateLiveExtents(volume, relocation, feature_version);
  const bool has_changed_history =
      feature_version >= kFeatureVersion3 && RelocateHistory(volume, relocation, /*is_dry_run=*/false);
  if (Cached<ObjectRecord>& copy = objects.Load(relocation.payload.range.object);
      copy.exists() && feature_version >= kFeatureVersion5) {
    copy->age_origin = age.origin;
    copy->recall_revision = age.recall_revision;
    volume.map.cache().MarkDirty(copy);
  }
  return has_changed_history ? Status() : status;
}

void TouchRelocation(LiveVolume& volume, const Relocation& relocation) {
  if (!ValidateRelocation(volume, relocation, kFeatureVersion3).ok()) return;
  volume.map.Load<Inode>(relocation.inode);
  volume.map.objects().Load(relocation.payload.range.object);
  for (const Extent& extent : relocation.expected_extents) {
    const Cached<Chunk>& chunk = volume.map.Load<Chunk>(relocation.inode, extent.file_offset / kChunkBytes);
    volume.map.chunk_history().TouchReference(chunk, extent.source.object);
  }
  RelocateHistory(volume, relocation, /*is_dry_run=*/true);
}

}  // namespace rowan::volume
