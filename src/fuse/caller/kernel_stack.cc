#include "fuse/caller/kernel_stack.h"

#include <fcntl.h>
#include <sys/utsname.h>

#include <array>
#include <cstring>
#include <memory>

#include "fuse/caller/system_call.h"
#include "runtime/file_descriptor.h"

namespace rowan {
namespace {

// The stack of a running thread is empty, and a caller needs some microseconds from its request to its sleep.
constexpr int kMaxReadCount = 32;
// About the validation that an inspection saves. An execve on an old kernel waits this long once.
constexpr Duration kLockTimeout = 5ms;
// An execve may need a notification, which needs a worker too. So the inspections that wait for an execve may occupy
// only half of the runtime's workers.
constexpr size_t kMaxInspectionCount = 32;

// Older kernels hold the lock of /proc/TID/stack during the path walk of execve. Newer ones take it only after the last
// walk, when the process has no other thread any more.
bool IsStackUnlockedDuringPathWalks() {
  utsname system{};
  return uname(&system) == 0 && strverscmp(system.release, "5.8") >= 0;
}

// Returns a permit that lasts until its last copy is destroyed. Returns null at the limit, or while an earlier
// inspection of `thread_id` has one. Only handlers call it, and they run one at a time.
std::shared_ptr<pid_t> AdmitInspection(pid_t thread_id) {
  static std::array<std::weak_ptr<pid_t>, kMaxInspectionCount> permits;
  std::weak_ptr<pid_t>* free_entry = nullptr;
  for (auto& entry : permits) {
    const auto other_id = entry.lock();
    if (other_id && *other_id == thread_id) return nullptr;
    if (!other_id) free_entry = &entry;
  }
  if (free_entry == nullptr) return nullptr;
  auto permit = std::make_shared<pid_t>(thread_id);
  *free_entry = permit;
  return permit;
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
  const auto permit = AdmitInspection(thread_id);
  if (!permit) co_return KernelStack();
  co_return co_await InspectCaller(runtime, [permit] { return ReadKernelStack(*permit); }, kLockTimeout);
}

Task<SystemCall> FindCallOfDirectoryRequest(PosixRuntime& runtime, pid_t thread_id) {
  if (IsStackUnlockedDuringPathWalks()) co_return co_await FindSystemCall(runtime, thread_id);
  const auto permit = AdmitInspection(thread_id);
  if (!permit) co_return SystemCall();
  co_return co_await InspectCaller(runtime, [permit] { return ReadSystemCall(*permit); }, kLockTimeout);
}

}  // namespace rowan
