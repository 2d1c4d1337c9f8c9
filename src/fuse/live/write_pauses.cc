#include "fuse/live/write_pauses.h"

#include <absl/cleanup/cleanup.h>

namespace rowan {
namespace {

// Not every LOOKUP is followed by a check, and a write may take long.
constexpr Duration kMaxPauseDuration = 250ms;

}  // namespace

bool WritePauses::IsPaused(Pause& pause) {
  pause.replies.RemoveAppliedReplies();
  return kernel_.runtime().Now() < pause.end_time && (!pause.checker_ids.empty() || !pause.replies.empty());
}

Task<Status> WritePauses::RunWrite(InodeId inode, pid_t thread_id, Task<Status> write) {
  // Further lookups must not starve it.
  const TimePoint deadline = kernel_.runtime().Now() + 4 * kMaxPauseDuration;
  for (auto pause = pauses_.find(inode); pause != pauses_.end(); pause = pauses_.find(inode)) {
    if (!IsPaused(pause->second)) {
      pauses_.erase(pause);
    } else if (kernel_.runtime().Now() < deadline) {
      co_await kernel_.runtime().Sleep(ThreadProgress::kPollInterval);
    } else {
      break;
    }
  }
  const absl::Cleanup finish = [this, position = running_writes_.emplace(inode, thread_id)] {
    running_writes_.erase(position);
  };
  co_return co_await write;
}

Task<> WritePauses::PauseWrites(InodeId inode, pid_t thread_id) {
  Runtime& runtime = kernel_.runtime();
  std::erase_if(pauses_, [this](auto& entry) { return kernel_.runtime().Now() >= entry.second.end_time; });
  const TimePoint deadline = runtime.Now() + 2 * kMaxPauseDuration;
  Pause& pause = pauses_.try_emplace(inode, Pause{.replies = PendingReplies(kernel_)}).first->second;
  pause.end_time = deadline + kMaxPauseDuration;
  pause.checker_ids.insert(thread_id);
  std::vector<ThreadProgress> writers;
  for (auto [write, end] = running_writes_.equal_range(inode); write != end; ++write) {
    writers.emplace_back(write->second);
  }
  // A writer touches the attributes when it wakes up.
  const auto has_run = [this](ThreadProgress& writer) {
    return writer.HasAdvanced(kernel_.inspector().FindRunTime(writer.thread_id())).value_or(true);
  };
  while (!writers.empty() && runtime.Now() < deadline) {
    co_await runtime.Sleep(ThreadProgress::kPollInterval);
    if (!running_writes_.contains(inode)) std::erase_if(writers, has_run);
  }
}

bool WritePauses::RecordCheck(InodeId inode, pid_t thread_id) {
  const auto pause = pauses_.find(inode);
  if (pause == pauses_.end() || !IsPaused(pause->second) || pause->second.checker_ids.erase(thread_id) == 0) {
    return false;
  }
  pause->second.replies.AddCurrentReply({});
  return !running_writes_.contains(inode);
}

}  // namespace rowan
