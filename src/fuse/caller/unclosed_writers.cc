#include "fuse/caller/unclosed_writers.h"

#include <utility>

namespace rowan {

void UnclosedWriters::AddProcess(Monitors& monitors, pid_t thread_id) {
  if (thread_id == 0 || monitors.contains(thread_id)) return;
  const pid_t process_id = inspector_.FindProcess(thread_id);
  if (process_id == 0 || monitors.contains(process_id)) return;
  if (auto monitor = inspector_.MonitorProcess(process_id)) monitors[process_id] = std::move(monitor);
}

void UnclosedWriters::AddWriter(pid_t thread_id) {
  if (std::exchange(last_writer_thread_id_, thread_id) != thread_id) AddProcess(writers_, thread_id);
}

void UnclosedWriters::RecordClose(pid_t thread_id) {
  last_writer_thread_id_ = 0;
  if (thread_id == 0 || writers_.empty() || writers_.erase(thread_id) > 0) return;
  writers_.erase(inspector_.FindProcess(thread_id));
}

void UnclosedWriters::AddMapper(pid_t thread_id, uint64_t handle) { AddProcess(mappers_[handle], thread_id); }

bool UnclosedWriters::RecordRelease(uint64_t handle) {
  const auto was_killed = [](const auto& entry) { return entry.second->WasKilled(); };
  size_t killed_count = std::erase_if(writers_, was_killed);
  if (auto mappers = mappers_.extract(handle)) killed_count += std::erase_if(mappers.mapped(), was_killed);
  last_writer_thread_id_ = 0;
  return killed_count > 0;
}

}  // namespace rowan
