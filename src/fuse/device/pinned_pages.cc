#include "fuse/device/pinned_pages.h"

#include <algorithm>

namespace rowan {
namespace {

constexpr size_t kMaxThreadCount = 4096;
// Most hidden calls have other buffers, so they are refused only for a drop that is this recent.
constexpr Duration kMaxHiddenPinDuration = 1s;

}  // namespace

PinnedPages::PinnedPages(Kernel& kernel) : kernel_(kernel), thread_drop_counts_(kMaxThreadCount) {}

Task<> PinnedPages::RunDrop(uint64_t node, Task<> drop) {
  const auto file = files_.find(node);
  if (file == files_.end()) co_return co_await drop;
  ++file->second.running_drop_count;
  ++running_drop_count_;
  const Future<bool> finished;
  drops_.Spawn(TrackDrop(node, std::move(drop), finished));
  co_await finished.Get();
}

Task<> PinnedPages::TrackDrop(uint64_t node, Task<> drop, Future<bool> finished) {
  co_await drop;
  --running_drop_count_;
  // The file may have been removed and added again.
  if (const auto file = files_.find(node); file != files_.end() && file->second.running_drop_count > 0) {
    --file->second.running_drop_count;
  }
  RecordDrop(node);
  finished.Set(true);
}

void PinnedPages::RecordDrop(uint64_t node) {
  const auto file = files_.find(node);
  if (file == files_.end()) return;
  file->second.last_drop_number = ++drop_count_;
  file->second.last_drop_time = kernel_.runtime().Now();
}

void PinnedPages::RecordDroppingReply(uint64_t node, pid_t thread_id) {
  if (!files_.contains(node)) return;
  RecordDrop(node);
  RecordReply(thread_id);
  dropping_replies_.try_emplace(node, kernel_).first->second.AddCurrentReply({.is_extension = true});
}

void PinnedPages::RecordReply(pid_t thread_id) {
  if (thread_id != 0 && !files_.empty()) thread_drop_counts_.Insert(thread_id, drop_count_);
}

PinnedPages::Read PinnedPages::BeginRead(pid_t thread_id) {
  uint64_t* const drop_count = thread_drop_counts_.Find(thread_id);
  // The thread's own drops have preceded this read, but may follow the start of others.
  for (auto replies = dropping_replies_.begin(); replies != dropping_replies_.end();) {
    replies->second.RecordRequest(thread_id);
    if (!replies->second.empty()) {
      ++replies;
      continue;
    }
    const bool is_current = drop_count != nullptr && *drop_count == drop_count_;
    RecordDrop(replies->first);
    if (is_current) *drop_count = drop_count_;
    replies = dropping_replies_.erase(replies);
  }
  return {thread_id, drop_count != nullptr ? *drop_count : 0, kernel_.runtime().Now()};
}

Task<Status> PinnedPages::CheckRead(Read read) {
  if (files_.empty() || read.thread_id == 0) co_return Status{};
  for (auto replies = dropping_replies_.begin(); replies != dropping_replies_.end();) {
    RecordDrop(replies->first);
    replies->second.RemoveAppliedReplies();
    replies = replies->second.empty() ? dropping_replies_.erase(replies) : std::next(replies);
  }
  BufferMappings mappings;
  if (running_drop_count_ > 0 || drop_count_ > read.drop_count) {
    mappings = co_await kernel_.inspector().FindReadBufferMappings(read.thread_id);
  }
  RecordReply(read.thread_id);
  // The kernel must have the data before a later drop begins.
  kernel_.WatchCurrentReply();
  const auto may_have_lost_pages = [&](uint64_t node) {
    const auto found = files_.find(node);
    if (found == files_.end()) return false;
    const File& file = found->second;
    return file.running_drop_count > 0 ||
           (file.last_drop_number > read.drop_count &&
            (mappings.are_buffers_known || file.last_drop_time > read.arrival_time - kMaxHiddenPinDuration));
  };
  co_return std::ranges::any_of(mappings.nodes, may_have_lost_pages) ? MakeError(ErrorCode::kInterrupted) : Status{};
}

}  // namespace rowan
