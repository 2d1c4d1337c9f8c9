#include "fuse/supervisor/connection_watchdog.h"

#include <fcntl.h>
#include <linux/fuse.h>
#include <poll.h>
#include <sys/eventfd.h>
#include <sys/file.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cerrno>
#include <cstring>
#include <random>

#include "base/log.h"
#include "fuse/device/kernel_features.h"
#include "fuse/device/request_slots.h"
#include "runtime/process_status.h"

namespace rowan {
namespace {

constexpr const char* kProcessName = "rowan-watchdog";
constexpr int kPollIntervalMilliseconds = 10;

// Unlike `dup`, it creates another open file description.
FileDescriptor ReopenFile(int file) {
  return FileDescriptor(open(fmt::format("/proc/self/fd/{}", file).c_str(), O_RDWR | O_NONBLOCK | O_CLOEXEC));
}

bool SetByteLock(int file, int command, short type, off_t offset) {
  struct flock range{.l_type = type, .l_start = offset, .l_len = 1};
  return TEMP_FAILURE_RETRY(fcntl(file, command, &range)) == 0;
}

void RejectRequests(int device, int request_file) {
  std::vector<char> buffer(RequestSlot::kCapacity);
  while (flock(request_file, LOCK_EX | LOCK_NB) != 0) {
    if (read(device, buffer.data(), buffer.size()) > 0) {
      const auto* const request = reinterpret_cast<const fuse_in_header*>(buffer.data());
      const fuse_out_header reply{sizeof(reply), -ENOTCONN, request->unique};
      if (ExpectsReply(request->opcode)) std::ignore = write(device, &reply, sizeof(reply));
    } else if (errno == EAGAIN || errno == EINTR || errno == ENOENT) {
      pollfd input{.fd = device, .events = POLLIN};
      poll(&input, 1, kPollIntervalMilliseconds);
    } else {
      return;  // The connection has ended.
    }
  }
}

// So that whatever kills a mount's processes by their command line spares this one.
void ReplaceCommandLine() {
  constexpr size_t kArgumentsEndField = 49;
  const std::vector<uint64_t> end_address = ParseNumbers(ReadStatField(getpid(), kArgumentsEndField), 10);
  const auto start_address = reinterpret_cast<uintptr_t>(program_invocation_name);
  prctl(PR_SET_NAME, kProcessName);
  if (end_address.empty() || end_address.front() <= start_address) return;
  const size_t byte_count = end_address.front() - start_address;
  std::memset(program_invocation_name, 0, byte_count);
  std::string_view(kProcessName).copy(program_invocation_name, byte_count - 1);
}

// It inherits the supervisor's signal mask, so the SIGTERM that ends the mount does not end it.
void RunWatchdog(int device, int request_file, int stop_event, off_t lock_offset) {
  for (const int descriptor : ListNumericEntries("/proc/self/fd")) {
    if (descriptor != device && descriptor != request_file && descriptor != stop_event) close(descriptor);
  }
  setsid();
  ReplaceCommandLine();
  std::ignore = chdir("/");
  if (fork() != 0) return;  // The supervisor's only children are its servers.
  eventfd_t count = 0;
  if (SetByteLock(device, F_OFD_SETLKW, F_WRLCK, lock_offset) && eventfd_read(stop_event, &count) != 0) {
    RejectRequests(device, request_file);
  }
}

}  // namespace

void ConnectionWatchdog::Start(int device, int request_file) {
  // All mounts of a host lock the one inode of /dev/fuse.
  std::random_device random_source;
  lock_offset_ = std::uniform_int_distribution<off_t>(0, off_t{1} << 62)(random_source);
  stop_event_ = FileDescriptor(eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC));
  const FileDescriptor clone = ReopenFile(device);
  const FileDescriptor own_request_file = ReopenFile(request_file);
  const bool is_prepared =
      stop_event_.is_valid() && own_request_file.is_valid() && ioctl(clone.get(), FUSE_DEV_IOC_CLONE, &device) == 0 &&
      flock(request_file, LOCK_SH | LOCK_NB) == 0 && SetByteLock(device, F_OFD_SETLK, F_WRLCK, lock_offset_);
  const pid_t child_id = is_prepared ? fork() : -1;
  if (child_id < 0) return LogWarning("{}", MakeSystemError(errno, "cannot start the mount's watchdog"));
  if (child_id == 0) {
    RunWatchdog(clone.get(), own_request_file.get(), stop_event_.get(), lock_offset_);
    _exit(EXIT_SUCCESS);
  }
  waitpid(child_id, nullptr, 0);
}

void ConnectionWatchdog::Stop(int device) {
  if (eventfd_write(stop_event_.get(), 1) == 0) SetByteLock(device, F_OFD_SETLK, F_UNLCK, lock_offset_);
}

}  // namespace rowan
