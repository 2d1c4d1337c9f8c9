#include "fuse/caller/read_buffers.h"

#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <bit>
#include <thread>

#include "fuse/device/inode_probe.h"
#include "runtime/process_status.h"

namespace rowan {
namespace {

// Of one page. An attempt fails only if a drop falls between the fault and the copy.
constexpr int kMaxStoreAttemptCount = 32;

constexpr Duration kCallSearchTimeout = 4s;
constexpr Duration kMaxSubmissionRunTime = 2ms;

// The start of `struct procmap_query`, which is newer than Debian 12's headers. The kernel accepts a shorter one.
struct MappingQuery {
  uint64_t size = sizeof(MappingQuery);
  uint64_t query_flags = 0;
  uint64_t address = 0;
  uint64_t start_address = 0;
  uint64_t end_address = 0;
  uint64_t mapping_flags = 0;
};
constexpr uint64_t kSharedMappingFlag = 0x8;                                           // PROCMAP_QUERY_VMA_SHARED.
constexpr unsigned kMappingQueryCommand = _IOC(_IOC_READ | _IOC_WRITE, 'f', 17, 104);  // PROCMAP_QUERY.

// The first argument of the thread's call.
std::optional<uint32_t> ReadCallDescriptor(pid_t thread_id) {
  const std::vector<std::string> fields = absl::StrSplit(ReadProcessFile(thread_id, "syscall"), ' ');
  uint32_t descriptor = 0;
  if (fields.size() < 2 || !absl::SimpleHexAtoi(fields[1], &descriptor)) return std::nullopt;
  return descriptor;
}

// `name` is a decimal field of the descriptor's fdinfo.
std::optional<uint64_t> ReadDescriptorField(pid_t thread_id, uint32_t descriptor, std::string_view name) {
  const std::string text = ReadProcessFile(thread_id, fmt::format("fdinfo/{}", descriptor));
  const std::vector<uint64_t> numbers = ParseStatusField("\n" + text, name, 10);
  return numbers.empty() ? std::nullopt : std::optional(numbers.front());
}

// Overlayfs passes a read to its layer unchanged. Its file has the inode number of that layer's, but another device,
// and the option `xino` puts the layer's index in the high bits.
bool IsOverlayOfNode(const DirectRead& read, uint32_t descriptor, const std::string& link) {
  constexpr uint64_t kInodeMask = (uint64_t{1} << 52) - 1;
  struct statx status{};
  if (statx(AT_FDCWD, link.c_str(), AT_STATX_DONT_SYNC, STATX_TYPE | STATX_INO, &status) != 0 ||
      !S_ISREG(status.stx_mode) || ((status.stx_ino ^ read.node) & kInodeMask) != 0) {
    return false;
  }
  const std::optional<uint64_t> mount_id = ReadDescriptorField(read.thread_id, descriptor, "mnt_id");
  if (!mount_id) return false;
  // Paths have their spaces escaped, so the first " - " of a line precedes the type.
  const std::string table = "\n" + ReadProcessFile(read.thread_id, "mountinfo");
  const size_t type_index = table.find(" - ", table.find(fmt::format("\n{} ", *mount_id)));
  return type_index != std::string::npos && std::string_view(table).substr(type_index).starts_with(" - overlay ");
}

// The sender of a synchronous read is certain to fall asleep, but can be starved for seconds before that. One that gets
// CPU time and stays awake has left its call.
SystemCall WaitForSystemCall(const DirectRead& read) {
  const FileDescriptor file = OpenProcessFile(read.thread_id, "syscall");
  std::optional<Duration> first_run_time;
  for (Duration waited_time{}; waited_time < kCallSearchTimeout;) {
    if (const std::optional<SystemCall> call = TryReadSystemCall(file)) return *call;
    const Duration run_time = ReadRunTime(read.thread_id).value_or(Duration::max());
    if (run_time != Duration::max()) {
      first_run_time = first_run_time.value_or(run_time);
      if (run_time - *first_run_time > kMaxSubmissionRunTime) break;
    }
    const Duration delay = std::clamp<Duration>(waited_time, std::chrono::microseconds(10), 1ms);
    std::this_thread::sleep_for(delay);
    waited_time += delay;
  }
  return {};
}

// Empty unless `call` has sent `read`. The submitter of an asynchronous read may be in any other call.
std::vector<iovec> ReadPinnedBuffers(const DirectRead& read, const SystemCall& call, dev_t device_number) {
  const pid_t thread_id = read.thread_id;
  const std::optional<uint32_t> descriptor =
      call.kind == CallKind::kRead ? ReadCallDescriptor(thread_id) : std::nullopt;
  if (!descriptor) return {};
  const InodeProbe probe{.device_number = device_number, .node = read.node};
  const std::string link = fmt::format("/proc/{}/fd/{}", thread_id, *descriptor);
  if (!probe.ReadStatus(link) && !IsOverlayOfNode(read, *descriptor, link)) return {};
  const std::vector<iovec> buffers = ReadCallBuffers(thread_id, call);
  // A call moves the position only at its end.
  const std::optional<uint64_t> call_offset =
      call.offset ? call.offset : ReadDescriptorField(thread_id, *descriptor, "pos");
  if (!call_offset || *call_offset > read.range.offset) return {};
  uint64_t skipped_bytes = read.range.offset - *call_offset;
  uint64_t remaining_bytes = read.range.length;
  std::vector<iovec> parts;
  for (const iovec& buffer : buffers) {
    const size_t index = std::min(skipped_bytes, buffer.iov_len);
    const size_t length = std::min(buffer.iov_len - index, remaining_bytes);
    if (length > 0) parts.push_back({static_cast<char*>(buffer.iov_base) + index, length});
    skipped_bytes -= index;
    remaining_bytes -= length;
  }
  return remaining_bytes == 0 ? parts : std::vector<iovec>();
}

// The addresses of `buffer` that lie in `mapping`.
ByteRange FindOverlap(const iovec& buffer, const SharedMapping& mapping) {
  const auto address = std::bit_cast<uint64_t>(buffer.iov_base);
  const uint64_t start_address = std::max(address, mapping.start_address);
  return {start_address,
          std::max(start_address, std::min(address + buffer.iov_len, mapping.end_address)) - start_address};
}

// Unlike a read of `maps`, its cost does not grow with the process.
bool AreAnonymous(pid_t thread_id, const std::vector<iovec>& buffers) {
  constexpr uint64_t kPresentBit = uint64_t{1} << 63;
  constexpr uint64_t kFileBit = uint64_t{1} << 61;
  const FileDescriptor file = OpenProcessFile(thread_id, "pagemap");
  return std::ranges::all_of(buffers, [&](const iovec& buffer) {
    const auto address = std::bit_cast<uint64_t>(buffer.iov_base);
    const uint64_t first_page = address / getpagesize();
    std::vector<uint64_t> entries((address + buffer.iov_len - 1) / getpagesize() + 1 - first_page);
    const size_t size = entries.size() * sizeof(uint64_t);
    return std::cmp_equal(pread(file.get(), entries.data(), size, static_cast<off_t>(first_page * sizeof(uint64_t))),
                          size) &&
           std::ranges::all_of(entries,
                               [](uint64_t entry) { return (entry & (kPresentBit | kFileBit)) == kPresentBit; });
  });
}

// False only if no buffer lies in a shared mapping. `pagemap` waits for the process's mmap_lock, which an mmap
// holds while it saves dirty pages. The query, from Linux 6.11 on, does not on recent kernels.
bool MayBeInSharedMapping(pid_t thread_id, const std::vector<iovec>& buffers) {
  const FileDescriptor file = OpenProcessFile(thread_id, "maps");
  for (const iovec& buffer : buffers) {
    const auto start_address = std::bit_cast<uint64_t>(buffer.iov_base);
    for (uint64_t address = start_address; address < start_address + buffer.iov_len;) {
      MappingQuery query{.address = address};
      if (ioctl(file.get(), kMappingQueryCommand, &query) != 0) return !AreAnonymous(thread_id, buffers);
      if ((query.mapping_flags & kSharedMappingFlag) != 0) return true;
      address = query.end_address;
    }
  }
  return false;
}

// The store also pins its pages, so a drop can discard it. The load then finds another page, with the former bytes.
bool TryStore(pid_t thread_id, const iovec& memory, std::string_view bytes) {
  const iovec source{const_cast<char*>(bytes.data()), bytes.size()};
  if (std::cmp_not_equal(process_vm_writev(thread_id, &source, 1, &memory, 1, 0), bytes.size())) return false;
  const std::optional<Buffer> loaded = ReadCallerMemory(thread_id, {memory});
  return loaded && loaded->view() == bytes;
}

}  // namespace

std::vector<SharedMapping> ParseSharedWritableMappings(std::string_view maps_text) {
  constexpr size_t kPermissionsIndex = 1;
  constexpr size_t kOffsetIndex = 2;
  constexpr size_t kDeviceIndex = 3;
  constexpr size_t kInodeIndex = 4;
  std::vector<SharedMapping> mappings;
  for (const absl::string_view line : absl::StrSplit(absl::string_view(maps_text.data(), maps_text.size()), '\n')) {
    const std::vector<absl::string_view> fields = absl::StrSplit(line, absl::MaxSplits(' ', kInodeIndex + 1));
    if (fields.size() <= kInodeIndex || !absl::EndsWith(fields[kPermissionsIndex], "s") ||
        !absl::StrContains(fields[kPermissionsIndex], 'w')) {
      continue;
    }
    const std::pair<absl::string_view, absl::string_view> addresses = absl::StrSplit(fields.front(), '-');
    const std::pair<absl::string_view, absl::string_view> device = absl::StrSplit(fields[kDeviceIndex], ':');
    uint32_t major_number = 0;
    uint32_t minor_number = 0;
    if (SharedMapping mapping; absl::SimpleHexAtoi(addresses.first, &mapping.start_address) &&
                               absl::SimpleHexAtoi(addresses.second, &mapping.end_address) &&
                               absl::SimpleHexAtoi(fields[kOffsetIndex], &mapping.file_offset) &&
                               absl::SimpleHexAtoi(device.first, &major_number) &&
                               absl::SimpleHexAtoi(device.second, &minor_number) &&
                               absl::SimpleAtoi(fields[kInodeIndex], &mapping.node)) {
      mapping.device_number = makedev(major_number, minor_number);
      mappings.push_back(mapping);
    }
  }
  return mappings;
}

BufferMappings ReadBufferMappings(const DirectRead& read, dev_t device_number) {
  const std::vector<SharedMapping> mappings = ParseSharedWritableMappings(ReadProcessFile(read.thread_id, "maps"));
  if (mappings.empty()) return {};
  const SystemCall call = WaitForSystemCall(read);
  // Some kernels send every splice as direct READs, which must not get EINTR.
  if (call.kind == CallKind::kSplice && !read.may_be_asynchronous) return {};
  std::vector<iovec> buffers = ReadPinnedBuffers(read, call, device_number);
  BufferMappings result{.are_buffers_known = !buffers.empty()};
  if (buffers.empty()) buffers.push_back({nullptr, SIZE_MAX});
  for (const SharedMapping& mapping : mappings) {
    for (const iovec& buffer : buffers) {
      const ByteRange overlap = FindOverlap(buffer, mapping);
      if (overlap.length == 0) continue;
      result.ranges.push_back(
          {mapping.node, {mapping.file_offset + overlap.offset - mapping.start_address, overlap.length}});
    }
  }
  return result;
}

std::optional<std::vector<BufferPart>> FindMappedParts(const DirectRead& read, size_t length, dev_t device_number,
                                                       const std::function<bool(dev_t)>& is_selected) {
  const std::vector<iovec> buffers = ReadPinnedBuffers(read, WaitForSystemCall(read), device_number);
  if (buffers.empty()) return std::nullopt;
  std::vector<BufferPart> parts;
  if (!MayBeInSharedMapping(read.thread_id, buffers)) return parts;
  std::vector<SharedMapping> mappings = ParseSharedWritableMappings(ReadProcessFile(read.thread_id, "maps"));
  std::erase_if(mappings, [&](const SharedMapping& mapping) { return !is_selected(mapping.device_number); });
  size_t data_index = 0;
  for (iovec buffer : buffers) {
    buffer.iov_len = std::min(buffer.iov_len, length - data_index);
    for (const SharedMapping& mapping : mappings) {
      const ByteRange overlap = FindOverlap(buffer, mapping);
      if (overlap.length == 0) continue;
      parts.push_back({data_index + overlap.offset - std::bit_cast<uint64_t>(buffer.iov_base),
                       {std::bit_cast<void*>(overlap.offset), overlap.length}});
    }
    data_index += buffer.iov_len;
  }
  return parts;
}

bool StoreParts(pid_t thread_id, const std::vector<BufferPart>& parts, std::string_view data,
                const std::atomic<bool>& is_cancelled) {
  const size_t page_bytes = getpagesize();
  for (const auto& [data_index, memory] : parts) {
    if (!is_cancelled && TryStore(thread_id, memory, data.substr(data_index, memory.iov_len))) continue;
    // Frequent drops would hit each attempt at a large part.
    for (size_t index = 0; index < memory.iov_len;) {
      const uint64_t address = std::bit_cast<uint64_t>(memory.iov_base) + index;
      const iovec page{std::bit_cast<void*>(address),
                       std::min(memory.iov_len - index, page_bytes - address % page_bytes)};
      for (int count = 0; is_cancelled || !TryStore(thread_id, page, data.substr(data_index + index, page.iov_len));) {
        if (++count == kMaxStoreAttemptCount) return false;
      }
      index += page.iov_len;
    }
  }
  return true;
}

}  // namespace rowan
