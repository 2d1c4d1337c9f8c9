#include "client/release/disk_cache.h"

#include <absl/strings/numbers.h>

#include <algorithm>
#include <array>
#include <cstring>

#include "base/checksum.h"
#include "base/log.h"
#include "runtime/synchronization.h"

namespace rowan {
namespace {

constexpr char kDirectory[] = "cache";
constexpr uint32_t kFormatVersion = 2;
constexpr uint64_t kDefaultCapacityBytes = 10 * kGiB;
constexpr uint64_t kSegmentCount = 32;
constexpr uint64_t kMaxSegmentBytes = 2 * kGiB;
constexpr uint64_t kUnwrittenSegment = UINT64_MAX;
constexpr size_t kMaxEntryBytes = 128 * kKiB;
constexpr size_t kMinEntryCost = 16 * kKiB;
constexpr size_t kMaxBatchBytes = 1 * kMiB;
// The floor shares this file system.
constexpr uint64_t kMinAvailablePercent = 5;
// Spans many serial misses, because each batch costs two writes. Reads meanwhile use the queued data.
constexpr Duration kBatchDelay = 250ms;
constexpr Duration kErrorDelay = 30s;
// A site answers far sooner than a disk that takes this long.
constexpr Duration kReadTimeout = 1s;

std::string FormatSegmentName(uint64_t number) { return fmt::format("{:016x}.v{}", number, kFormatVersion); }

// Includes the entry's index record and its batch's padding.
constexpr uint64_t GetEntryCost(size_t length) { return std::max(length + 2 * kPageBytes, kMinEntryCost); }

template <typename T>
std::string_view ViewBytes(std::span<const T> values) {
  static_assert(std::has_unique_object_representations_v<T>);
  return {reinterpret_cast<const char*>(values.data()), values.size_bytes()};
}

}  // namespace

Task<std::unique_ptr<DiskCache>> DiskCache::Open(Runtime& runtime, DiskCacheOptions options) {
  std::unique_ptr<DiskCache> cache(new DiskCache(runtime, options));
  co_await cache->Load();
  co_return cache;
}

Task<Status> DiskCache::Remove(Runtime& runtime) { return runtime.disk().Remove(kDirectory); }

Task<> DiskCache::Load() {
  Disk& disk = runtime_.disk();
  const Result<DiskSpace> space = co_await disk.GetSpace();
  capacity_bytes_ =
      options_.capacity_bytes.value_or(space.ok() ? std::min(kDefaultCapacityBytes, space->total_bytes / 10) : 0);
  segment_bytes_ = std::clamp(capacity_bytes_ / kSegmentCount, GetEntryCost(kMaxEntryBytes), kMaxSegmentBytes);
  const Result<std::vector<std::string>> listing = co_await disk.ListDirectory(kDirectory);
  const std::vector<std::string> names = listing.ok() ? *listing : std::vector<std::string>();
  for (const std::string& name : names) {
    uint64_t number = 0;
    const bool is_known = absl::SimpleHexAtoi(name.substr(0, 16), &number) && name == FormatSegmentName(number);
    const Status status =
        is_known ? co_await LoadSegment(number) : MakeError(ErrorCode::kNotSupported, "unknown format version");
    if (status.ok()) continue;
    LogWarning("discarding {:?} from the disk cache: {}", name, status);
    std::ignore = co_await disk.Remove(fmt::format("{}/{}", kDirectory, name));
  }
  std::ignore = co_await EvictSegments(0);
}

std::string DiskCache::FormatSegmentPath(uint64_t number) const {
  return fmt::format("{}/{}", kDirectory, FormatSegmentName(number));
}

Task<Status> DiskCache::LoadSegment(uint64_t number) {
  Disk& disk = runtime_.disk();
  const std::string path = FormatSegmentPath(number);
  ROWAN_CO_ASSIGN_OR_RETURN(auto data, co_await disk.OpenFile(path + "/data", Disk::OpenMode::kExisting));
  ROWAN_CO_ASSIGN_OR_RETURN(auto index, co_await disk.OpenFile(path + "/index", Disk::OpenMode::kExisting));
  const uint64_t index_size = std::min(index->GetSize(), kMaxSegmentBytes / kMinEntryCost * sizeof(IndexRecord));
  ROWAN_CO_ASSIGN_OR_RETURN(const Buffer records, co_await index->Read(0, index_size));
  const uint64_t data_size = data->GetSize();
  Segment& segment = segments_[number] = {std::move(data)};
  for (size_t offset = 0; offset + sizeof(IndexRecord) <= records.size(); offset += sizeof(IndexRecord)) {
    IndexRecord record;
    std::memcpy(&record, records.data() + offset, sizeof(record));
    const Location& location = record.location;
    if (location.segment == number && location.length > 0 && location.length <= kMaxEntryBytes) AddEntry(record);
  }
  segment.cost = std::max({segment.cost, data_size + index_size, kMinEntryCost});
  co_return {};
}

uint64_t DiskCache::ComputeEntryChecksum(const EntryKey& key, std::string_view data) const {
  const auto& [content, offset] = key;
  const std::array fields = {options_.cluster_id.value(),
                             content.volume.value(),
                             content.inode.value(),
                             content.content_version.value(),
                             static_cast<uint64_t>(content.change_time.count()),
                             offset};
  return ComputeChecksum(data, ComputeChecksum(ViewBytes<uint64_t>(fields)));
}

void DiskCache::AddEntry(const IndexRecord& record) {
  segments_.at(record.location.segment).cost += GetEntryCost(record.location.length);
  entries_.insert_or_assign({record.content, record.offset}, record.location);
  unwritten_data_.erase({record.content, record.offset});
}

std::vector<DiskCache::EntrySlice> DiskCache::FindEntries(const ContentKey& content, ByteRange range) const {
  if (runtime_.Now() < read_resume_time_) return {};
  const uint64_t end_offset = range.offset + range.length;
  std::vector<EntrySlice> slices;
  for (uint64_t offset = range.offset; offset < end_offset; offset += slices.back().range.length) {
    // Entries may overlap, so any of those that start shortly before `offset` may have it.
    auto entry = entries_.lower_bound({content, offset - std::min<uint64_t>(offset, kMaxEntryBytes - 1)});
    const auto end = entries_.upper_bound({content, offset});
    const auto get_end_offset = [](const auto& candidate) { return candidate.first.second + candidate.second.length; };
    entry = std::max_element(entry, end,
                             [&](auto& left, auto& right) { return get_end_offset(left) < get_end_offset(right); });
    if (entry == end || get_end_offset(*entry) <= offset) return {};
    const ByteRange part{offset - entry->first.second, std::min(get_end_offset(*entry), end_offset) - offset};
    slices.push_back({entry->first, entry->second, part});
  }
  return slices;
}

PageMask DiskCache::FindPages(const ContentKey& content, uint64_t file_size, uint64_t block_offset) const {
  if (runtime_.Now() < read_resume_time_) return 0;
  PageMask pages = 0;
  const EntryKey end_key(content, block_offset + kMaskedBlockBytes);
  for (auto entry =
           entries_.lower_bound({content, block_offset - std::min<uint64_t>(block_offset, kMaxEntryBytes - 1)});
       entry != entries_.end() && entry->first < end_key; ++entry) {
    const uint64_t begin = std::max(entry->first.second, block_offset);
    const uint64_t end = entry->first.second + entry->second.length;
    if (begin < end) pages |= GetCoveredPages(ClipToBlock(begin, end), file_size);
  }
  return pages;
}

Task<std::optional<BufferList>> DiskCache::Read(ContentKey content, ByteRange range) {
  const std::vector<EntrySlice> slices = FindEntries(content, range);
  if (slices.empty()) co_return std::nullopt;
  std::vector<Task<std::optional<Buffer>>> reads;
  for (const EntrySlice& slice : slices) reads.push_back(ReadEntry(slice));
  const std::vector<std::optional<Buffer>> parts = co_await RunAll(std::move(reads));
  BufferList data;
  for (size_t index = 0; index < parts.size(); ++index) {
    if (!parts[index]) co_return std::nullopt;
    data.Append(parts[index]->Slice(slices[index].range.offset, slices[index].range.length));
  }
  hit_bytes_ += data.size();
  co_return data;
}

Task<std::optional<Buffer>> DiskCache::ReadEntry(EntrySlice slice) {
  const auto& [key, location, range] = slice;
  if (const Buffer* data = partly_read_entries_.Find(key); data != nullptr && data->size() >= location.length) {
    co_return *data;
  }
  const auto unwritten = unwritten_data_.find(key);
  if (unwritten != unwritten_data_.end() && unwritten->second.size() >= location.length) {
    co_return unwritten->second;
  }
  const auto segment = segments_.find(location.segment);
  if (segment == segments_.end()) co_return std::nullopt;
  const bool is_next_to_evict = segment == segments_.begin() && segments_.size() >= kSegmentCount / 2;
  const std::shared_ptr<File> file = segment->second.data;
  const Result<Buffer> data =
      co_await RunWithTimeout(runtime_, kReadTimeout, file->ReadUncached(location.position, location.length));
  if (data.code() == ErrorCode::kOutcomeUnknown) {
    read_resume_time_ = write_resume_time_ = runtime_.Now() + kErrorDelay;
    co_return std::nullopt;
  }
  if (!data.ok() || data->size() != location.length || ComputeEntryChecksum(key, data->view()) != location.checksum) {
    ++runtime_.metrics().GetValue("disk_cache_damaged_entries_total");
    entries_.erase(key);
    co_return std::nullopt;
  }
  if (range.length < location.length) partly_read_entries_.Insert(key, *data, GetEntryCost(location.length));
  if (is_next_to_evict) Insert(key.first, key.second, *data);
  co_return *data;
}

// It copies `data` at once, so that the next reply reuses the receive buffer instead of faulting in another.
void DiskCache::Insert(const ContentKey& content, uint64_t offset, const BufferList& data) {
  if (!AcceptsInsertions() || queued_bytes_ + data.size() > options_.max_queued_bytes) return;
  for (size_t start = 0; start < data.size(); start += kMaxEntryBytes) {
    const EntryKey key(content, offset + start);
    const auto length = static_cast<uint32_t>(std::min(kMaxEntryBytes, data.size() - start));
    Batch& batch = GetOpenBatch(length);
    Buffer copy = batch.pages.Slice(batch.size, length);
    data.Slice(start, length).CopyTo(copy.mutable_span());
    const Location location{ComputeEntryChecksum(key, copy.view()), kUnwrittenSegment,
                            static_cast<uint32_t>(batch.size), length};
    batch.records.push_back({content, key.second, location});
    batch.size += length;
    batch.cost += GetEntryCost(length);
    queued_bytes_ += GetEntryCost(length);
    unwritten_data_[key] = std::move(copy);
    entries_[key] = location;
  }
  if (writer_.size() == 0) writer_.Spawn(RunWriter());
  if (queue_.size() > 1) batch_due_.NotifyAll();
}

DiskCache::Batch& DiskCache::GetOpenBatch(size_t length) {
  // A batch is not split between segments.
  const uint64_t max_cost = std::min<uint64_t>(segment_bytes_, kMaxBatchBytes);
  if (queue_.empty() || queue_.back().cost + GetEntryCost(length) > max_cost) {
    // A reply may still refer to its entries.
    if (spare_pages_.empty() || spare_pages_.IsShared()) spare_pages_ = Buffer::Allocate(RoundUpToPage(max_cost));
    queue_.push_back({std::exchange(spare_pages_, {})});
  }
  return queue_.back();
}

Task<> DiskCache::Flush() {
  is_flushing_ = writer_.size() > 0;
  batch_due_.NotifyAll();
  co_await writer_.Join();
}

Task<> DiskCache::RunWriter() {
  while (!queue_.empty()) {
    if (queue_.size() == 1 && !is_flushing_) {
      co_await WaitUntil(runtime_, batch_due_, runtime_.GetDeadline(kBatchDelay));
    }
    const Status status = co_await WriteBatch();
    if (status.ok()) continue;
    LogWarning("cannot fill the disk cache: {}", status);
    index_file_.reset();
    queue_.clear();
    for (const auto& [key, data] : std::exchange(unwritten_data_, {})) entries_.erase(key);
    queued_bytes_ = 0;
    write_resume_time_ = runtime_.Now() + kErrorDelay;
  }
  is_flushing_ = false;
}

// Writes and reads bypass the page cache, which already has these bytes as pages of the mount.
Task<Status> DiskCache::WriteBatch() {
  Batch batch = std::move(queue_.front());
  queue_.pop_front();
  queued_bytes_ -= batch.cost;
  if (!index_file_ || segments_.rbegin()->second.cost + batch.cost > segment_bytes_) {
    ROWAN_CO_RETURN_IF_ERROR(co_await StartSegment());
  }
  const auto& [number, segment] = *segments_.rbegin();
  for (IndexRecord& record : batch.records) {
    record.location.segment = number;
    record.location.position += data_size_;
  }
  Buffer pages = batch.pages.Slice(0, RoundUpToPage(batch.size));
  std::ranges::fill(pages.mutable_span().subspan(batch.size), '\0');
  const Buffer index_data = Buffer::Copy(ViewBytes<IndexRecord>(batch.records));
  ROWAN_CO_RETURN_IF_ERROR(co_await segment.data->WriteUncached(data_size_, pages, Durability::kBuffered));
  ROWAN_CO_RETURN_IF_ERROR(co_await index_file_->Write(index_size_, index_data, Durability::kBuffered));
  data_size_ += pages.size();
  index_size_ += index_data.size();
  for (const IndexRecord& record : batch.records) AddEntry(record);
  spare_pages_ = std::move(batch.pages);
  co_return {};
}

Task<Status> DiskCache::StartSegment() {
  Disk& disk = runtime_.disk();
  const uint64_t number = segments_.empty() ? 0 : segments_.rbegin()->first + 1;
  index_file_.reset();
  ROWAN_CO_RETURN_IF_ERROR(co_await EvictSegments(segment_bytes_));
  ROWAN_CO_ASSIGN_OR_RETURN(const DiskSpace space, co_await disk.GetSpace());
  if (space.available_bytes < segment_bytes_ + space.total_bytes / 100 * kMinAvailablePercent) {
    co_return MakeError(ErrorCode::kNoSpace, "its file system has only {} bytes available", space.available_bytes);
  }
  const std::string path = FormatSegmentPath(number);
  ROWAN_CO_ASSIGN_OR_RETURN(auto data, co_await disk.OpenFile(path + "/data", Disk::OpenMode::kCreateIfMissing));
  ROWAN_CO_ASSIGN_OR_RETURN(index_file_, co_await disk.OpenFile(path + "/index", Disk::OpenMode::kCreateIfMissing));
  segments_[number] = {std::move(data)};
  data_size_ = index_size_ = 0;
  co_return {};
}

// Each mount starts a segment, so their number needs a bound too.
Task<Status> DiskCache::EvictSegments(uint64_t reserved_bytes) {
  uint64_t cost = reserved_bytes;
  for (const auto& [number, segment] : segments_) cost += segment.cost;
  const uint64_t max_count = 4 * kSegmentCount + capacity_bytes_ / segment_bytes_;
  while (!segments_.empty() && (cost > capacity_bytes_ || segments_.size() > max_count)) {
    const uint64_t number = segments_.begin()->first;
    cost -= segments_.extract(number).mapped().cost;
    absl::erase_if(entries_, [&](const auto& entry) { return entry.second.segment == number; });
    ROWAN_CO_RETURN_IF_ERROR(co_await runtime_.disk().Remove(FormatSegmentPath(number)));
  }
  co_return {};
}

}  // namespace rowan
