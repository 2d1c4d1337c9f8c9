#include "fuse/live/write_pauses.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

namespace rowan {
namespace {

// Not every LOOKUP is followed by a check. The time counts from when its thread has run.
constexpr Duration kCheckTimeout = 250ms;
// A write may wait for a publish or for the end of an outage.
constexpr Duration kWriteTimeout = 10s;
constexpr size_t kMaxInodeCount = 4096;
constexpr size_t kMaxWriterCount = 64;

bool HasRun(Kernel& kernel, ThreadProgress& thread) {
  return thread.HasAdvanced(kernel.inspector().FindActivity(thread.thread_id())).value_or(true);
}

}  // namespace

WritePauses::WritePauses(Kernel& kernel) : kernel_(kernel), writer_ids_(kMaxInodeCount) {}

bool WritePauses::HasEnded(Pause& pause) {
  if (pause.is_checked) {
    pause.check_reply.RemoveAppliedReplies();
    return pause.check_reply.empty();
  }
  if (pause.requests.use_count() > 1) return false;
  const TimePoint now = kernel_.runtime().Now();
  if (!pause.check_deadline && HasRun(kernel_, pause.checker)) pause.check_deadline = now + kCheckTimeout;
  return pause.check_deadline && now >= *pause.check_deadline;
}

bool WritePauses::HasEarlierPause(Key key) {
  auto pause = pauses_.lower_bound({key.first, 0});
  while (pause != pauses_.end() && pause->first < key && HasEnded(pause->second)) pause = pauses_.erase(pause);
  return pause != pauses_.end() && pause->first < key;
}

bool WritePauses::HasEarlierWrite(Key key) const {
  const auto write = writes_.lower_bound({key.first, 0});
  return write != writes_.end() && *write < key;
}

auto WritePauses::FindUncheckedPause(InodeId inode, pid_t thread_id) -> std::map<Key, Pause>::iterator {
  for (auto pause = pauses_.lower_bound({inode, 0}); pause != pauses_.end() && pause->first.first == inode; ++pause) {
    if (pause->second.checker.thread_id() == thread_id && !pause->second.is_checked) return pause;
  }
  return pauses_.end();
}

void WritePauses::RecordWriteReply(InodeId inode, pid_t thread_id) {
  std::vector<pid_t>* const known_ids = writer_ids_.Find(inode);
  std::vector<pid_t>& thread_ids = known_ids != nullptr ? *known_ids : writer_ids_.Insert(inode, {});
  std::erase(thread_ids, thread_id);
  if (thread_ids.size() >= kMaxWriterCount) thread_ids.erase(thread_ids.begin());
  thread_ids.push_back(thread_id);
}

Task<Status> WritePauses::RunWrite(InodeId inode, pid_t thread_id, Task<Status> write) {
  const Key key{inode, ++arrival_count_};
  writes_.insert(key);
  const absl::Cleanup finish = [&] {
    writes_.erase(key);
    RecordWriteReply(inode, thread_id);
  };
  while (HasEarlierPause(key)) co_await kernel_.runtime().Sleep(ThreadProgress::kPollInterval);
  co_return co_await write;
}

Task<std::shared_ptr<void>> WritePauses::PauseWrites(InodeId inode, pid_t thread_id) {
  Runtime& runtime = kernel_.runtime();
  // The thread's earlier call has ended without a check.
  if (const auto earlier = FindUncheckedPause(inode, thread_id); earlier != pauses_.end()) {
    pauses_.erase(earlier);
  }
  for (auto pause = pauses_.begin(); pause != pauses_.end();) {
    pause = HasEnded(pause->second) ? pauses_.erase(pause) : std::next(pause);
  }
  const Key key{inode, ++arrival_count_};
  const std::shared_ptr<void> lookup =
      pauses_.emplace(key, Pause{ThreadProgress(thread_id), PendingReplies(kernel_)}).first->second.requests;
  const TimePoint deadline = runtime.Now() + kWriteTimeout;
  // The first sleep also lets a queued reply reach the kernel.
  do {
    co_await runtime.Sleep(ThreadProgress::kPollInterval);
    if (runtime.Now() >= deadline) co_return nullptr;
  } while (HasEarlierWrite(key));
  std::vector<ThreadProgress> writers;
  if (const std::vector<pid_t>* const thread_ids = writer_ids_.Find(inode)) {
    for (const pid_t writer_id : *thread_ids) writers.emplace_back(writer_id);
  }
  while (true) {
    std::erase_if(writers, [this](ThreadProgress& writer) { return HasRun(kernel_, writer); });
    if (writers.empty()) break;
    co_await runtime.Sleep(ThreadProgress::kPollInterval);
  }
  if (const auto pause = pauses_.find(key); pause != pauses_.end()) pause->second.has_drained_writes = true;
  co_return lookup;
}

std::shared_ptr<void> WritePauses::BeginCheck(InodeId inode, pid_t thread_id) {
  const auto pause = FindUncheckedPause(inode, thread_id);
  return pause != pauses_.end() ? pause->second.requests : nullptr;
}

bool WritePauses::RecordCheck(InodeId inode, pid_t thread_id) {
  const auto pause = FindUncheckedPause(inode, thread_id);
  if (pause == pauses_.end()) return false;
  pause->second.is_checked = true;
  pause->second.check_reply.AddCurrentReply({});
  return pause->second.has_drained_writes;
}

}  // namespace rowan
