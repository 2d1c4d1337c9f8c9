#include "fuse/kernel_stack.h"

#include <fcntl.h>
#include <sys/utsname.h>

#include <array>
#include <cstring>

#include "fuse/system_call.h"
#include "runtime/file_descriptor.h"

namespace rowan {
namespace {

// The stack of a running thread is empty, and a caller needs some microseconds from its request to its sleep.
constexpr int kMaxReadCount = 32;
// About the validation that an inspection saves. An execve on an old kernel waits this long for each inspection.
constexpr Duration kLockTimeout = 5ms;

// Older kernels hold the lock of /proc/TID/stack during the path walk of execve. Newer ones take it only after the last
// walk, when the process has no other thread any more.
bool IsStackUnlockedDuringPathWalks() {
  utsname system{};
  return uname(&system) == 0 && strverscmp(system.release, "5.8") >= 0;
}

}  // namespace

// Each line is "[<ADDRESS>] NAME+OFFSET/SIZE".
bool KernelStack::Contains(std::string_view function_name) const {
  const auto has_suffix = [&](char suffix) {
    return text_.find(fmt::format("] {}{}", function_name, suffix)) != std::string::npos;
  };
  return has_suffix('+') || has_suffix('.');
}

KernelStack ReadKernelStack(pid_t thread_id) {
  const FileDescriptor file(open(fmt::format("/proc/{}/stack", thread_id).c_str(), O_RDONLY | O_CLOEXEC));
  std::array<char, 4096> bytes{};
  ssize_t size = 0;
  for (int count = 0; size == 0 && count < kMaxReadCount; ++count) {
    size = pread(file.get(), bytes.data(), bytes.size(), 0);
  }
  return KernelStack(std::string(bytes.data(), std::max<ssize_t>(size, 0)));
}

Task<KernelStack> FindStackOfDirectoryRequest(PosixRuntime& runtime, pid_t thread_id) {
  static const bool kIsUnlocked = IsStackUnlockedDuringPathWalks();
  if (kIsUnlocked) co_return ReadKernelStack(thread_id);
  co_return co_await InspectCaller(runtime, [thread_id] { return ReadKernelStack(thread_id); }, kLockTimeout);
}

}  // namespace rowan
