#include "fuse/caller/writer_processes.h"

#include <algorithm>

namespace rowan {
namespace {

// At multiples of this size, a set drops the ids that no longer exist. A job's log can have any number of writers.
constexpr size_t kPruningInterval = 64;

void AddId(CallerInspector& inspector, std::set<pid_t>& ids, pid_t id) {
  if (!ids.insert(id).second || ids.size() % kPruningInterval != 0) return;
  std::erase_if(ids, [&](pid_t other) { return inspector.HasExited(other); });
}

}  // namespace

void WriterProcesses::AddWriter(CallerInspector& inspector, pid_t thread_id) {
  if (std::exchange(last_thread_id, thread_id) == thread_id || process_ids.contains(thread_id)) return;
  const pid_t process_id = inspector.FindProcess(thread_id);
  if (process_id == 0 || process_ids.contains(process_id)) return;
  AddId(inspector, process_ids, process_id);
  if (auto sockets = inspector.ListSambaSockets(process_id)) {
    std::erase_if(samba.connections, [&](const auto& entry) { return !inspector.ListSambaSockets(entry.first); });
    samba.connections[process_id] = *std::move(sockets);
  }
}

void WriterProcesses::AddMapper(CallerInspector& inspector, pid_t thread_id) {
  if (thread_id == 0) return;
  AddWriter(inspector, thread_id);
  // A worker thread may end before its process does.
  if (const pid_t process_id = inspector.FindProcess(thread_id)) AddId(inspector, mapper_thread_ids, process_id);
}

bool WriterProcesses::RecordClose(CallerInspector& inspector, pid_t thread_id) {
  // smbd closes files on its main thread. If only one of a client's connections ends, it cleans up with the credentials
  // of the others' last request.
  if (const auto found = samba.connections.find(thread_id); found != samba.connections.end()) {
    const std::set<uint64_t> previous_sockets =
        std::exchange(found->second, inspector.ListSambaSockets(thread_id).value_or(std::set<uint64_t>()));
    if (!std::ranges::includes(found->second, previous_sockets) || inspector.MayBeSambaCleanup(thread_id)) return true;
  }
  return !process_ids.empty() && inspector.IsBeingKilled(thread_id) &&
         process_ids.contains(inspector.FindProcess(thread_id));
}

bool WriterProcesses::HasKilledMapper(CallerInspector& inspector) const {
  return std::ranges::any_of(mapper_thread_ids, [&](pid_t thread_id) { return inspector.IsBeingKilled(thread_id); });
}

}  // namespace rowan
