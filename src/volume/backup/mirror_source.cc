#include "volume/backup/mirror_source.h"

#include "volume/map/difference.h"
#include "volume/operations/unfinished_files.h"

namespace rowan::volume {
namespace {

// The limits below are checked after each batch of this many records.
constexpr size_t kBatchRecordCount = 32;
constexpr size_t kMaxPageBytes = 512 * kKiB;
// An interrupted round repeats whole pages.
constexpr uint64_t kMaxPageDataBytes = 16 * kMiB;
// A chunk with more changed ranges is sent whole, so that a batch of chunks stays far below the size of a frame.
constexpr size_t kMaxRangesPerChunk = 1024;

// Returns the parts of `extents` that no extent of `others` overlaps, counting only the pairs that `is_match` accepts.
std::vector<ByteRange> SubtractExtents(std::span<const Extent> extents, std::span<const Extent> others, auto is_match) {
  std::vector<ByteRange> ranges;
  for (const Extent& extent : extents) {
    uint64_t offset = extent.file_offset;
    for (auto other = std::ranges::upper_bound(others, offset, {}, &Extent::GetEndOffset);
         other != others.end() && other->file_offset < extent.GetEndOffset(); ++other) {
      if (!is_match(extent, *other)) {
        continue;
      }
      if (other->file_offset > offset) {
        ranges.push_back({offset, other->file_offset - offset});
      }
      offset = other->GetEndOffset();
    }
    if (offset < extent.GetEndOffset()) {
      ranges.push_back({offset, extent.GetEndOffset() - offset});
    }
  }
  return ranges;
}

// The bytes of `file` in the chunks [first_index, end_index).
ByteRange GetChunkRange(const Inode& file, uint64_t first_index, uint64_t end_index) {
  const uint64_t offset = std::min(first_index * kChunkBytes, file.attributes.size);
  return {offset, std::min(end_index * kChunkBytes, file.attributes.size) - offset};
}

class PageBuilder {
 public:
  PageBuilder(VolumeMap& map, Version base, Version target, MirrorPage& page)
      : map_(map), base_(base), target_(target), page_(page) {}

  bool IsFull() const { return page_bytes_ >= kMaxPageBytes || data_bytes_ >= kMaxPageDataBytes; }

  // A change of xattrs also changes their inode, which carries them.
  void AddChange(const RecordKey& key) {
    if (key.kind == RecordKind::kChunk) {
      AddChunk(key.inode, key.index);
    } else if (key.kind == RecordKind::kEntry) {
      AddEntry(key.inode, key.index);
    } else if (key.kind == RecordKind::kInode) {
      AddInode(key.inode);
    }
  }

  void AddInodeIfExtended(InodeId id) {
    const Inode* inode = map_.Find<Inode>(target_, id);
    if (IsLinked(inode) && (inode->quota_bytes != 0 || !inode->earlier_links.empty())) AddInodeRecord(*inode);
  }

 private:
  template <typename T>
  const T* FindInBase(InodeId inode, uint64_t index = 0) {
    return base_ ? map_.Find<T>(base_, inode, index) : nullptr;
  }

  // The ranges of `file` whose data may differ from the mirror's although their chunks are equal in both snapshots.
  std::vector<ByteRange> ListUncertainRanges(const Inode& file) {
    std::vector<ByteRange> ranges;
    const Inode* old_file = FindInBase<Inode>(file.id());
    if (old_file == nullptr || !S_ISREG(file.attributes.mode)) {
      return ranges;
    }
    if (!IsLinked(old_file) || old_file->lacks_data) {
      return {{0, file.attributes.size}};
    }
    for (const Inode* inode : {old_file, &file}) {
      for (const ChunkRemoval& removal : inode->removals) {
        ranges.push_back(GetChunkRange(file, removal.first_index, removal.end_index));
      }
    }
    return ranges;
  }

  void AddChunk(InodeId id, uint64_t index) {
    const Inode* file = map_.Find<Inode>(target_, id);
    if (!IsLinked(file) || file->lacks_data) {
      return;
    }
    const ByteRange range = GetChunkRange(*file, index, index + 1);
    const auto contains_chunk = [&](const ByteRange& other) {
      return other.offset <= range.offset && range.offset < other.offset + other.length;
    };
    if (std::ranges::any_of(ListUncertainRanges(*file), contains_chunk)) {
      return;
    }
    const std::vector<Extent> extents = MapReader(map_, target_, target_).ListExtents(*file, range);
    std::vector<Extent> old_extents;
    if (const Inode* old_file = FindInBase<Inode>(id)) {
      old_extents = MapReader(map_, base_, base_).ListExtents(*old_file, range);
    }
    const std::vector<ByteRange> data_ranges = SubtractExtents(extents, old_extents, HaveSameSource);
    const std::vector<ByteRange> holes = SubtractExtents(old_extents, extents, [](const auto&...) { return true; });
    if (data_ranges.size() + holes.size() > kMaxRangesPerChunk) {
      data_bytes_ += range.length;
      return AddWholeRange(id, range);
    }
    for (const ByteRange& data : data_ranges) {
      AddRange(page_.data_ranges, id, data);
      data_bytes_ += data.length;
    }
    for (const ByteRange& hole : holes) {
      AddRange(page_.changes.holes, id, hole);
    }
  }

