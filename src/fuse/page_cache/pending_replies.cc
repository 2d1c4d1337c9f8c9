#include "fuse/page_cache/pending_replies.h"

#include <algorithm>

namespace rowan {
namespace {

// Beyond this count, only the replies that are really pending are kept.
constexpr size_t kMaxUncheckedReplyCount = 32;
// For a short read of a thread that /proc does not show.
constexpr Duration kHiddenThreadTimeout = 250ms;

}  // namespace

ReplyStage PendingReplies::Entry::UpdateStage(Kernel& kernel) {
  if (!reply->is_written) return stage;
  CallerInspector& inspector = kernel.inspector();
  const bool is_presumed_applied = !effect.is_short_read || kernel.runtime().Now() >= start_time + kHiddenThreadTimeout;
  const std::optional<ThreadActivity> activity = inspector.FindActivity(reply->thread_id);
  const auto may_wait_for_page = [&] {
    const WaitState state = inspector.FindWaitState(reply->thread_id);
    // A thread that has just been woken may have slept on a page.
    return state == WaitState::kRunnable ? activity && !activity->is_runnable : state != WaitState::kOther;
  };
  if (!progress.HasAdvanced(activity).value_or(is_presumed_applied)) {
    stage = std::min(stage, ReplyStage::kSizeChanged);
  } else if ((effect.zeroed_offset != UINT64_MAX || effect.is_extension) && may_wait_for_page()) {
    progress = ThreadProgress(reply->thread_id);
    stage = ReplyStage::kWaitingForPage;
  } else {
    stage = ReplyStage::kApplied;
  }
  return stage;
}

void PendingReplies::AddCurrentReply(ReplyEffect effect) {
  const std::shared_ptr<const WatchedReply> reply = kernel_->WatchCurrentReply();
  RecordRequest(reply->thread_id);
  if (entries_.size() >= kMaxUncheckedReplyCount) RemoveAppliedReplies();
  entries_.push_back({reply, effect, ThreadProgress(reply->thread_id), kernel_->runtime().Now()});
}

void PendingReplies::RemoveAppliedReplies() {
  std::erase_if(entries_, [&](Entry& entry) { return entry.UpdateStage(*kernel_) == ReplyStage::kApplied; });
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

bool PendingReplies::HasReply(const Filter& filter, ReplyStage stage) {
  std::erase_if(entries_, [&](Entry& entry) {
    return filter(entry.effect) && entry.UpdateStage(*kernel_) == ReplyStage::kApplied;
  });
  return std::ranges::any_of(entries_, [&](const Entry& entry) { return filter(entry.effect) && entry.stage < stage; });
}

Task<bool> PendingReplies::WaitForSizeChanges(Filter filter, TimePoint deadline) {
  Runtime& runtime = kernel_->runtime();
  while (HasReply(filter, ReplyStage::kSizeChanged)) {
    if (runtime.Now() >= deadline) co_return false;
    co_await runtime.Sleep(ThreadProgress::kPollInterval);
  }
  co_return true;
}

}  // namespace rowan
