#include "fuse/page_cache/pending_replies.h"

#include <algorithm>

namespace rowan {
namespace {

// Beyond this count, only the replies that are really pending are kept.
constexpr size_t kMaxUncheckedReplyCount = 32;
// For a short read of a thread that /proc does not show.
constexpr Duration kHiddenThreadTimeout = 250ms;

}  // namespace

ReplyStage PendingReplies::Entry::UpdateStage(TimePoint now) {
  if (!reply->is_written) return stage;
  if (!progress.HasAdvanced().value_or(!effect.is_short_read || now >= start_time + kHiddenThreadTimeout)) {
    stage = std::min(stage, ReplyStage::kSizeChanged);
  } else if ((effect.zeroed_offset != UINT64_MAX || effect.is_extension) && IsWaitingForPage(reply->thread_id)) {
    progress = ThreadProgress(reply->thread_id);
    stage = ReplyStage::kWaitingForPage;
  } else {
    stage = ReplyStage::kApplied;
  }
  return stage;
}

void PendingReplies::AddReply(std::shared_ptr<const WatchedReply> reply, ReplyEffect effect, TimePoint now) {
  const pid_t thread_id = reply->thread_id;
  RecordRequest(thread_id);
  if (entries_.size() >= kMaxUncheckedReplyCount) {
    std::erase_if(entries_, [&](Entry& entry) { return entry.UpdateStage(now) == ReplyStage::kApplied; });
  }
  entries_.push_back({std::move(reply), effect, ThreadProgress(thread_id), now});
}

bool PendingReplies::HasCurrentReply() const {
  return std::ranges::any_of(entries_, [](const Entry& entry) {
    return entry.request_id == current_task_context && !entry.reply->is_written;
  });
}

void PendingReplies::RecordRequest(pid_t thread_id) {
  if (thread_id == 0) return;
  std::erase_if(entries_, [&](const Entry& entry) {
    return entry.reply->thread_id == thread_id && entry.reply->is_written && entry.request_id < current_task_context;
  });
}

bool PendingReplies::HasReply(const Filter& filter, ReplyStage stage, TimePoint now) {
  std::erase_if(entries_,
                [&](Entry& entry) { return filter(entry.effect) && entry.UpdateStage(now) == ReplyStage::kApplied; });
  return std::ranges::any_of(entries_, [&](const Entry& entry) { return filter(entry.effect) && entry.stage < stage; });
}

Task<bool> PendingReplies::WaitForSizeChanges(Runtime& runtime, Filter filter, TimePoint deadline) {
  while (HasReply(filter, ReplyStage::kSizeChanged, runtime.Now())) {
    if (runtime.Now() >= deadline) co_return false;
    co_await runtime.Sleep(ThreadProgress::kPollInterval);
  }
  co_return true;
}

}  // namespace rowan
