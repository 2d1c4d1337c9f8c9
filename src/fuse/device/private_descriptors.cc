// ThreadSanitizer knows only one descriptor table, so this file bypasses it with `syscall`.
#include "fuse/device/private_descriptors.h"

#include <fcntl.h>
#include <linux/fuse.h>
#include <sched.h>
#include <sys/ioctl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <condition_variable>
#include <memory>
#include <mutex>
#include <system_error>
#include <thread>
#include <utility>

#include "runtime/process_status.h"

namespace rowan {
namespace {

constexpr std::chrono::milliseconds kThreadRetryInterval{20};
// A new thread and a clone of the device cost more than a notification, and take locks of the whole kernel.
constexpr std::chrono::seconds kIdleThreadTimeout{1};

// Returns a number above all descriptors of the calling thread. RLIMIT_NOFILE is one too, but can be a billion.
int ReadDescriptorTableSize() {
  std::array<char, 1024> bytes{};
  const long file = syscall(SYS_openat, AT_FDCWD, "/proc/thread-self/status", O_RDONLY);
  const size_t length = std::max(syscall(SYS_read, file, bytes.data(), bytes.size()), 0L);
  syscall(SYS_close, file);
  const std::vector<uint64_t> numbers = ParseStatusField({bytes.data(), length}, "FDSize", 10);
  return numbers.empty() ? getdtablesize() : static_cast<int>(numbers.front());
}

void CloseDescriptors(int first_descriptor, int end_descriptor) {
  for (int descriptor = first_descriptor; descriptor < end_descriptor; ++descriptor) syscall(SYS_close, descriptor);
}

// Gives the calling thread a copy of the descriptors below `end_descriptor`. Containers may forbid that.
bool UnshareDescriptors(int end_descriptor) {
  if (close_range(end_descriptor, ~0U, CLOSE_RANGE_UNSHARE) == 0) return true;  // Linux 5.9.
  if (unshare(CLONE_FILES) != 0) return false;
  // glibc's closefrom would never return: it repeats until /proc/self/fd, the main thread's table, is empty.
  CloseDescriptors(end_descriptor, ReadDescriptorTableSize());
  return true;
}

// Leaves the calling thread only the standard streams and `device`.
bool KeepOnlyDevice(int device) {
  if (!UnshareDescriptors(std::max(device, STDERR_FILENO) + 1)) return false;
  CloseDescriptors(STDERR_FILENO + 1, device);
  return true;
}

std::thread StartThread(const std::function<void()>& run) {
  // At the limit on tasks it waits: the call may neither be skipped nor use the process's descriptor table.
  while (true) {
    try {
      return std::thread(run);
    } catch (const std::system_error&) {
      std::this_thread::sleep_for(kThreadRetryInterval);
    }
  }
}

void KeepOnlyCloneOfDevice(int device) {
  if (!KeepOnlyDevice(device)) return;
  const long clone = syscall(SYS_openat, AT_FDCWD, "/dev/fuse", O_RDWR);
  if (syscall(SYS_ioctl, clone, FUSE_DEV_IOC_CLONE, &device) == 0) syscall(SYS_dup3, clone, device, 0);
}

// Passes one caller's functions to a thread that ends after kIdleThreadTimeout without one.
class CallSlot {
 public:
  explicit CallSlot(int device) : device_(device) {}

  int device() const { return device_; }
  // Returns whether a thread must be started for RunCalls.
  bool Submit(const std::function<void()>& function) {
    const std::scoped_lock lock(mutex_);
    function_ = &function;
    changed_.notify_one();
    return !std::exchange(has_thread_, true);
  }
  void WaitForCompletion() {
    std::unique_lock lock(mutex_);
    changed_.wait(lock, [this] { return function_ == nullptr; });
  }
  void RunCalls() {
    std::unique_lock lock(mutex_);
    while (changed_.wait_for(lock, kIdleThreadTimeout, [this] { return function_ != nullptr; })) {
      (*function_)();
      function_ = nullptr;
      changed_.notify_one();
    }
    has_thread_ = false;
  }

 private:
  const int device_;
  std::mutex mutex_;
  std::condition_variable changed_;
  const std::function<void()>* function_ = nullptr;
  bool has_thread_ = false;
};

}  // namespace

void RunWithPrivateDescriptors(int device, const std::function<void()>& function) {
  if (device < 0) {
    StartThread([&] {
      KeepOnlyDevice(device);
      function();
    }).join();
    return;
  }
  thread_local std::shared_ptr<CallSlot> last_slot;
  if (!last_slot || last_slot->device() != device) last_slot = std::make_shared<CallSlot>(device);
  if (last_slot->Submit(function)) {
    StartThread([slot = last_slot] {
      KeepOnlyCloneOfDevice(slot->device());
      slot->RunCalls();
    }).detach();
  }
  last_slot->WaitForCompletion();
}

}  // namespace rowan
