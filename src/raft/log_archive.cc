#include "raft/log_archive.h"

#include <algorithm>

#include "base/checksum.h"
#include "base/log.h"

namespace rowan {
namespace {

// Bounds the memory while the disk is slower than the log.
constexpr size_t kMaxUnwrittenSegmentCount = 32;

}  // namespace

LogArchive::LogArchive(Runtime& runtime, std::string directory, uint64_t file_bytes)
    : runtime_(runtime), directory_(std::move(directory)), file_bytes_(file_bytes) {
  tasks_.Spawn(RunDiskWork());
}

void LogArchive::Append(EntryRange range) {
  if (range.entries.empty()) return;
  if (numbers_to_write_.size() > kMaxUnwrittenSegmentCount ||
      (!segments_.empty() && segments_.back().last_index != range.previous.index)) {
    Clear();
  }
  if (has_overflowed_ && pinned_indexes_.empty()) return Clear();
  LogPosition previous = range.previous;
  last_index_by_term_[previous.term] = previous.index;
  for (LogEntry& entry : range.entries) {
    if (segments_.empty() || segments_.back().size_bytes >= file_bytes_) {
      segments_.push_back({++last_number_, previous.index, previous.index, 0, std::make_shared<EntryRange>(previous)});
    }
    Segment& segment = segments_.back();
    previous = {entry.term, previous.index + 1};
    last_index_by_term_[previous.term] = segment.last_index = previous.index;
    segment.size_bytes += EstimateEntryBytes(entry);
    size_bytes_ += EstimateEntryBytes(entry);
    segment.unwritten->entries.push_back(std::move(entry));
    if (segment.size_bytes >= file_bytes_) numbers_to_write_.push_back(segment.number);
  }
  work_added_.NotifyAll();
}

void LogArchive::Trim(LogIndex replicated_index, LogIndex base_index, uint64_t max_bytes) {
  DropThrough(replicated_index);
  if (replicated_index >= base_index) has_overflowed_ = false;
  if (size_bytes_ <= max_bytes) return;
  has_overflowed_ = true;
  pinned_indexes_.empty() ? Clear() : DropThrough(*pinned_indexes_.begin());
}

void LogArchive::Clear() {
  if (!segments_.empty()) DropThrough(segments_.back().last_index);
}

void LogArchive::DropThrough(LogIndex index) {
  for (; !segments_.empty() && segments_.front().last_index <= index; segments_.pop_front()) {
    const Segment& segment = segments_.front();
    size_bytes_ -= segment.size_bytes;
    if (std::erase(numbers_to_write_, segment.number) == 0 && segment.size_bytes >= file_bytes_) {
      numbers_to_remove_.push_back(segment.number);
      work_added_.NotifyAll();
    }
  }
  if (!segments_.empty()) return;
  last_index_by_term_.clear();
  last_read_.reset();
}

std::optional<LogIndex> LogArchive::FindMatch(LogPosition end) const {
  const auto later_term = last_index_by_term_.upper_bound(end.term);
  if (later_term == last_index_by_term_.begin()) return std::nullopt;
  const LogIndex index = std::min(end.index, std::prev(later_term)->second);
  return index >= segments_.front().previous_index ? std::optional(index) : std::nullopt;
}

Task<Result<EntryRange>> LogArchive::Read(LogIndex previous_index, uint64_t max_bytes) {
  const auto found = std::ranges::upper_bound(segments_, previous_index, {}, &Segment::last_index);
  if (found == segments_.end() || found->previous_index > previous_index) {
    co_return MakeError(ErrorCode::kNotFound, "the archive lacks the entry after index {}", previous_index);
  }
  const Segment segment = *found;
  std::shared_ptr<const EntryRange> source = segment.unwritten;
  if (source == nullptr && last_read_ != nullptr && last_read_->previous.index == segment.previous_index) {
    source = last_read_;
  } else if (source == nullptr) {
    const std::string path = GetPath(segment.number);
    ROWAN_CO_ASSIGN_OR_RETURN(const auto file, co_await runtime_.disk().OpenFile(path, Disk::OpenMode::kExisting));
    ROWAN_CO_ASSIGN_OR_RETURN(const Buffer contents, co_await file->Read(0, file->GetSize()));
    if (ComputeChecksum(contents.view()) != segment.checksum) {
      co_return MakeError(ErrorCode::kCorrupt, "{:?} has a checksum mismatch", path);
    }
    ROWAN_CO_ASSIGN_OR_RETURN(EntryRange decoded, Decode<EntryRange>(contents));
    last_read_ = source = std::make_shared<EntryRange>(std::move(decoded));
  }
  size_t offset = previous_index - segment.previous_index;
  EntryRange range{offset == 0 ? source->previous : LogPosition{source->entries[offset - 1].term, previous_index}};
  for (uint64_t byte_count = 0; offset < source->entries.size(); ++offset) {
    byte_count += EstimateEntryBytes(source->entries[offset]);
    if (byte_count > max_bytes && !range.entries.empty()) break;
    range.entries.push_back(source->entries[offset]);
  }
  co_return range;
}

Task<> LogArchive::RunDiskWork() {
  Disk& disk = runtime_.disk();
  std::ignore = co_await disk.Remove(directory_);
  while (true) {
    if (!numbers_to_remove_.empty()) {
      std::ignore = co_await disk.Remove(GetPath(numbers_to_remove_.front()));
      numbers_to_remove_.pop_front();
    } else if (!numbers_to_write_.empty()) {
      const Segment& segment = segments_[numbers_to_write_.front() - segments_.front().number];
      numbers_to_write_.pop_front();
      if (const Status status = co_await WriteSegment(segment); !status.ok()) {
        LogWarning("dropping the log archive {:?}: {}", directory_, status);
        has_overflowed_ = true;
        Clear();
      }
    } else {
      co_await work_added_.Wait();
    }
  }
}

Task<Status> LogArchive::WriteSegment(Segment segment) {
  Disk& disk = runtime_.disk();
  ROWAN_CO_ASSIGN_OR_RETURN(const DiskSpace space, co_await disk.GetSpace());
  if (space.available_bytes < size_bytes_) {
    co_return MakeError(ErrorCode::kNoSpace, "its {} bytes exceed the {} free ones", size_bytes_,
                        space.available_bytes);
  }
  const Buffer contents = Buffer::Copy(EncodeToString(*segment.unwritten));
  ROWAN_CO_ASSIGN_OR_RETURN(const auto file,
                            co_await disk.OpenFile(GetPath(segment.number), Disk::OpenMode::kCreateIfMissing));
  ROWAN_CO_RETURN_IF_ERROR(co_await file->Write(0, contents, Durability::kBuffered));
  if (segments_.empty() || segments_.front().number > segment.number) co_return Status();
  Segment& written = segments_[segment.number - segments_.front().number];
  written.checksum = ComputeChecksum(contents.view());
  written.unwritten.reset();
  runtime_.metrics().GetValue("raft_archived_bytes_total") += contents.size();
  co_return Status();
}

}  // namespace rowan
