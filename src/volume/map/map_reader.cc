#include "volume/map/map_reader.h"

#include <algorithm>

#include "base/legacy_errors.h"
#include "volume/map/incomplete_inodes.h"

namespace rowan::volume {
namespace {

constexpr uint32_t kMaxDirectoryPageEntries = 4096;
// A snapshot's listing passes over the entries that only other versions of the directory have.
constexpr size_t kMaxExaminedEntries = 4096;
constexpr size_t kMaxFindDataChunks = 256;
constexpr size_t kMaxFindDataExtents = 16384;  // The chunk that reaches it is the last.

// The part of `range` that lies within the file.
ByteRange ClipToFile(const ByteRange& range, const Inode& file) {
  const uint64_t size = file.attributes.size;
  return {range.offset, range.offset < size ? std::min(range.length, size - range.offset) : 0};
}

// The smallest range of whole blocks of kHoleBlockBytes that contains `range`. It overlaps no further chunk.
ByteRange ExpandToHoleBlocks(const ByteRange& range) {
  static_assert(kChunkBytes % kHoleBlockBytes == 0);
  const uint64_t begin = range.offset / kHoleBlockBytes * kHoleBlockBytes;
  const uint64_t end = (range.offset + range.length + kHoleBlockBytes - 1) / kHoleBlockBytes * kHoleBlockBytes;
  return {begin, end - begin};
}

void AppendExtent(std::vector<Extent>& extents, const Extent& extent) {
  if (!extents.empty()) {
    Extent& last = extents.back();
    if (last.GetEndOffset() == extent.file_offset && last.source.object == extent.source.object &&
        last.source.offset + last.source.length == extent.source.offset) {
      last.source.length += extent.source.length;
      return;
    }
  }
  extents.push_back(extent);
}

// Visits the extents of the chunk at `index`, clipped to `range`, which overlaps that chunk.
void VisitExtents(const Lineage& lineage, const Chunk& chunk, uint64_t index, const ByteRange& range, auto visit) {
  const uint64_t chunk_offset = index * kChunkBytes;
  const uint32_t begin = std::max(range.offset, chunk_offset) - chunk_offset;
  const uint32_t end = std::min<uint64_t>(range.offset + range.length - chunk_offset, kChunkBytes);
  for (const ChunkExtent& extent : chunk.FindExtents(begin, end)) {
    const ChunkExtent part = extent.Clip(begin, end);
    visit(Extent{chunk_offset + part.offset, part.GetSource(lineage)});
  }
}

// A range cannot have more bytes of holes than its whole file. If it does, the map has lost chunks, which must not read
// as zeros. Without `removals`, `mapped_bytes` is exact and counts only bytes below the size.
Status ValidateHoles(const Inode& file, uint64_t hole_bytes) {
  if (file.lacks_records && hole_bytes > 0) return MakeMissingRecordsError(file.id());
  const uint64_t size = file.attributes.size;
  if (!file.removals.empty() || hole_bytes <= size - std::min(size, file.mapped_bytes)) return {};
  return MakeMissingRecordsError(file.id());
}

}  // namespace

Status ValidateName(std::string_view name) {
  if (name.size() > kMaxNameBytes) {
    return MakeError(ErrorCode::kNameTooLong, "name has {} bytes, but the limit is {}", name.size(), kMaxNameBytes);
  }
  if (name.empty() || name == "." || name == ".." || name.find_first_of(std::string_view("/\0", 2)) != name.npos) {
    return MakeError(ErrorCode::kInvalidArgument, "{:?} is not a valid file name", name);
  }
  return {};
}

Status ValidateRange(const ByteRange& range) {
  if (range.offset <= kMaxFileBytes && range.length <= kMaxFileBytes - range.offset) return {};
  return MakeError(ErrorCode::kTooLarge, "offset {} plus length {} exceeds the file size limit {}", range.offset,
                   range.length, kMaxFileBytes);
}

Status ValidateRegularFile(const Inode& inode) {
  if (S_ISREG(inode.attributes.mode)) return {};
  return MakeError(inode.IsDirectory() ? ErrorCode::kIsDirectory : ErrorCode::kInvalidArgument,
                   "inode {} is not a regular file", inode.id());
}

Status ValidateReadableFile(const Inode& inode) {
  if (!inode.lacks_data) return ValidateRegularFile(inode);
  return MakeError(ErrorCode::kIoError, ErrorCause::kDataLostAtSource, "cannot read inode {}: {}", inode.id(),
                   kLostAtSourceMessage);
}

Status ValidateDirectory(const Inode& inode) {
  if (inode.IsDirectory()) return {};
  return MakeError(ErrorCode::kNotDirectory, "inode {} is not a directory", inode.id());
}

Status MakeStaleInodeError(InodeId inode) { return MakeError(ErrorCode::kStale, "inode {} does not exist", inode); }

Status MakeStaleSnapshotError(const View& view) {
  return MakeError(ErrorCode::kStale, "volume {} has no snapshot at version {}", view.volume, view.snapshot);
}

Result<Answer> MapReader::AnswerQuery(const Query& query) {
  return std::visit([&](const auto& typed_query) { return AnswerTyped(typed_query); }, query);
}

std::vector<Extent> MapReader::ListExtents(const Inode& file, const ByteRange& range) {
  std::vector<Extent> extents;
  if (range.length == 0 || file.mapped_bytes == 0) return extents;
  for (uint64_t index = range.offset / kChunkBytes; index * kChunkBytes < range.offset + range.length; ++index) {
    if (const Chunk* chunk = FindChunk(file, index)) {
      VisitExtents(map_.lineage(), *chunk, index, range, [&](const Extent& extent) { AppendExtent(extents, extent); });
    }
  }
  return extents;
}

Result<const Inode*> MapReader::FindInode(InodeId id) {
  const Inode* inode = FindRecord<Inode>(id);
  if (inode == nullptr || inode->is_freed) return MakeStaleInodeError(id);
  return inode;
}

Result<const Inode*> MapReader::FindEntryTarget(const Entry& entry) {
  const Inode* inode = FindRecord<Inode>(entry.inode);
  if (inode == nullptr) return ReportMissingRecord(map_.store(), "inode", entry.inode.value());
  return inode;
}

const Chunk* MapReader::FindChunk(const Inode& file, uint64_t index) {
  const Chunk* chunk = FindRecord<Chunk>(file.id(), index);
  return chunk != nullptr && !file.IsChunkRemoved(index, *chunk) ? chunk : nullptr;
}

// Stops counting above kMaxExtentsPerAnswer.
size_t MapReader::CountExtents(const Inode& file, const ByteRange& range) {
  size_t count = 0;
  for (uint64_t index = range.offset / kChunkBytes;
       index * kChunkBytes < range.offset + range.length && count <= kMaxExtentsPerAnswer; ++index) {
    if (const Chunk* chunk = FindChunk(file, index)) {
      VisitExtents(map_.lineage(), *chunk, index, range, [&](const Extent&) { ++count; });
    }
  }
  return count;
}

// `range` is not clipped to the file: a truncation changes the extents past the new end.
bool MapReader::IsRangeUnchanged(const Inode& file, const ByteRange& range, Version cached_version) {
  if (file.lacks_records || !cached_version || cached_version < min_cached_version_ || cached_version > version_) {
    return false;
  }
  if (file.map_version <= cached_version) return true;
  for (uint64_t index = range.offset / kChunkBytes; index * kChunkBytes < range.offset + range.length; ++index) {
    const Chunk* chunk = FindChunk(file, index);
    if ((chunk != nullptr ? chunk->version : file.unmap_version) > cached_version) return false;
  }
  return true;
}

Result<Answer> MapReader::AnswerTyped(const GetAttributesQuery& query) {
  ROWAN_ASSIGN_OR_RETURN(const Inode* inode, FindInode(query.inode));
  return Answer(inode->attributes);
}

Result<Answer> MapReader::AnswerTyped(const LookupQuery& query) {
  ROWAN_ASSIGN_OR_RETURN(const Inode* directory, FindInode(query.directory));
  ROWAN_RETURN_IF_ERROR(ValidateDirectory(*directory));
  if (query.name == ".") return Answer(directory->attributes);
  if (query.name == "..") return AnswerTyped(GetAttributesQuery{directory->parent});
  ROWAN_RETURN_IF_ERROR(ValidateName(query.name));
  const Entry* entry = FindRecord<Entry>(query.directory, ComputeCookie(query.directory, query.name));
  if (directory->lacks_records && (entry == nullptr || FindRecord<Inode>(entry->inode) == nullptr)) {
    return MakeMissingRecordsError(query.directory);
  }
  // Search paths make this the most frequent answer, so it has no message.
  if (entry == nullptr || entry->name != query.name) return MakeError(ErrorCode::kNotFound);
  ROWAN_ASSIGN_OR_RETURN(const Inode* inode, FindEntryTarget(*entry));
  return Answer(inode->attributes);
}

Result<Answer> MapReader::AnswerTyped(const ReadDirectoryQuery& query) {
  ROWAN_ASSIGN_OR_RETURN(const Inode* directory, FindInode(query.directory));
  ROWAN_RETURN_IF_ERROR(ValidateDirectory(*directory));
  const size_t max_count = std::clamp<uint32_t>(query.max_entry_count, 1, kMaxDirectoryPageEntries);
  const RecordKey end{RecordKind::kEntry, query.directory, kEndCookie};
  std::optional<RecordKey> next_key;
  if (directory->entry_count > 0 && query.after_cookie < kEndCookie) {
    next_key = {RecordKind::kEntry, query.directory, query.after_cookie + 1};
  }
  DirectoryPage page{.parent = directory->parent, .content_version = directory->attributes.content_version};
  for (size_t examined_count = 0; next_key && page.entries.size() < max_count; examined_count += max_count) {
    if (examined_count >= kMaxExaminedEntries && (query.accepts_empty_page || !page.entries.empty())) {
      if (page.entries.empty()) page.resume_cookie = next_key->index - 1;
      break;
    }
    const RecordPage records = map_.List(*next_key, end, GetSnapshot(query.directory), max_count);
    next_key = records.next_key;
    for (const Record& record : records.records) {
      if (page.entries.size() == max_count) return Answer(std::move(page));
      auto entry = DecodeStored<Entry>(map_.store(), record.payload);
      if (directory->lacks_records && FindRecord<Inode>(entry.inode) == nullptr) continue;
      ROWAN_ASSIGN_OR_RETURN(const Inode* inode, FindEntryTarget(entry));
      page.entries.push_back({std::move(entry.name), record.key.index, inode->attributes});
    }
  }
  // The listing of an incomplete directory has the remaining entries, and then an error in place of its end.
  if (directory->lacks_records && !next_key && page.entries.empty()) return MakeMissingRecordsError(query.directory);
  page.is_last = !next_key && !directory->lacks_records;
  return Answer(std::move(page));
}

Result<Answer> MapReader::AnswerTyped(const ReadSymlinkQuery& query) {
  ROWAN_ASSIGN_OR_RETURN(const Inode* inode, FindInode(query.inode));
  if (S_ISLNK(inode->attributes.mode)) return Answer(inode->symlink_target);
  return MakeError(ErrorCode::kInvalidArgument, "inode {} is not a symbolic link", query.inode);
}

Result<Answer> MapReader::AnswerTyped(const GetXattrQuery& query) {
  ROWAN_ASSIGN_OR_RETURN(const Inode* inode, FindInode(query.inode));
  if (inode->attributes.has_xattrs) {
    const Xattrs* xattrs = FindRecord<Xattrs>(query.inode);
    if (xattrs == nullptr) return MakeMissingRecordsError(query.inode);
    if (const auto found = xattrs->values.find(query.name); found != xattrs->values.end()) return Answer(found->second);
  }
  return MakeError(ErrorCode::kNoAttribute);
}

Result<Answer> MapReader::AnswerTyped(const ListXattrsQuery& query) {
  ROWAN_ASSIGN_OR_RETURN(const Inode* inode, FindInode(query.inode));
  std::vector<std::string> names;
  if (inode->attributes.has_xattrs) {
    const Xattrs* xattrs = FindRecord<Xattrs>(query.inode);
    if (xattrs == nullptr) return MakeMissingRecordsError(query.inode);
    for (const auto& [name, value] : xattrs->values) names.push_back(name);
  }
  return Answer(std::move(names));
}

Result<Answer> MapReader::AnswerTyped(const GetExtentsQuery& query) {
  if (query.range.length > 2 * kMaxIoBytes) {
    return MakeError(ErrorCode::kInvalidArgument, "range length {} exceeds {}", query.range.length, 2 * kMaxIoBytes);
  }
  ROWAN_ASSIGN_OR_RETURN(const Inode* file, FindInode(query.inode));
  ROWAN_RETURN_IF_ERROR(ValidateReadableFile(*file));
  const ByteRange range{std::min(query.range.offset, kMaxFileBytes), query.range.length};
  ExtentMap answer{file->attributes.size, IsRangeUnchanged(*file, range, query.cached_version)};
  answer.write_lease_holder = file->attributes.write_lease_holder;
  if (answer.is_unchanged) return Answer(std::move(answer));
  const ByteRange clipped = ClipToFile(range, *file);
  if (clipped.length > kMaxExtentsPerAnswer && CountExtents(*file, clipped) > kMaxExtentsPerAnswer) {
    return MakeError(ErrorCode::kTooLarge, "{} bytes at offset {} of inode {} have more than {} extents",
                     clipped.length, clipped.offset, query.inode, kMaxExtentsPerAnswer);
  }
  answer.extents = ListExtents(*file, clipped);
  uint64_t hole_bytes = clipped.length;
  for (const Extent& extent : answer.extents) hole_bytes -= extent.source.length;
  ROWAN_RETURN_IF_ERROR(ValidateHoles(*file, hole_bytes));
  return Answer(std::move(answer));
}

Result<Answer> MapReader::AnswerTyped(const FindDataQuery& query) {
  ROWAN_ASSIGN_OR_RETURN(const Inode* file, FindInode(query.inode));
  ROWAN_RETURN_IF_ERROR(ValidateReadableFile(*file));
  const ByteRange range = ClipToFile(query.range, *file);
  DataRanges answer{.file_size = file->attributes.size, .end_offset = range.offset + range.length};
  answer.write_lease_holder = file->attributes.write_lease_holder;
  if (range.length == 0) return Answer(std::move(answer));
  const RecordPage page = map_.List({RecordKind::kChunk, query.inode, range.offset / kChunkBytes},
                                    {RecordKind::kChunk, query.inode, (answer.end_offset - 1) / kChunkBytes + 1},
                                    GetSnapshot(query.inode), kMaxFindDataChunks);
  if (page.next_key) answer.end_offset = page.next_key->index * kChunkBytes;
  const auto expand = [&](const ByteRange& bytes) { return query.is_exact ? bytes : ExpandToHoleBlocks(bytes); };
  // A byte outside `range` can make the block at either end of it a data block.
  const ByteRange searched_range = ClipToFile(expand(range), *file);
  size_t extent_count = 0;
  for (const Record& record : page.records) {
    if (extent_count >= kMaxFindDataExtents) {
      answer.end_offset = record.key.index * kChunkBytes;
      break;
    }
    const Chunk* chunk = FindChunk(*file, record.key.index);
    if (chunk == nullptr) continue;
    VisitExtents(map_.lineage(), *chunk, record.key.index, searched_range, [&](const Extent& extent) {
      ++extent_count;
      const ByteRange blocks = expand({extent.file_offset, extent.source.length});
      const uint64_t begin = std::max(blocks.offset, range.offset);
      const uint64_t end = std::min(blocks.offset + blocks.length, range.offset + range.length);
      if (answer.ranges.empty() || answer.ranges.back().offset + answer.ranges.back().length < begin) {
        answer.ranges.push_back({begin, 0});
      }
      answer.ranges.back().length = end - answer.ranges.back().offset;
    });
  }
  uint64_t hole_bytes = std::max(answer.end_offset, range.offset) - range.offset;
  for (const ByteRange& data : answer.ranges) hole_bytes -= std::min(hole_bytes, data.length);
  ROWAN_RETURN_IF_ERROR(ValidateHoles(*file, hole_bytes));
  return Answer(std::move(answer));
}

Result<Answer> MapReader::AnswerTyped(const TestLockQuery& query) {
  ROWAN_RETURN_IF_ERROR(FindInode(query.inode));
  return Answer(FileLock());
}

Result<Answer> MapReader::AnswerTyped(const GetUsageQuery&) {
  const Usage* usage = map_.Find<Usage>(snapshot_, InodeId());
  if (usage == nullptr) return Answer(VolumeUsage());
  return Answer(VolumeUsage{usage->used_bytes, usage->quota_bytes, usage->inode_count});
}

Result<Answer> MapReader::AnswerTyped(const ListSnapshotsQuery&) { return Answer(std::vector<SnapshotInfo>()); }

Result<Answer> MapReader::AnswerTyped(const ListUnfinishedQuery& query) {
  if (query.inode) {
    ROWAN_ASSIGN_OR_RETURN(const Inode* file, FindInode(query.inode));
    return Answer(file->writers.empty() ? UnfinishedPage() : UnfinishedPage{{{query.inode}}});
  }
  const UnfinishedList* list = map_.Find<UnfinishedList>(snapshot_, InodeId());
  if (list == nullptr) return Answer(UnfinishedPage());
  const size_t max_count = map_.cache().list_bounds().mark_count;
  return Answer(UnfinishedPage{list->HasAllImports(max_count) ? list->files : list->ListImports(max_count)});
}

}  // namespace rowan::volume
