#include "fuse/caller/proc_inspector.h"

#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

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

struct Mapping {
  uint64_t start_address = 0;
  uint64_t end_address = 0;
  uint64_t file_offset = 0;
  uint64_t node = 0;
};

// Parses the text of /proc/PID/maps. It ignores the device, so another file system's inode may match.
std::vector<Mapping> ParseSharedWritableMappings(std::string_view maps_text) {
  constexpr size_t kPermissionsIndex = 1;
  constexpr size_t kOffsetIndex = 2;
  constexpr size_t kInodeIndex = 4;
  std::vector<Mapping> mappings;
  for (const absl::string_view line : absl::StrSplit(absl::string_view(maps_text.data(), maps_text.size()), '\n')) {
    const std::vector<absl::string_view> fields = absl::StrSplit(line, absl::MaxSplits(' ', kInodeIndex + 1));
    if (fields.size() <= kInodeIndex || !absl::EndsWith(fields[kPermissionsIndex], "s") ||
        !absl::StrContains(fields[kPermissionsIndex], 'w')) {
      continue;
    }
    const std::pair<absl::string_view, absl::string_view> addresses = absl::StrSplit(fields.front(), '-');
    if (Mapping mapping; absl::SimpleHexAtoi(addresses.first, &mapping.start_address) &&
                         absl::SimpleHexAtoi(addresses.second, &mapping.end_address) &&
                         absl::SimpleHexAtoi(fields[kOffsetIndex], &mapping.file_offset) &&
                         absl::SimpleAtoi(fields[kInodeIndex], &mapping.node)) {
      mappings.push_back(mapping);
    }
  }
  return mappings;
}

// The first argument of the thread's call.
std::optional<uint32_t> ReadCallDescriptor(pid_t thread_id) {
  const std::vector<std::string> fields = absl::StrSplit(ReadProcessFile(thread_id, "syscall"), ' ');
  uint32_t descriptor = 0;
  if (fields.size() < 2 || !absl::SimpleHexAtoi(fields[1], &descriptor)) return std::nullopt;
  return descriptor;
}

// Whether the descriptor of the thread's call is an eventfd, a pipe, a socket or the like, whose link is not a path.
bool HasAnonymousDescriptor(pid_t thread_id) {
  const std::optional<uint32_t> descriptor = ReadCallDescriptor(thread_id);
  const std::string target = descriptor ? ReadLink(fmt::format("/proc/{}/fd/{}", thread_id, *descriptor)) : "";
  return !target.empty() && !target.starts_with('/');
}

// The file position of the descriptor of the thread's call. A call moves it only at its end.
std::optional<uint64_t> ReadFilePosition(pid_t thread_id) {
  const std::optional<uint32_t> descriptor = ReadCallDescriptor(thread_id);
  if (!descriptor) return std::nullopt;
  const std::string text = ReadProcessFile(thread_id, fmt::format("fdinfo/{}", *descriptor));
  const std::vector<uint64_t> numbers = ParseStatusField("\n" + text, "pos", 10);
  return numbers.empty() ? std::nullopt : std::optional(numbers.front());
}

// The parts of the buffers of `call` that its request for `range` has pinned, or all of them if that is unknown.
std::vector<iovec> ReadPinnedBuffers(pid_t thread_id, const SystemCall& call, ByteRange range) {
  std::vector<iovec> buffers = ReadCallBuffers(thread_id, call);
  const std::optional<uint64_t> call_offset = call.offset ? call.offset : ReadFilePosition(thread_id);
  if (!call_offset || *call_offset > range.offset) return buffers;
  uint64_t skipped_bytes = range.offset - *call_offset;
  std::vector<iovec> parts;
  for (const iovec& buffer : buffers) {
    const size_t index = std::min(skipped_bytes, buffer.iov_len);
    const size_t length = std::min(buffer.iov_len - index, range.length);
    if (length > 0) parts.push_back({static_cast<char*>(buffer.iov_base) + index, length});
    skipped_bytes -= index;
    range.length -= length;
  }
  return range.length == 0 ? parts : buffers;
}

BufferMappings ReadBufferMappings(pid_t thread_id, ByteRange range) {
  const std::vector<Mapping> mappings = ParseSharedWritableMappings(ReadProcessFile(thread_id, "maps"));
  if (mappings.empty()) return {};
  const SystemCall call = ReadSystemCall(thread_id);
  if (call.kind == CallKind::kSplice) return {};
  // The submitter of an asynchronous read may be waiting in another `read`.
  const bool is_file_read = call.kind == CallKind::kRead && !HasAnonymousDescriptor(thread_id);
  const std::vector<iovec> buffers = is_file_read ? ReadPinnedBuffers(thread_id, call, range) : std::vector<iovec>();
  BufferMappings result{.are_buffers_known = !buffers.empty()};
  for (const Mapping& mapping : mappings) {
    const auto add_overlap = [&](uint64_t start_address, uint64_t end_address) {
      start_address = std::max(start_address, mapping.start_address);
      end_address = std::min(end_address, mapping.end_address);
      if (start_address >= end_address) return;
      result.ranges.push_back(
          {mapping.node, {mapping.file_offset + start_address - mapping.start_address, end_address - start_address}});
    };
    if (buffers.empty()) add_overlap(0, UINT64_MAX);
    for (const iovec& buffer : buffers) {
      const auto address = reinterpret_cast<uintptr_t>(buffer.iov_base);
      add_overlap(address, address + buffer.iov_len);
    }
  }
  return result;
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

int ProcInspector::GetProtectionLevel(std::string_view subject) {
  int level = 0;
  return std::ifstream(fmt::format("/proc/sys/fs/protected_{}", subject)) >> level ? level : 2;
}

bool ProcInspector::IsWaitingForPage(pid_t thread_id) {
  const std::string function_name = ReadProcessFile(thread_id, "wchan");
  const auto contains = [&](std::string_view text) { return function_name.find(text) != std::string::npos; };
  // The last two are the names before Linux 5.16.
  return contains("folio_") || contains("lock_page") || contains("wait_on_page");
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

Task<bool> ProcInspector::MayHaveSharedWritableMapping(pid_t thread_id, uint64_t node) {
  const bool is_unmapped = co_await CallOnWorker(runtime_, kInspectionTimeout, [thread_id, node] {
    const std::string text = ReadProcessFile(thread_id, "maps");
    return !text.empty() && std::ranges::count(ParseSharedWritableMappings(text), node, &Mapping::node) == 0;
  });
  co_return !is_unmapped;
}

Task<std::optional<uint64_t>> ProcInspector::CountWriteCalls(pid_t thread_id) {
  return CallOnWorker(runtime_, kInspectionTimeout, [thread_id] { return ReadWriteCallCount(thread_id); });
}

Task<BufferMappings> ProcInspector::FindReadBufferMappings(pid_t thread_id, ByteRange range) {
  return CallOnWorker(runtime_, kInspectionTimeout, [=] { return ReadBufferMappings(thread_id, range); });
}

}  // namespace rowan
