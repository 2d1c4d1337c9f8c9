#include "fuse/caller/proc_inspector.h"

#include <sys/resource.h>

#include <csignal>
#include <fstream>

#include "fuse/device/interrupt_policy.h"

namespace rowan {
namespace {

constexpr size_t kMaxCallFileCount = 64;
constexpr size_t kMaxSharedMonitorCount = 4096;
// A search that has waited this long for an earlier one is submitted again.
constexpr Duration kUserScanTimeout = 60s;

// Each line of the map has the first id inside the namespace, the first id in the reader's, and a count.
bool IsIdMapped(pid_t thread_id, std::string_view map_name, uint64_t id) {
  const std::vector<uint64_t> numbers = ParseNumbers(ReadProcessFile(thread_id, map_name), 10);
  for (size_t index = 0; index + 2 < numbers.size(); index += 3) {
    if (id - numbers[index + 1] < numbers[index + 2]) return true;
  }
  return false;
}

}  // namespace

ProcInspector::ProcInspector(PosixRuntime& runtime)
    : runtime_(runtime),
      entry_scans_(runtime, {.max_in_flight = 1, .timeout = 2 * kInspectionTimeout},
                   std::bind_front(ScanForEntries, std::ref(runtime))),
      user_scans_(runtime, {.max_in_flight = 1, .max_batch_cost = SIZE_MAX, .timeout = kUserScanTimeout},
                  std::bind_front(ScanForFileUsers, std::ref(runtime))),
      call_files_(kMaxCallFileCount),
      process_monitors_(kMaxSharedMonitorCount) {}

std::optional<CallerCredentials> ProcInspector::FindCredentials(pid_t thread_id) {
  const std::string status = ReadProcessFile(thread_id, "status");
  const std::vector<uint64_t> user_ids = ParseStatusField(status, "Uid", 10);  // Real, effective, saved, file system.
  const std::vector<uint64_t> effective = ParseStatusField(status, "CapEff", 16);
  if (user_ids.empty() || effective.empty()) return std::nullopt;
  return CallerCredentials{static_cast<uid_t>(user_ids.back()), ParseStatusField(status, "Groups", 10),
                           effective.front()};
}

bool ProcInspector::AreIdsMapped(pid_t thread_id, uid_t user_id, gid_t group_id) {
  return IsIdMapped(thread_id, "uid_map", user_id) && IsIdMapped(thread_id, "gid_map", group_id);
}

uint64_t ProcInspector::FindFileSizeLimit(pid_t thread_id) {
  rlimit limit{};
  // For 0, the id of a caller outside the PID namespace, prlimit would return the mount's own limit.
  return thread_id != 0 && prlimit(thread_id, RLIMIT_FSIZE, nullptr, &limit) == 0 ? limit.rlim_cur : UINT64_MAX;
}

int ProcInspector::GetProtectionLevel(std::string_view subject) {
  int level = 0;
  return std::ifstream(fmt::format("/proc/sys/fs/protected_{}", subject)) >> level ? level : 2;
}

WaitState ProcInspector::FindWaitState(pid_t thread_id) {
  const std::string function_name = ReadProcessFile(thread_id, "wchan");
  const auto contains = [&](std::string_view text) { return function_name.find(text) != std::string::npos; };
  // The last two are the names before Linux 5.16.
  if (contains("folio_") || contains("lock_page") || contains("wait_on_page")) return WaitState::kPage;
  if (!function_name.empty() && function_name != "0") return WaitState::kOther;
  // From Linux 6.12 on, a sleeping thread can stay on the run queue of a busy CPU, and then has no name either.
  const std::string status = ReadProcessFile(thread_id, "status");
  if (status.find("\nState:\tR") != std::string::npos) return WaitState::kRunnable;
  return status.find("\nState:\tD") != std::string::npos ? WaitState::kUnknown : WaitState::kOther;
}

uint64_t ProcInspector::FindSignals(pid_t thread_id) {
  const std::string text = ReadProcessFile(thread_id, "status");
  const std::optional<ProcessStatus> status = ParseProcessStatus(text);
  const std::vector<uint64_t> handled = ParseStatusField(text, "SigCgt", 16);
  const std::vector<uint64_t> ignored = ParseStatusField(text, "SigIgn", 16);
  // An unknown signal counts as a handled one that does not ask the process to end.
  if (!status || handled.empty() || ignored.empty()) return uint64_t{1} << (SIGUSR1 - 1);
  return SelectEffectiveSignals(status->deliverable_signals, handled.front(), ignored.front());
}

// Signal 0 only tests whether the thread is the first of its process, which spares most callers a read of /proc.
pid_t ProcInspector::FindProcess(pid_t thread_id) {
  if (tgkill(thread_id, thread_id, 0) == 0) return thread_id;
  return ReadProcessStatus(thread_id).value_or(ProcessStatus{}).process_id;
}

bool ProcInspector::IsUnmountCommand(pid_t thread_id) { return ReadProcessFile(thread_id, "comm") == "umount\n"; }

}  // namespace rowan
