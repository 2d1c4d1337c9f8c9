// Operations that change a file's extents.
#include <algorithm>

#include "rpc/schema/extents_checksum.h"
#include "volume/map/extent_editor.h"
#include "volume/map/incomplete_inodes.h"
#include "volume/operations/change_feed.h"
#include "volume/operations/operations.h"
#include "volume/operations/quotas.h"
#include "volume/operations/unfinished_files.h"
#include "volume/operations/write_leases.h"

namespace rowan::volume {
namespace {

constexpr uint64_t kMaxCopyBytes = 64 * kMiB;
constexpr size_t kMaxExtentsPerOperation = 4096;

Result<Cached<Inode>*> LoadFile(LiveVolume& volume, InodeId id) {
  ROWAN_ASSIGN_OR_RETURN(Cached<Inode> * file, volume.LoadInode(id));
  ROWAN_RETURN_IF_ERROR(ValidateRegularFile(file->value));
  return file;
}

// Checks that the file may grow to include `range`.
Status ValidateTargetRange(const LiveVolume& volume, const Inode& file, const ByteRange& range) {
  ROWAN_RETURN_IF_ERROR(ValidateRange(range));
  if (!volume.header.is_block || range.offset + range.length <= file.attributes.size) return {};
  return MakeError(ErrorCode::kNoSpace, "offset {} plus length {} exceeds the block volume's size {}", range.offset,
                   range.length, file.attributes.size);
}

OperationResult WriteExtents(const OperationContext& context, Cached<Inode>& file, const ByteRange& range,
                             std::span<const Extent> extents, uint32_t object_size, bool clears_privilege_bits,
                             const std::optional<FileTimes>& final_times = {}) {
  if (range.length == 0) return MakeResult(file, range);
  ROWAN_RETURN_IF_ERROR(ValidateTargetRange(context.volume, file.value, range));
  ROWAN_RETURN_IF_ERROR(AdmitWrite(context, file.value, range, SumLengths(extents)));
  ExtentEditor(context.volume, file.value).ReplaceRange(range, extents, object_size);
  file->attributes.size = std::max(file->attributes.size, range.offset + range.length);
  // With `final_times`, an import fills a file that may already have its xattrs.
  if (clears_privilege_bits || !final_times) RemovePrivileges(context, file.value, clears_privilege_bits);
  if (final_times) {
    file->attributes.access_time = final_times->access_time;
    file->attributes.modification_time = final_times->modification_time;
    context.SaveChanged(file);
  } else {
    MarkUnfinished(context, file.value);
    context.SaveModified(file);
  }
  return MakeResult(file, range);
}

}  // namespace

Status ValidatePayload(const LiveVolume& volume, const StoredRange& payload) {
  const ObjectRange& range = payload.range;
  if (range.object.volume != volume.map.volume()) {
    return MakeError(ErrorCode::kInvalidArgument, "object belongs to volume {}, not {}", range.object.volume,
                     volume.map.volume());
  }
  if (payload.object_size > kMaxObjectBytes || uint64_t{range.offset} + range.length > payload.object_size) {
    return MakeError(ErrorCode::kInvalidArgument, "offset {} and length {} are invalid for an object of {} bytes",
                     range.offset, range.length, payload.object_size);
  }
  if (range.object.placement.value() > std::numeric_limits<uint32_t>::max()) {
    return MakeError(ErrorCode::kInvalidArgument, "placement {:#x} exceeds 32 bits", range.object.placement.value());
  }
  return {};
}

OperationResult ApplyOperation(const OperationContext& context, const WriteData& operation) {
  if (operation.buffered) return ApplyBufferedWrite(context, operation);
  ROWAN_ASSIGN_OR_RETURN(Cached<Inode> * file, LoadFile(context.volume, operation.inode));
  const StoredRange& payload = operation.payload;
  ROWAN_RETURN_IF_ERROR(ValidatePayload(context.volume, payload));
  const uint64_t size = file->value.attributes.size;
  Extent extent{operation.is_append ? size : operation.offset, payload.range};
  if (operation.keeps_size) {
    extent.source.length = std::min<uint64_t>(extent.source.length, size - std::min(size, extent.file_offset));
  }
  const ByteRange range{extent.file_offset, extent.source.length};
  if (operation.expected_size.value_or(size) != size) {
    return MakeError(ErrorCode::kConflict, "inode {} has the size {}, not the expected_size", operation.inode, size);
  }
  if (operation.expected_extents_checksum) {
    ROWAN_RETURN_IF_ERROR(ValidateRange(range));
    const std::vector<Extent> replaced = context.volume.GetReader().ListExtents(file->value, range);
    if (ComputeExtentsChecksum(replaced) != *operation.expected_extents_checksum) {
      return MakeError(ErrorCode::kConflict, "the {} bytes at offset {} of inode {} have changed", range.length,
                       range.offset, operation.inode);
    }
  }
  OperationResult result = WriteExtents(context, *file, range, {&extent, 1}, payload.object_size,
                                        operation.clears_privilege_bits, operation.final_times);
  if (result.ok() && operation.removes_capabilities) {
    RemoveCapabilities(context.volume, file->value);
    context.SaveChanged(*file);
    result->attributes = file->value.attributes;
  }
  const bool is_closed = result.ok() && operation.closes_file && FinishFile(context, file->value);
  if (is_closed) context.volume.SaveInode(*file);
  if (is_closed || (result.ok() && operation.final_times)) RecordClose(context, file->value);
  return result;
}

OperationResult ApplyOperation(const OperationContext& context, const AllocateRange& operation) {
  ROWAN_ASSIGN_OR_RETURN(Cached<Inode> * file, LoadFile(context.volume, operation.inode));
  const ByteRange& range = operation.range;
  ROWAN_RETURN_IF_ERROR(operation.extends_size ? ValidateTargetRange(context.volume, file->value, range)
                                               : ValidateRange(range));
  // A mount sends this for a writable open in a transaction. The mark refuses a commit, but the file is not changed.
  if (context.feature_version >= kFeatureVersion6 && GetBranchTag(operation.inode) && range.length == 0) {
    MarkUnfinished(context, file->value);
    context.volume.SaveInode(*file);
    return MakeResult(*file);
  }
  if (!operation.punches_hole) ROWAN_RETURN_IF_ERROR(CheckAllocation(context, file->value, range));
  Attributes& attributes = file->value.attributes;
  const uint64_t size = std::max(attributes.size, operation.extends_size ? range.offset + range.length : 0);
  if (!operation.punches_hole && size == attributes.size) return MakeResult(*file);
  if (operation.punches_hole) {
    ExtentEditor editor(context.volume, file->value, context.feature_version);
    ROWAN_RETURN_IF_ERROR(editor.CheckRemovalCapacity());
    editor.PunchHole(range);
  }
  attributes.size = size;
  RemovePrivileges(context, file->value, operation.clears_privilege_bits);
  MarkUnfinished(context, file->value);
  context.SaveModified(*file);
  return MakeResult(*file);
}

OperationResult ApplyOperation(const OperationContext& context, const CopyRange& operation) {
  ROWAN_ASSIGN_OR_RETURN(Cached<Inode> * source, LoadFile(context.volume, operation.source_inode));
  ROWAN_ASSIGN_OR_RETURN(Cached<Inode> * target, LoadFile(context.volume, operation.target_inode));
  ROWAN_RETURN_IF_ERROR(ValidateReadableFile(source->value));
  const uint64_t source_size = source->value.attributes.size;
  const uint64_t source_offset = std::min(operation.source_range.offset, source_size);
  ByteRange range{operation.target_offset, std::min(operation.source_range.length, source_size - source_offset)};
  ROWAN_RETURN_IF_ERROR(ValidateRange(range));
  if (source == target && source_offset < range.offset + range.length && range.offset < source_offset + range.length) {
    return MakeError(ErrorCode::kInvalidArgument, "source offset {} and target offset {} overlap within length {}",
                     source_offset, range.offset, range.length);
  }
  range.length = std::min(range.length, kMaxCopyBytes);
  std::vector<Extent> extents = context.volume.GetReader().ListExtents(source->value, {source_offset, range.length});
  if (extents.size() > kMaxExtentsPerOperation) {
    range.length = extents[kMaxExtentsPerOperation].file_offset - source_offset;
    extents.resize(kMaxExtentsPerOperation);
  }
  uint64_t hole_bytes = range.length;
  for (Extent& extent : extents) {
    extent.file_offset = extent.file_offset - source_offset + range.offset;
    hole_bytes -= extent.source.length;
  }
  if (source->value.lacks_records && hole_bytes > 0) return MakeMissingRecordsError(operation.source_inode);
  OperationResult result =
      WriteExtents(context, *target, range, extents, /*object_size=*/0, operation.clears_privilege_bits);
  if (result.ok()) context.volume.header.has_shared_extents = true;
  return result;
}

}  // namespace rowan::volume
