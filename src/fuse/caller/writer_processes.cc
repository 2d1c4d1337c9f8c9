#include "fuse/caller/writer_processes.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <sys/wait.h>

#include <algorithm>
#include <cerrno>
#include <csignal>
#include <string>
#include <vector>

#include "fuse/caller/process_status.h"

namespace rowan {
namespace {

// At multiples of this size, a set drops the ids that no longer exist. A job's log can have any number of writers.
constexpr size_t kPruningInterval = 64;

void AddId(std::set<pid_t>& ids, pid_t id) {
  if (!ids.insert(id).second || ids.size() % kPruningInterval != 0) return;
  std::erase_if(ids, [](pid_t other) { return kill(other, 0) != 0 && errno == ESRCH; });
}

// do_exit sets the exit code, then drops the address space, and then closes the files.
bool IsBeingKilled(pid_t thread_id) {
  // Reading `stat` takes a lock that execve holds while it waits for a FLUSH. A thread that has no address space is
  // exiting, so its process is not in that part of execve.
  if (!ReadProcessFile(thread_id, "statm").starts_with("0 ")) return false;
  const std::string stat = ReadProcessFile(thread_id, "stat");
  // The exit code is field 52. Field 2 is the name, in parentheses, which may contain any character.
  constexpr size_t kExitCodeIndex = 50;
  const std::vector<std::string> fields = absl::StrSplit(stat.substr(std::min(stat.rfind(')'), stat.size())), ' ');
  int exit_code = 0;
  return fields.size() > kExitCodeIndex && absl::SimpleAtoi(fields[kExitCodeIndex], &exit_code) &&
         WIFSIGNALED(exit_code);
}

}  // namespace

void WriterProcesses::AddWriter(pid_t thread_id) {
  if (std::exchange(last_thread_id, thread_id) == thread_id || process_ids.contains(thread_id)) return;
  // Signal 0 only tests whether the thread is the first of its process, which spares most writers a read of /proc.
  const pid_t process_id = tgkill(thread_id, thread_id, 0) == 0
                               ? thread_id
                               : ReadProcessStatus(thread_id).value_or(ProcessStatus{}).process_id;
  if (process_id == 0 || process_ids.contains(process_id)) return;
  AddId(process_ids, process_id);
  samba.AddProcess(process_id);
}

void WriterProcesses::AddMapper(pid_t thread_id) {
  if (thread_id == 0) return;
  AddWriter(thread_id);
  AddId(mapper_thread_ids, thread_id);
}

bool WriterProcesses::RecordClose(pid_t thread_id) {
  if (samba.RecordClose(thread_id)) return true;
  if (process_ids.empty() || !IsBeingKilled(thread_id)) return false;
  const auto status = ReadProcessStatus(thread_id);
  return status && process_ids.contains(status->process_id);
}

bool WriterProcesses::HasKilledMapper() const { return std::ranges::any_of(mapper_thread_ids, IsBeingKilled); }

}  // namespace rowan
