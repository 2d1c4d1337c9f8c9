#include "fuse/caller/signaled_writers.h"

#include <algorithm>

namespace rowan {
namespace {

constexpr Duration kExitTimeout = 5s;
constexpr Duration kExitPollInterval = 10ms;

}  // namespace

void SignaledWriters::RecordChange(pid_t thread_id, bool has_data) {
  if (thread_id == 0) return;
  if (last_writer_ids_.first != thread_id) {
    last_writer_ids_ = {thread_id, writers_.contains(thread_id) ? thread_id : inspector_.FindProcess(thread_id)};
  }
  const pid_t process_id = last_writer_ids_.second;
  if (process_id == 0) return;
  const uint64_t signal = inspector_.FindLastTerminationSignal(process_id);
  Writer& writer = writers_.try_emplace(process_id, Writer{signal}).first->second;
  if (!has_data) return;
  writer.signal_at_unsynced_write = signal;
  // It has closed only a duplicate of its descriptor.
  if (const auto found = suspects_.find(process_id); found != suspects_.end()) found->second.has_abandoned_file = false;
}

void SignaledWriters::RecordSync() {
  for (auto& [process_id, writer] : writers_) writer.signal_at_unsynced_write.reset();
}

void SignaledWriters::RecordClose(pid_t thread_id) {
  last_writer_ids_ = {};
  if (thread_id == 0 || writers_.empty()) return;
  const auto found = writers_.find(writers_.contains(thread_id) ? thread_id : inspector_.FindProcess(thread_id));
  if (found == writers_.end()) return;
  const auto& [process_id, writer] = *found;
  const uint64_t signal = inspector_.FindLastTerminationSignal(process_id);
  if (signal <= writer.signal_at_first_change) {
    writers_.erase(found);
    return;
  }
  suspects_[process_id] = {inspector_.MonitorProcess(process_id), runtime_.Now() + kExitTimeout,
                           signal > writer.signal_at_unsynced_write.value_or(signal)};
}

void SignaledWriters::ForgetSignals() {
  suspects_.clear();
  for (auto& [process_id, writer] : writers_) writer = {inspector_.FindLastTerminationSignal(process_id)};
}

Task<bool> SignaledWriters::WaitForSuspects() {
  while (has_suspects()) {
    bool has_killed_writer = false;
    std::erase_if(suspects_, [&](const auto& entry) {
      const auto& [process_id, suspect] = entry;
      const std::optional<bool> has_failed = suspect.has_abandoned_file ? true : suspect.monitor->HasFailed();
      if (!has_failed && runtime_.Now() < suspect.deadline) return false;
      has_killed_writer |= has_failed.value_or(false);
      writers_.erase(process_id);
      return true;
    });
    if (has_killed_writer) {
      suspects_.clear();
      co_return true;
    }
    if (has_suspects()) co_await runtime_.Sleep(kExitPollInterval);
  }
  co_return false;
}

}  // namespace rowan
