#include "fuse/device/pinned_pages.h"

#include <unistd.h>

#include <algorithm>

namespace rowan {
namespace {

constexpr size_t kMaxThreadCount = 4096;
// Most hidden calls have other buffers, so they are refused only for a drop that is this recent.
constexpr Duration kMaxHiddenPinDuration = 1s;
// Per file. Older ones are merged.
constexpr size_t kMaxDropCount = 64;
constexpr Duration kAttributeReplyTimeout = 1s;

uint64_t GetEndOffset(ByteRange range) { return range.offset + range.length; }

// The whole pages that a notification for `range` drops.
ByteRange ExpandToPages(ByteRange range) {
  const uint64_t page_bytes = getpagesize();
  const uint64_t offset = range.offset / page_bytes * page_bytes;
  if (range.length == 0) return {offset, UINT64_MAX - offset};
  return {offset, (GetEndOffset(range) - offset + page_bytes - 1) / page_bytes * page_bytes};
}

bool HasOverlap(ByteRange left, ByteRange right) {
  return left.offset < GetEndOffset(right) && right.offset < GetEndOffset(left);
}

bool HasRunningDrop(const std::list<NodeRange>& running_drops, const NodeRange& buffer) {
  return std::ranges::any_of(running_drops, [&](const NodeRange& pages) {
    return pages.node == buffer.node && HasOverlap(pages.range, buffer.range);
  });
}

}  // namespace

PinnedPages::PinnedPages(Kernel& kernel) : kernel_(kernel), thread_drop_counts_(kMaxThreadCount) {}

void PinnedPages::AddFile(uint64_t node) {
  if (files_.try_emplace(node).second && files_.size() == 1) kernel_.AnnounceMappedFiles(true);
}

void PinnedPages::RemoveFile(uint64_t node) {
  if (files_.erase(node) > 0 && files_.empty()) kernel_.AnnounceMappedFiles(false);
  std::erase_if(dropping_replies_, [&](const DroppingReply& entry) { return entry.pages.node == node; });
  attribute_replies_.erase(node);
}

Task<> PinnedPages::RunDrop(uint64_t node, ByteRange range, Task<> drop) {
  if (!files_.contains(node)) co_return co_await drop;
  const auto pages = running_drops_.insert(running_drops_.end(), {node, ExpandToPages(range)});
  const Future<bool> finished;
  drops_.Spawn(TrackDrop(pages, std::move(drop), finished));
  co_await finished.Get();
}

Task<> PinnedPages::TrackDrop(std::list<NodeRange>::iterator pages, Task<> drop, Future<bool> finished) {
  co_await drop;
  AddDrop(pages->node, pages->range, &File::drops);
  running_drops_.erase(pages);
  finished.Set(true);
}

void PinnedPages::AddDrop(uint64_t node, ByteRange range, std::deque<Drop> File::* history) {
  const auto file = files_.find(node);
  if (file == files_.end()) return;
  std::deque<Drop>& drops = file->second.*history;
  // Repeated writes to one page must not cause merges.
  std::erase_if(drops, [&](const Drop& drop) {
    return !drop.is_dropped && drop.range.offset >= range.offset && GetEndOffset(drop.range) <= GetEndOffset(range);
  });
  drops.push_back({range, ++drop_count_, kernel_.runtime().Now()});
  if (drops.size() <= kMaxDropCount) return;
  const uint64_t offset = std::min(drops[0].range.offset, drops[1].range.offset);
  drops[1].range = {offset, std::max(GetEndOffset(drops[0].range), GetEndOffset(drops[1].range)) - offset};
  drops[1].is_dropped |= drops[0].is_dropped;
  drops.pop_front();
}

void PinnedPages::RecordAttributeReply(uint64_t node) {
  if (!has_automatic_drops_ || !files_.contains(node)) return;
  attribute_replies_.try_emplace(node, kernel_).first->second.AddCurrentReply({.is_extension = true});
}

void PinnedPages::RecordWriteBack(uint64_t node, ByteRange range) {
  AddDrop(node, ExpandToPages(range), &File::write_backs);
}

void PinnedPages::RecordPageRead(uint64_t node, ByteRange range) {
  const auto file = files_.find(node);
  if (file == files_.end()) return;
  for (Drop& write_back : file->second.write_backs) {
    if (HasOverlap(write_back.range, range)) write_back.is_dropped = true;
  }
}

Task<> PinnedPages::RecordMissingPages(Read read, NodeRange buffer) {
  const auto file = files_.find(buffer.node);
  if (file == files_.end()) co_return;
  for (const Drop& write_back : std::deque(file->second.write_backs)) {
    if (write_back.number <= read.drop_count || write_back.is_dropped || !HasOverlap(write_back.range, buffer.range) ||
        write_back.end_time <= read.arrival_time - kMaxHiddenPinDuration) {
      continue;
    }
    const ByteRange page{write_back.range.offset, static_cast<uint64_t>(getpagesize())};
    if (co_await kernel_.CountCachedBytes(buffer.node, page) == 0) RecordPageRead(buffer.node, page);
  }
}

void PinnedPages::UpdateAttributeReplies() {
  for (auto replies = attribute_replies_.begin(); replies != attribute_replies_.end();) {
    files_.at(replies->first).attribute_reply_number = ++drop_count_;
    replies->second.RemoveAppliedReplies();
    replies = replies->second.empty() ? attribute_replies_.erase(replies) : std::next(replies);
  }
}

void PinnedPages::RecordDrop(uint64_t node, ByteRange range) { AddDrop(node, ExpandToPages(range), &File::drops); }

void PinnedPages::RecordDroppingReply(uint64_t node, ByteRange range, pid_t thread_id) {
  if (!files_.contains(node)) return;
  FinishDroppingReplies(thread_id);
  if (dropping_replies_.size() >= kMaxDropCount) UpdateDroppingReplies();
  RecordDrop(node, range);
  RecordReply(thread_id);
  dropping_replies_.push_back({{node, range}, PendingReplies(kernel_)});
  dropping_replies_.back().reply.AddCurrentReply({.is_extension = true});
}

void PinnedPages::FinishDroppingReplies(pid_t thread_id) {
  for (auto& [pages, reply] : dropping_replies_) {
    reply.RecordRequest(thread_id);
    if (reply.empty()) RecordDrop(pages.node, pages.range);
  }
  std::erase_if(dropping_replies_, [](const DroppingReply& entry) { return entry.reply.empty(); });
}

void PinnedPages::UpdateDroppingReplies() {
  for (auto& [pages, reply] : dropping_replies_) {
    RecordDrop(pages.node, pages.range);
    reply.RemoveAppliedReplies();
  }
  std::erase_if(dropping_replies_, [](const DroppingReply& entry) { return entry.reply.empty(); });
}

void PinnedPages::RecordReply(pid_t thread_id) {
  if (thread_id != 0 && !files_.empty()) thread_drop_counts_.Insert(thread_id, drop_count_);
}

PinnedPages::Read PinnedPages::BeginRead(const DirectRead& read) {
  const pid_t thread_id = read.thread_id;
  uint64_t* const drop_count = thread_drop_counts_.Find(thread_id);
  // The thread's own drops have preceded this read, but may follow the start of others.
  const bool is_current = drop_count != nullptr && *drop_count == drop_count_;
  FinishDroppingReplies(thread_id);
  if (is_current) *drop_count = drop_count_;
  return {read, drop_count != nullptr ? *drop_count : 0, kernel_.runtime().Now()};
}

Task<BufferMappings> PinnedPages::FindBufferMappings(DirectRead read) {
  if (auto mappings = co_await kernel_.inspector().FindReadBufferMappings(read)) co_return *std::move(mappings);
  BufferMappings all_files;
  for (const auto& [node, file] : files_) all_files.ranges.push_back({node, ExpandToPages({})});
  co_return all_files;
}

Task<Status> PinnedPages::CheckRead(Read read, BufferList data) {
  ROWAN_CO_ASSIGN_OR_RETURN(const bool is_secured, co_await kernel_.SecureReadBuffer(read, std::move(data)));
  if (is_secured) {
    RecordReply(read.thread_id);
    co_return Status{};
  }
  if (files_.empty() || read.thread_id == 0) co_return Status{};
  UpdateDroppingReplies();
  UpdateAttributeReplies();
  BufferMappings mappings;
  if (!running_drops_.empty() || drop_count_ > read.drop_count) {
    mappings = co_await FindBufferMappings(read);
  }
  for (const NodeRange& buffer : mappings.ranges) co_await RecordMissingPages(read, buffer);
  // Only a reply that has been applied is certain to have sent its write-backs.
  const auto has_attribute_reply = [&](const NodeRange& buffer) { return attribute_replies_.contains(buffer.node); };
  // The repetition of an asynchronous read would be refused for the same drop.
  const auto has_running_drop = [&](const NodeRange& buffer) {
    return !mappings.are_buffers_known && HasRunningDrop(running_drops_, buffer);
  };
  const TimePoint deadline = kernel_.runtime().Now() + kAttributeReplyTimeout;
  while (std::ranges::any_of(mappings.ranges, has_running_drop) ||
         (std::ranges::any_of(mappings.ranges, has_attribute_reply) && kernel_.runtime().Now() < deadline)) {
    co_await kernel_.runtime().Sleep(ThreadProgress::kPollInterval);
    UpdateAttributeReplies();
  }
  RecordReply(read.thread_id);
  // The kernel must have the data before a later drop begins.
  kernel_.WatchCurrentReply();
  const bool is_refused = std::ranges::any_of(mappings.ranges, [&](const NodeRange& buffer) {
    return has_attribute_reply(buffer) || MayHaveLostPages(read, buffer, mappings.are_buffers_known);
  });
  co_return is_refused ? MakeError(ErrorCode::kInterrupted) : Status{};
}

bool PinnedPages::MayHaveLostPages(const Read& read, const NodeRange& buffer, bool is_buffer_known) const {
  const auto found = files_.find(buffer.node);
  if (found == files_.end()) return false;
  const File& file = found->second;
  const auto may_follow_pin = [&](const Drop& drop) {
    return drop.number > read.drop_count && HasOverlap(drop.range, buffer.range) &&
           (is_buffer_known || drop.end_time > read.arrival_time - kMaxHiddenPinDuration);
  };
  return HasRunningDrop(running_drops_, buffer) || std::ranges::any_of(file.drops, may_follow_pin) ||
         std::ranges::any_of(file.write_backs, [&](const Drop& write_back) {
           return (write_back.is_dropped || file.attribute_reply_number > read.drop_count) &&
                  may_follow_pin(write_back);
         });
}

}  // namespace rowan
