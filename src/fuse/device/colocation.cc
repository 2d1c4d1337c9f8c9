#include "fuse/device/colocation.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <pthread.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <charconv>

#include "runtime/file_descriptor.h"
#include "runtime/posix/poll_policy.h"

namespace rowan {

bool IsColocationPossible() {
  constexpr int kMinCoreCount = 8;
  return geteuid() == 0 && CountUsableCores() >= kMinCoreCount;
}

bool SetSchedulingPolicy(std::thread& thread, int policy) {
  const sched_param parameters{};
  return pthread_setschedparam(thread.native_handle(), policy, &parameters) == 0;
}

bool CanLeaveIdlePolicy(std::thread& thread) {
  return SetSchedulingPolicy(thread, SCHED_IDLE) && SetSchedulingPolicy(thread, SCHED_OTHER);
}

std::optional<int> FindLastCore(pid_t thread_id, const cpu_set_t& allowed_cores) {
  constexpr int kFieldsFromNameToCore = 37;
  std::array<char, 1024> bytes{};
  fmt::format_to(bytes.data(), "/proc/{0}/task/{0}/stat", thread_id);
  const FileDescriptor file(open(bytes.data(), O_RDONLY | O_CLOEXEC));
  std::string_view text(bytes.data(), std::max<ssize_t>(read(file.get(), bytes.data(), bytes.size()), 0));
  text.remove_prefix(text.rfind(')') + 1);
  for (int count = 0; count < kFieldsFromNameToCore; ++count) text.remove_prefix(text.find(' ') + 1);
  int core = 0;
  if (std::from_chars(text.data(), text.data() + text.size(), core).ec != std::errc()) return std::nullopt;
  return CPU_ISSET(core, &allowed_cores) ? std::optional(core) : std::nullopt;
}

bool PinThread(pthread_t thread, int core) {
  cpu_set_t cores{};
  CPU_SET(core, &cores);
  return pthread_setaffinity_np(thread, sizeof(cores), &cores) == 0;
}

}  // namespace rowan
