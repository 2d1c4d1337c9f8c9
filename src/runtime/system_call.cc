#include "runtime/system_call.h"

#include <fcntl.h>
#include <sys/syscall.h>

#include <algorithm>
#include <array>
#include <bit>
#include <charconv>
#include <climits>
#include <cstring>
#include <thread>

#include "base/units.h"
#include "runtime/process_status.h"

namespace rowan {
namespace {

// The kernel shows the registers only of a sleeping thread, and the caller may have been preempted before it slept.
constexpr Duration kFirstRetryDelay = std::chrono::microseconds(10);
constexpr Duration kMaxRetryDelay = 500ms;

using Arguments = std::array<uint64_t, 6>;

// No number here may be a rename as an i386 call, which a 64-bit process can make too.
bool IsOtherPathCall(int64_t number) {
  constexpr int64_t kFchmodat2 = 452;  // Newer than Debian 12's headers.
  static constexpr auto kNumbers = std::to_array<int64_t>({
      SYS_statfs,     SYS_unlinkat,  SYS_linkat,     SYS_symlinkat,  SYS_mkdirat,    SYS_mknodat,     SYS_fchmodat,
      kFchmodat2,     SYS_fchownat,  SYS_utimensat,  SYS_truncate,   SYS_bind,       SYS_chdir,       SYS_getxattr,
      SYS_lgetxattr,  SYS_setxattr,  SYS_lsetxattr,  SYS_listxattr,  SYS_llistxattr, SYS_removexattr, SYS_lremovexattr,
      SYS_readlinkat, SYS_faccessat, SYS_faccessat2, SYS_newfstatat, SYS_statx,
#ifdef __x86_64__
      SYS_unlink,     SYS_rmdir,     SYS_link,       SYS_symlink,    SYS_mkdir,      SYS_mknod,       SYS_chmod,
      SYS_chown,      SYS_lchown,    SYS_readlink,   SYS_access,     SYS_stat,       SYS_lstat,
#endif
  });
  return std::ranges::find(kNumbers, number) != kNumbers.end();
}

SystemCall DescribeCall(int64_t number, const Arguments& arguments) {
  const auto describe_transfer = [&](int64_t read_number, bool is_vectored, bool has_offset, int flags = 0) {
    const CallKind kind = number == read_number ? CallKind::kRead : CallKind::kWrite;
    const auto offset = has_offset && arguments[3] != UINT64_MAX ? std::optional(arguments[3]) : std::nullopt;
    return SystemCall{kind, flags, is_vectored, arguments[1], arguments[2], offset};
  };
  switch (number) {
    case SYS_read:
    case SYS_write:
      return describe_transfer(SYS_read, /*is_vectored=*/false, /*has_offset=*/false);
    case SYS_pread64:
    case SYS_pwrite64:
      return describe_transfer(SYS_pread64, /*is_vectored=*/false, /*has_offset=*/true);
    case SYS_readv:
    case SYS_writev:
      return describe_transfer(SYS_readv, /*is_vectored=*/true, /*has_offset=*/false);
    case SYS_preadv:
    case SYS_pwritev:
      return describe_transfer(SYS_preadv, /*is_vectored=*/true, /*has_offset=*/true);
    case SYS_preadv2:
    case SYS_pwritev2:
      return describe_transfer(SYS_preadv2, /*is_vectored=*/true, /*has_offset=*/true, static_cast<int>(arguments[5]));
    case SYS_sendfile:
    case SYS_splice:
    case SYS_copy_file_range:
      return {CallKind::kSplice};
    case SYS_io_submit:
    case SYS_io_uring_enter:
      return {.is_submission = true, .is_aio_submission = number == SYS_io_submit};
    case SYS_fcntl:
      if (static_cast<uint32_t>(arguments[1]) != F_SETLKW) return {};
      return {.lock_descriptor = static_cast<uint32_t>(arguments[0])};
#ifdef __x86_64__
    case SYS_open:
      return {CallKind::kOpen, static_cast<int>(arguments[1])};
    case SYS_creat:
      return {CallKind::kOpen, O_CREAT | O_WRONLY | O_TRUNC};
#endif
    case SYS_openat:
      return {CallKind::kOpen, static_cast<int>(arguments[2])};
#ifdef __x86_64__
    // The i386 rename, renameat and renameat2. The 64-bit calls of these numbers have no path.
    case 38:
    case 302:
    case 353:
    case SYS_rename:
#endif
    case SYS_renameat:
    case SYS_renameat2:
      return {CallKind::kRename};
    case SYS_open_by_handle_at:
      return {CallKind::kHandleOpen};
    case SYS_ftruncate:
      return {CallKind::kTruncate};
    default:
      return {IsOtherPathCall(number) ? CallKind::kOtherPathCall : CallKind::kUnknown};
  }
}

}  // namespace

// The text is the decimal number, then the arguments, the stack pointer and the instruction pointer as " 0x...".
SystemCall ParseSystemCall(std::string_view text) {
  const auto parse_next = [&](std::string_view prefix, int base, auto& value) {
    if (!text.starts_with(prefix)) return false;
    const auto parsed = std::from_chars(text.data() + prefix.size(), text.data() + text.size(), value, base);
    text.remove_prefix(parsed.ptr - text.data());
    return parsed.ec == std::errc();
  };
  const auto parse_register = [&](uint64_t& value) { return parse_next(" 0x", 16, value); };
  int64_t number = 0;
  Arguments arguments{};
  uint64_t stack_pointer = 0;
  if (!parse_next("", 10, number) || !std::ranges::all_of(arguments, parse_register) ||
      !parse_register(stack_pointer)) {
    return {};
  }
  // An io_uring worker has no stack pointer, and shows the other registers of the thread that has started it.
  return stack_pointer != 0 ? DescribeCall(number, arguments) : SystemCall{};
}

std::optional<SystemCall> TryReadSystemCall(const FileDescriptor& file) {
  std::array<char, 256> bytes{};
  const std::string_view text(bytes.data(), std::max<ssize_t>(pread(file.get(), bytes.data(), bytes.size(), 0), 0));
  return text.starts_with("running") ? std::nullopt : std::optional(ParseSystemCall(text));
}

SystemCall ReadSystemCall(pid_t thread_id) {
  const FileDescriptor file = OpenProcessFile(thread_id, "syscall");
  for (Duration delay = kFirstRetryDelay; delay < kMaxRetryDelay; delay *= 2) {
    if (const std::optional<SystemCall> call = TryReadSystemCall(file)) return *call;
    std::this_thread::sleep_for(delay);
  }
  return {};
}

// /proc/TID/io would be the sum for the whole process.
std::optional<uint64_t> ReadWriteCallCount(pid_t thread_id) {
  constexpr std::string_view kPrefix = "\nsyscw: ";
  const std::string text = ReadProcessFile(thread_id, "task/" + std::to_string(thread_id) + "/io");
  const size_t index = text.find(kPrefix);
  if (index == std::string::npos) return std::nullopt;
  const std::vector<uint64_t> numbers = ParseNumbers(std::string_view(text).substr(index + kPrefix.size()), 10);
  return numbers.empty() ? std::nullopt : std::optional(numbers.front());
}

std::vector<iovec> ReadCallBuffers(pid_t thread_id, const SystemCall& call) {
  void* const address = std::bit_cast<void*>(call.address);
  if (!call.is_vectored) return {{address, call.count}};
  const auto array =
      call.count <= IOV_MAX ? ReadCallerMemory(thread_id, {{address, call.count * sizeof(iovec)}}) : std::nullopt;
  if (!array || array->empty()) return {};
  std::vector<iovec> buffers(call.count);
  std::memcpy(buffers.data(), array->data(), array->size());
  return buffers;
}

std::optional<Buffer> ReadCallerMemory(pid_t thread_id, const std::vector<iovec>& buffers) {
  size_t size = 0;
  for (const iovec& buffer : buffers) size += buffer.iov_len;
  Buffer data = Buffer::Allocate(size);
  const iovec target{data.mutable_span().data(), size};
  if (process_vm_readv(thread_id, &target, 1, buffers.data(), buffers.size(), 0) != static_cast<ssize_t>(size)) {
    return std::nullopt;
  }
  return data;
}

}  // namespace rowan
