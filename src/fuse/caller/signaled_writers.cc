#include "fuse/caller/signaled_writers.h"

#include <algorithm>
#include <ranges>

namespace rowan {
namespace {

constexpr Duration kExitTimeout = 5s;
constexpr Duration kMinExitPollInterval = 10ms;
constexpr Duration kMaxExitPollInterval = 500ms;
// At multiples of this size, `writers_` drops the processes that have exited. A job's log can have any number of them.
constexpr size_t kPruningInterval = 64;
// More handles share one entry. Otherwise `writers_` would be quadratic in the number of processes that open one log.
constexpr ptrdiff_t kMaxPresumedHandleCount = 4;

}  // namespace

pid_t SignaledWriters::FindProcess(pid_t thread_id) {
  if (thread_id == 0) return 0;
  if (last_writer_ids_.first != thread_id) {
    const auto found = writers_.lower_bound({thread_id, 0});
    const bool is_process = found != writers_.end() && found->first.first == thread_id;
    last_writer_ids_ = {thread_id, is_process ? thread_id : inspector_.FindProcess(thread_id)};
  }
  return last_writer_ids_.second;
}

SignaledWriters::Writer& SignaledWriters::InsertWriter(WriterKey key, uint64_t signal_count) {
  const auto [entry, is_new] = writers_.try_emplace(key, Writer{signal_count});
  if (is_new && writers_.size() % kPruningInterval == 0) {
    std::erase_if(writers_, [&](const auto& other) {
      return other.first.first != key.first && inspector_.HasExited(other.first.first);
    });
  }
  return entry->second;
}

void SignaledWriters::MergeWriter(WriterKey key, const Writer& source) {
  Writer& writer = InsertWriter(key, source.signal_count_at_first_change);
  writer = {std::min(writer.signal_count_at_first_change, source.signal_count_at_first_change),
            std::max(writer.signal_count_at_last_change, source.signal_count_at_last_change)};
}

void SignaledWriters::AddWriter(pid_t thread_id) {
  if (const pid_t process_id = FindProcess(thread_id)) {
    InsertWriter({process_id, kUnknownHandle}, inspector_.CountSignals());
  }
}

void SignaledWriters::RecordChange(pid_t thread_id, uint64_t handle, bool has_unsynced_data) {
  const pid_t process_id = FindProcess(thread_id);
  const uint64_t signal_count = inspector_.CountSignals();
  // The kernel writes a page through any writable handle, and a child continues its parent's file through the same one.
  const auto is_continued = [&](const WriterKey& key) {
    return thread_id == 0 || key.first == process_id || key.second == handle || key.second == kUnknownHandle ||
           key.second == kPresumedHandles;
  };
  for (auto& [key, writer] : writers_) {
    if (writer.signal_count_at_last_change && is_continued(key)) writer.signal_count_at_last_change = signal_count;
  }
  for (auto& [key, candidate] : kill_candidates_) {
    if (is_continued(key) && std::exchange(candidate.has_abandoned_file, false)) StartExpiration();
  }
  if (process_id == 0) return;
  Writer& writer = InsertWriter({process_id, handle}, signal_count);
  if (has_unsynced_data) writer.signal_count_at_last_change = signal_count;
  // It has closed only a duplicate of its descriptor, so another close follows.
  if (kill_candidates_.erase({process_id, handle}) > 0) on_candidates_removed_();
}

void SignaledWriters::RecordSync() {
  for (auto& [key, writer] : writers_) writer.signal_count_at_last_change.reset();
}

void SignaledWriters::RecordClose(pid_t thread_id, uint64_t handle, const std::map<uint64_t, bool>& open_handles) {
  const pid_t process_id = writers_.empty() ? 0 : FindProcess(thread_id);
  last_writer_ids_ = {};
  const WriterKey key{process_id, handle};
  if (const auto presumed = writers_.find({process_id, kPresumedHandles});
      presumed != writers_.end() && handle <= presumed->second.max_presumed_handle) {
    MergeWriter(key, presumed->second);
  }
  if (const auto entry = writers_.extract({process_id, kUnknownHandle})) {
    MergeWriter(key, entry.mapped());
    if (std::ranges::count(open_handles | std::views::values, true) <= kMaxPresumedHandleCount) {
      for (const auto& [open_handle, is_writable] : open_handles) {
        if (is_writable) MergeWriter({process_id, open_handle}, entry.mapped());
      }
    } else {
      entry.mapped().max_presumed_handle = open_handles.rbegin()->first;
      InsertWriter({process_id, kPresumedHandles}, 0) = entry.mapped();
    }
  }
  const auto found = writers_.find(key);
  if (found == writers_.end()) return;
  const Writer& writer = found->second;
  const HandledSignals signals = inspector_.FindHandledSignals(process_id);
  if (std::max(signals.last_termination, signals.last_hangup) <= writer.signal_count_at_first_change) return;
  kill_candidates_[key] = {inspector_.MonitorProcess(process_id), runtime_.Now() + kExitTimeout,
                           signals.last_termination > writer.signal_count_at_last_change.value_or(UINT64_MAX)};
  StartExpiration();
}

void SignaledWriters::ForgetHandle(uint64_t handle) {
  const auto has_handle = [handle](const auto& entry) { return entry.first.second == handle; };
  std::erase_if(writers_, has_handle);
  std::erase_if(kill_candidates_, has_handle);
}

void SignaledWriters::ForgetSignals() {
  kill_candidates_.clear();
  for (auto& [key, writer] : writers_) writer = {inspector_.CountSignals()};
}

bool SignaledWriters::HasKillCandidates(uint64_t handle) const {
  return std::ranges::any_of(kill_candidates_, [handle](const auto& entry) { return entry.first.second == handle; });
}

std::optional<bool> SignaledWriters::CountsAsKilled(const KillCandidate& candidate) const {
  if (candidate.has_abandoned_file) return true;
  const std::optional<bool> has_failed = candidate.monitor->HasFailed();
  return has_failed || runtime_.Now() < candidate.deadline ? has_failed : false;
}

Task<bool> SignaledWriters::WaitForKillCandidates(uint64_t handle) {
  for (Duration interval = kMinExitPollInterval;; interval = std::min(2 * interval, kMaxExitPollInterval)) {
    bool is_decided = true;
    for (const auto& [key, candidate] : kill_candidates_) {
      const std::optional<bool> is_killed = key.second == handle ? CountsAsKilled(candidate) : false;
      if (is_killed == true) co_return true;
      is_decided &= is_killed.has_value();
    }
    if (is_decided) co_return false;
    co_await runtime_.Sleep(interval);
  }
}

void SignaledWriters::StartExpiration() {
  if (expirations_.size() > 0) return;
  const uint64_t request_id = std::exchange(current_task_context, 0);
  expirations_.Spawn(ExpireKillCandidates());
  current_task_context = request_id;
}

Task<> SignaledWriters::ExpireKillCandidates() {
  for (bool is_decided = false; !is_decided;) {
    co_await runtime_.Sleep(kMaxExitPollInterval);
    is_decided = true;
    const size_t removed_count = std::erase_if(kill_candidates_, [&](const auto& entry) {
      const std::optional<bool> is_killed = CountsAsKilled(entry.second);
      is_decided &= is_killed.has_value();
      return is_killed == false;
    });
    if (removed_count > 0) on_candidates_removed_();
  }
}

}  // namespace rowan
