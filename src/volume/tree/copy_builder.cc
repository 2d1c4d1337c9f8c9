#include "volume/tree/copy_builder.h"

#include "volume/backup/lost_ranges.h"
#include "volume/map/incomplete_inodes.h"
#include "volume/map/record_preloader.h"
#include "volume/operations/link_names.h"
#include "volume/operations/quotas.h"
#include "volume/operations/unfinished_files.h"
#include "volume/tree/hidden_trees.h"

namespace rowan::volume {
namespace {

// These are part of the state machine's definition, like kReclamationBudget.
constexpr size_t kWorkPerEntry = 2;
constexpr size_t kWorkPerDirectory = 4;
constexpr size_t kListedEntriesPerWorkUnit = 8;
constexpr size_t kEntriesPerBatch = 128;
constexpr size_t kExtentsPerWorkUnit = 4;
constexpr size_t kXattrBytesPerWorkUnit = 4 * kKiB;
// Up to this many chunks, point reads are cheaper than a scan.
constexpr uint64_t kMaxPointReadChunks = 4;

uint64_t CountChunks(const Inode& file) { return (file.attributes.size + kChunkBytes - 1) / kChunkBytes; }

// Stores a record that no version of the volume has had. Unlike VolumeMap::Save, it displaces nothing from the cache.
template <typename T>
void PutNewRecord(VolumeMap& map, InodeId inode, uint64_t index, const T& value) {
  const RecordKey key{T::kKind, inode, index};
  const Key live_key = MakeVolumeKey(map.volume(), VolumeTable::kLive, key);
  map.cache().Invalidate(live_key);  // A query may have found it absent.
  map.history().PrepareReplacement(key, /*old_stamp=*/Version(), std::nullopt, /*will_exist=*/true);
  Encoder encoder;
  EncodeValue(encoder, map.history().stamp());
  EncodeValue(encoder, value);
  map.store().Put(live_key, encoder.TakeString());
}

bool HaveDistinctCookies(InodeId directory, const std::vector<Entry>& entries) {
  std::vector<uint64_t> cookies;
  cookies.reserve(entries.size());
  for (const Entry& entry : entries) cookies.push_back(ComputeCookie(directory, entry.name));
  std::ranges::sort(cookies);
  return std::ranges::adjacent_find(cookies) == cookies.end();
}

}  // namespace

Result<bool> CopyBuilder::Advance() {
  if (!job_.root.copy) ROWAN_RETURN_IF_ERROR(CopyRoot());
  while (work_count_ < budget_ && data_status_.ok()) {
    if (job_.partial_file.copy) {
      ROWAN_RETURN_IF_ERROR(ContinuePartialFile());
    } else if (walk_.HasWork()) {
      const QueuedWork work = walk_.GetFirstWork();
      ROWAN_RETURN_IF_ERROR(work.entries.empty() ? QueueNextEntries(work.directory) : CopyBatch(work));
    } else {
      return true;
    }
  }
  ROWAN_RETURN_IF_ERROR(data_status_);
  return false;
}

Status CopyBuilder::CopyRoot() {
  const Inode* source = volume_.map.Find<Inode>(job_.snapshot, job_.root.source);
  if (source == nullptr) return MakeStaleInodeError(job_.root.source);
  ROWAN_ASSIGN_OR_RETURN(Cached<Inode> * copy, CopyInode(*source, InodeId(), {}));
  HideTree(context_, *copy);
  job_.root.copy = copy->value.id();
  return {};
}

std::vector<Entry> CopyBuilder::ListNextEntries(InodeId directory, bool& is_last) {
  // A whole budget, so that the pages do not depend on where a step begins.
  std::vector<Entry> entries = walk_.ListNextEntries(directory, budget_ * kListedEntriesPerWorkUnit, is_last);
  work_count_ += is_last ? kWorkPerDirectory + entries.size() / kListedEntriesPerWorkUnit : budget_;
  return entries;
}

Status CopyBuilder::QueueNextEntries(const WalkedInode& directory) {
  const bool is_first = job_.next_cookie == 0;
  bool is_last = false;
  std::vector<Entry> entries = ListNextEntries(directory.source, is_last);
  job_.found_count += entries.size();
  std::ranges::sort(entries, {}, [](const Entry& entry) { return std::tie(entry.inode, entry.name); });
  QueuedWork batch{directory, {}, is_first && is_last && HaveDistinctCookies(directory.copy, entries)};
  for (size_t index = 0; index < entries.size(); ++index) {
    batch.entries.push_back(std::move(entries[index]));
    if (batch.entries.size() < kEntriesPerBatch && index + 1 < entries.size()) continue;
    walk_.PushWork(batch);
    batch.entries.clear();
  }
  if (!is_last) return {};
  const Inode* source = volume_.map.Find<Inode>(job_.snapshot, directory.source);
  if (source == nullptr || source->entry_count != job_.found_count) return MakeMissingRecordsError(directory.source);
  walk_.PopWork();
  return {};
}

Status CopyBuilder::CopyBatch(const QueuedWork& batch) {
  ROWAN_ASSIGN_OR_RETURN(Cached<Inode> * directory, volume_.LoadInode(batch.directory.copy));
  Status status;
  uint64_t& index = job_.found_count;
  for (; index < batch.entries.size() && work_count_ < budget_ && !job_.partial_file.copy && data_status_.ok();
       ++index) {
    if (status = CopyEntry(batch, *directory, batch.entries[index]); !status.ok()) break;
  }
  context_.SaveChanged(*directory);
  if (index == batch.entries.size()) walk_.PopWork();
  return status;
}

Status CopyBuilder::CopyEntry(const QueuedWork& batch, Cached<Inode>& directory, const Entry& entry) {
  work_count_ += kWorkPerEntry;
  VolumeMap& map = volume_.map;
  const Inode* source = map.Find<Inode>(job_.snapshot, entry.inode);
  if (source == nullptr) return MakeMissingRecordsError(batch.directory.source);
  const uint64_t cookie = ComputeCookie(directory->id(), entry.name);
  if (!batch.has_distinct_cookies) {
    ROWAN_RETURN_IF_ERROR(CheckCreatable({entry.name, &directory, &map.Load<Entry>(directory->id(), cookie)}));
  }
  const bool has_other_links = !source->IsDirectory() && source->attributes.link_count > 1;
  const Key row_key = walk_.MakeRowKey(TreeJobRow::kLinkedCopy, entry.inode.value());
  Cached<Inode>* copy = nullptr;
  if (const auto earlier_copy = has_other_links ? LoadStored<InodeId>(volume_.store(), row_key) : std::nullopt) {
    ROWAN_ASSIGN_OR_RETURN(copy, volume_.LoadInode(*earlier_copy));
    ++copy->value.attributes.link_count;
    KeepEarlierLink(context_, copy->value);
  } else {
    ROWAN_ASSIGN_OR_RETURN(copy, CopyInode(*source, batch.directory.source, entry.name));
    if (has_other_links) volume_.store().Put(row_key, EncodeToString(copy->value.id()));
  }
  PutNewRecord(map, directory->id(), cookie, Entry{entry.name, copy->value.id()});
  ++directory->entry_count;
  directory->attributes.link_count += source->IsDirectory();
  copy->value.parent = directory->id();
  copy->value.name = entry.name;
  context_.SaveChanged(*copy);
  return {};
}

Status CopyBuilder::CheckCopyable(const Inode& source, InodeId directory, std::string_view name) const {
  const uint32_t mode = source.attributes.mode;
  if (source.lacks_data || source.lacks_records) {
    return walk_.MakeEntryError(ErrorCode::kIoError, directory, name, "is damaged; run `rowan fsck`");
  }
  if ((S_ISCHR(mode) || S_ISBLK(mode)) && job_.caller.user_id != 0) {
    return walk_.MakeEntryError(ErrorCode::kNotPermitted, directory, name, "is a device, which only root can create");
  }
  if (!S_ISREG(mode) && !S_ISDIR(mode)) return {};
  return walk_.CheckAccess(source, source.entry_count > 0 ? S_IROTH | S_IXOTH : S_IROTH, directory, name);
}

Result<Cached<Inode>*> CopyBuilder::CopyInode(const Inode& source, InodeId directory, std::string_view name) {
  ROWAN_RETURN_IF_ERROR(CheckCopyable(source, directory, name));
  const Attributes& original = source.attributes;
  const Credentials& caller = job_.caller;
  const bool is_root = caller.user_id == 0;
  const uint32_t user_id = is_root ? original.user_id : caller.user_id;
  const uint32_t group_id = is_root || caller.IsInGroup(original.group_id) ? original.group_id : job_.default_group_id;
  uint32_t mode = original.mode;
  if (!source.IsDirectory() &&
      (user_id != original.user_id || group_id != original.group_id || (!is_root && !caller.IsInGroup(group_id)))) {
    mode &= ~(S_ISUID | S_ISGID);
  }
  ROWAN_RETURN_IF_ERROR(AdmitNewData(context_, user_id, original.allocated_bytes));

  Cached<Inode>& copy = InitializeInode(context_, ++volume_.header.last_inode, mode, user_id, group_id);
  ++job_.status.inode_count;
  copy->attributes.device = original.device;
  copy->attributes.access_time = original.access_time;
  copy->attributes.modification_time = original.modification_time;
  copy->symlink_target = source.symlink_target;
  if (original.has_xattrs) CopyXattrs(source, copy.value);
  if (source.entry_count > 0) walk_.PushWork({{source.id(), copy->id()}});
  if (const std::optional<UnfinishedFile> mark = FindSnapshotMark(volume_.map, job_.snapshot, source)) {
    ReplaceMarks(volume_, copy.value, mark);
    ++job_.status.unfinished_file_count;
  }
  copy->attributes.size = original.size;
  if (source.mapped_bytes > 0) CopyChunks(source, copy.value);
  return &copy;
}

void CopyBuilder::CopyXattrs(const Inode& source, Inode& copy) {
  const Xattrs* original = volume_.map.Find<Xattrs>(job_.snapshot, source.id());
  if (original == nullptr) {
    data_status_ = MakeMissingRecordsError(source.id());
    return;
  }
  auto values = original->values;
  std::erase_if(values, [&](const auto& xattr) {
    return job_.caller.user_id != 0 && (xattr.first.starts_with("trusted.") || xattr.first.starts_with("security."));
  });
  work_count_ += 1 + original->EstimateHeapBytes() / kXattrBytesPerWorkUnit;
  if (values.empty()) return;
  PutNewRecord(volume_.map, copy.id(), /*index=*/0, Xattrs{std::move(values)});
  copy.attributes.has_xattrs = true;
}

Status CopyBuilder::ContinuePartialFile() {
  const Inode* source = volume_.map.Find<Inode>(job_.snapshot, job_.partial_file.source);
  if (source == nullptr) return MakeMissingRecordsError(job_.partial_file.source);
  ROWAN_ASSIGN_OR_RETURN(Cached<Inode> * copy, volume_.LoadInode(job_.partial_file.copy));
  const Attributes& attributes = copy->value.attributes;
  const uint64_t total_bytes = std::max(source->attributes.allocated_bytes, attributes.allocated_bytes);
  ROWAN_RETURN_IF_ERROR(AdmitNewData(context_, attributes.user_id, total_bytes - attributes.allocated_bytes));
  CopyChunks(*source, copy->value);
  context_.SaveChanged(*copy);
  return {};
}

RecordPage CopyBuilder::ListNextChunks(InodeId file, uint64_t first_index) {
  return volume_.map.List({RecordKind::kChunk, file, first_index}, {RecordKind::kChunk, file, kMaxInteger},
                          job_.snapshot, 1 + budget_ - std::min(budget_, work_count_));
}

void CopyBuilder::CopyChunks(const Inode& source, Inode& copy) {
  std::optional<RecordKey> next_key;
  if (CountChunks(source) <= kMaxPointReadChunks) {
    for (uint64_t index = 0; index < CountChunks(source); ++index) {
      const Chunk* chunk = volume_.map.Find<Chunk>(job_.snapshot, source.id(), index);
      if (chunk != nullptr) CopyChunk(source, index, *chunk, copy);
    }
  } else {
    const RecordPage page = ListNextChunks(source.id(), job_.next_chunk_index);
    next_key = page.next_key;
    for (const Record& record : page.records) {
      if (work_count_ >= budget_ && &record != &page.records.front()) {
        next_key = record.key;
        break;
      }
      CopyChunk(source, record.key.index, DecodeStored<Chunk>(volume_.store(), record.payload), copy);
    }
    // A page can end early because it has passed over the chunks of other versions.
    work_count_ = next_key ? std::max(work_count_, budget_) : work_count_ + kWorkPerEntry;
  }
  job_.partial_file = next_key ? WalkedInode{source.id(), copy.id()} : WalkedInode();
  job_.next_chunk_index = next_key ? next_key->index : 0;
  if (!next_key && source.removals.empty() && copy.mapped_bytes != source.mapped_bytes && data_status_.ok()) {
    data_status_ = MakeMissingRecordsError(source.id());
  }
}

// A new chunk has no earlier version with which it could share references, so each extent takes a full one.
// ExtentEditor would seek in the history to learn that.
void CopyBuilder::CopyChunk(const Inode& source, uint64_t index, Chunk chunk, Inode& copy) {
  work_count_ += 1 + chunk.extents.size() / kExtentsPerWorkUnit;
  if (source.IsChunkRemoved(index, chunk)) return;
  if (std::ranges::count(chunk.extents, kLostObjectGeneration, &ChunkExtent::generation) > 0) {
    data_status_ =
        walk_.MakeEntryError(ErrorCode::kIoError, source.id() == job_.root.source ? InodeId() : source.parent,
                             source.name, "has a range that the source of this mirror had lost");
    return;
  }
  for (const ChunkExtent& extent : chunk.extents) {
    volume_.map.objects().AddReference(extent.GetSource(volume_.map.lineage()));
    copy.mapped_bytes += extent.length;
    job_.status.byte_count += extent.length;
  }
  VolumeHeader& header = volume_.header;
  header.has_shared_extents = true;
  header.fragmented_chunk_count += chunk.extents.size() > kMaxUnfragmentedExtents;
  chunk.version = copy.map_version = header.version;
  PutNewRecord(volume_.map, copy.id(), index, chunk);
}

void CopyBuilder::TouchRecords() {
  if (const Inode* file =
          job_.partial_file.copy ? volume_.map.Find<Inode>(job_.snapshot, job_.partial_file.source) : nullptr) {
    TouchChunks(*file, job_.next_chunk_index);
  }
  for (; work_count_ < budget_ && walk_.HasWork() && !volume_.store().HasMissed(); walk_.PopWork()) {
    const QueuedWork work = walk_.GetFirstWork();
    if (bool is_last = false; work.entries.empty()) {
      ListNextEntries(work.directory.source, is_last);
    } else {
      TouchBatch(std::span(work.entries).subspan(job_.found_count));
    }
  }
}

void CopyBuilder::TouchBatch(std::span<const Entry> entries) {
  VolumeMap& map = volume_.map;
  const auto preload = [&](RecordKind kind, auto is_needed) {
    std::vector<RecordKey> keys;
    for (const Entry& entry : entries) {
      if (is_needed(entry.inode)) keys.push_back({kind, entry.inode});
    }
    PreloadRecords(map, std::move(keys), kind, std::array{job_.snapshot});
  };
  entries = entries.first(std::min(entries.size(), 1 + (budget_ - work_count_) / kWorkPerEntry));
  preload(RecordKind::kInode, [](InodeId) { return true; });
  preload(RecordKind::kChunk, [&](InodeId id) {
    const Inode* file = map.Find<Inode>(job_.snapshot, id);
    return file != nullptr && file->mapped_bytes > 0 && CountChunks(*file) == 1;
  });
  for (auto entry = entries.begin(); entry != entries.end() && work_count_ < budget_; ++entry) {
    work_count_ += kWorkPerEntry;
    const Inode* inode = map.Find<Inode>(job_.snapshot, entry->inode);
    if (inode != nullptr && inode->attributes.has_xattrs) map.Find<Xattrs>(job_.snapshot, entry->inode);
    if (inode != nullptr && inode->mapped_bytes > 0) TouchChunks(*inode, /*first_index=*/0);
  }
}

void CopyBuilder::TouchChunks(const Inode& file, uint64_t first_index) {
  VolumeMap& map = volume_.map;
  const auto touch_objects = [&](const Chunk& chunk) {
    ++work_count_;
    for (const ChunkExtent& extent : chunk.extents) map.objects().Load(extent.GetSource(map.lineage()).object);
  };
  if (CountChunks(file) > kMaxPointReadChunks) {
    for (const Record& record : ListNextChunks(file.id(), first_index).records) {
      touch_objects(DecodeStored<Chunk>(volume_.store(), record.payload));
    }
    return;
  }
  for (uint64_t index = 0; index < CountChunks(file); ++index) {
    if (const Chunk* chunk = map.Find<Chunk>(job_.snapshot, file.id(), index)) touch_objects(*chunk);
  }
}

}  // namespace rowan::volume