  void AddEntry(InodeId directory, uint64_t cookie) {
    const Entry* entry = map_.Find<Entry>(target_, directory, cookie);
    if (const Entry* named = entry != nullptr ? entry : FindInBase<Entry>(directory, cookie)) {
      page_.changes.entries.push_back({directory, named->name, entry != nullptr ? entry->inode : InodeId()});
      page_bytes_ += named->name.size();
    }
  }

  void AddInode(InodeId id) {
    const Inode* inode = map_.Find<Inode>(target_, id);
    if (!IsLinked(inode)) {
      if (IsLinked(FindInBase<Inode>(id))) {
        page_.changes.inodes.push_back({{.inode = id}});
      }
      return;
    }
    AddInodeRecord(*inode);
    // The failure of this read tells the copier that the file lacks its data.
    if (inode->lacks_data) return AddRange(page_.data_ranges, id, {0, 1});
    for (const ByteRange& range : ListUncertainRanges(*inode)) {
      AddWholeRange(id, range);
    }
  }

  void AddInodeRecord(const Inode& inode) {
    MirroredInode& copy = page_.changes.inodes.emplace_back(inode.attributes, inode.parent, inode.name,
                                                            inode.symlink_target, inode.entry_count);
    copy.attributes.creation_stamp = 0;  // The mirror has its own, and may be at an earlier feature version.
    copy.mark = FindSnapshotMark(map_, target_, inode);
    page_bytes_ += inode.EstimateHeapBytes();
    if (const Xattrs* xattrs = inode.attributes.has_xattrs ? map_.Find<Xattrs>(target_, inode.id()) : nullptr) {
      copy.xattrs = xattrs->values;
      page_bytes_ += xattrs->EstimateHeapBytes();
    }
    copy.lacks_records = inode.lacks_records;
    copy.quota_bytes = inode.quota_bytes;
    for (const LinkName& link : inode.earlier_links) copy.earlier_links.push_back({link.parent, link.name});
  }

  void AddWholeRange(InodeId id, const ByteRange& range) {
    AddRange(page_.changes.holes, id, range);
    AddRange(page_.sparse_ranges, id, range);
  }

  void AddRange(std::vector<FileRange>& ranges, InodeId inode, const ByteRange& range) {
    FileRange* last = ranges.empty() ? nullptr : &ranges.back();
    if (last != nullptr && last->inode == inode && last->range.offset + last->range.length == range.offset) {
      last->range.length += range.length;
    } else if (range.length > 0) {
      ranges.push_back({inode, range});
      page_bytes_ += sizeof(FileRange);
    }
  }

  VolumeMap& map_;
  const Version base_;
  const Version target_;
  MirrorPage& page_;
  size_t page_bytes_ = 0;
  uint64_t data_bytes_ = 0;
};

// A cursor is the next inode number.
Result<MirrorPage> ReadExtendedInodes(VolumeMap& map, Version snapshot, std::string_view cursor,
                                      size_t max_record_count) {
  InodeId first_inode;
  if (!cursor.empty()) {
    ROWAN_ASSIGN_OR_RETURN(first_inode, Decode<InodeId>(cursor));
  }
  MirrorPage page;
  PageBuilder builder(map, Version(), snapshot, page);
  const RecordPage records = map.history().List({RecordKind::kInode, first_inode},
                                                {RecordKind::kInode, InodeId(UINT64_MAX)}, snapshot, max_record_count);
  std::optional<RecordKey> next_key = records.next_key;
  for (const Record& record : records.records) {
    if (builder.IsFull()) {
      next_key = record.key;
      break;
    }
    builder.AddInodeIfExtended(record.key.inode);
  }
  if (next_key) page.next_cursor = EncodeToString(next_key->inode);
  return page;
}

}  // namespace

Result<MirrorPage> ReadMirrorPage(VolumeMap& map, const ReadMirrorPageRequest& request, size_t max_record_count) {
  const Version base = request.base_snapshot;
  const Version target = request.target_snapshot;
  ROWAN_RETURN_IF_ERROR(CheckDifferenceSnapshots(map.history(), base, target));
  if (request.lists_extended_inodes) return ReadExtendedInodes(map, target, request.cursor, max_record_count);
  MirrorPage page{.next_cursor = request.cursor};
  PageBuilder builder(map, base, target, page);
  const size_t batch_size = std::min(kBatchRecordCount, max_record_count);
  for (size_t examined_count = 0; examined_count < max_record_count; examined_count += batch_size) {
    ROWAN_ASSIGN_OR_RETURN(DifferencePage batch,
                           ReadDifferencePage(map.history(), base, target, page.next_cursor, batch_size));
    for (const RecordChange& change : batch.changes) {
      builder.AddChange(KeyReader(change.key).ReadRecordKey());
    }
    page.next_cursor = std::move(batch.next_cursor);
    if (page.next_cursor.empty() || builder.IsFull()) {
      break;
    }
  }
  return page;
}

}  // namespace rowan::volume
