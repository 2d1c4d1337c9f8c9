#include "fuse/live/sync_relay.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/eventfd.h>

#include <array>
#include <cerrno>

#include "base/log.h"
#include "fuse/device/private_descriptors.h"
#include "fuse/supervisor/placeholder_device.h"

namespace rowan {
namespace {

// It expires only if the dirtying waits for a WRITE. Changes are written through until the page is dirty.
constexpr Duration kDirtyingTimeout = 1s;
constexpr int kStopCheckIntervalMilliseconds = 100;

}  // namespace

SyncRelay::SyncRelay(PosixRuntime& runtime, const KernelMount& mount, BufferingGate& gate,
                     std::function<Task<Status>()> flush)
    : runtime_(runtime),
      gate_(gate),
      flush_(std::move(flush)),
      mount_{FileDescriptor(fcntl(mount.device.get(), F_DUPFD_CLOEXEC, 0)), mount.device_number},
      flush_request_event_(eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC)),
      flush_result_event_(eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC)) {
  ROWAN_CHECK(mount_.device.is_valid() && flush_request_event_.is_valid() && flush_result_event_.is_valid());
  flushes_.Spawn(ServeFlushRequests());
  server_.emplace(mount.backing_connection, [this] { return HandleWrite(); });
  dirtying_thread_ = std::thread([this, label = mount.backing_connection.GetLabel()] {
    Status status;
    RunWithPrivateDescriptors(-1, [&] { status = KeepPageDirty(mount_.device_number, label); });
    if (!status.ok()) LogWarning("nothing is buffered, because sync and syncfs would not save it: {}", status);
    const std::scoped_lock lock(mutex_);
    is_stopping_ |= !status.ok();
    changed_.notify_all();
  });
  std::unique_lock lock(mutex_);
  WaitForDirtyPage(lock);
}

SyncRelay::~SyncRelay() {
  {
    const std::scoped_lock lock(mutex_);
    is_stopping_ = true;
    gate_.is_open = false;
  }
  changed_.notify_all();
  dirtying_thread_.join();
  server_.reset();
}

void SyncRelay::WaitForDirtyPage(std::unique_lock<std::mutex>& lock) {
  changed_.wait_for(lock, kDirtyingTimeout, [this] { return gate_.is_open || is_stopping_; });
}

int SyncRelay::HandleWrite() {
  {
    std::unique_lock lock(mutex_);
    gate_.is_open = false;
    ++write_count_;
    is_stopping_ |= !IsConnected(mount_);
    changed_.notify_all();
    // So the next `syncfs` also causes a flush, which fails while an open file has lost changes.
    WaitForDirtyPage(lock);
  }
  // The unmount writes the page too, possibly on the loop's thread, and must not wait for the cluster.
  return WaitForFlush().value_or(gate_.write_lease_count == 0 ? 0 : EIO);
}

// Returns the errno value of a new flush, or nothing once the mount or this relay is ending.
std::optional<int> SyncRelay::WaitForFlush() {
  for (bool is_requested = false;; is_requested = true) {
    if (const std::scoped_lock lock(mutex_); is_stopping_ || !IsConnected(mount_)) {
      is_stopping_ = true;
      gate_.is_open = false;
      return is_requested ? std::optional(EIO) : std::nullopt;
    }
    if (!is_requested) eventfd_write(flush_request_event_.get(), 1);
    pollfd input{.fd = flush_result_event_.get(), .events = POLLIN};
    poll(&input, 1, kStopCheckIntervalMilliseconds);
    if (eventfd_t count = 0; eventfd_read(input.fd, &count) == 0) return flush_error_number_;
  }
}

Task<> SyncRelay::ServeFlushRequests() {
  const auto watcher = runtime_.Watch(flush_request_event_.get());
  while (true) {
    for (eventfd_t count = 0; eventfd_read(flush_request_event_.get(), &count) != 0;) {
      co_await watcher->WaitUntilReadable();
    }
    const Status status = co_await flush_();
    flush_error_number_ = status.ok() ? 0 : EIO;
    eventfd_write(flush_result_event_.get(), 1);
  }
}

Status SyncRelay::KeepPageDirty(dev_t device_number, const std::string& label) {
  ROWAN_ASSIGN_OR_RETURN(const FileDescriptor device, OpenLoopDevice(device_number, label));
  // A partial page would be read first.
  const std::vector<char> page(getpagesize());
  std::unique_lock lock(mutex_);
  while (!is_stopping_) {
    const uint64_t write_count = write_count_;
    lock.unlock();
    if (pwrite(device.get(), page.data(), page.size(), 0) != std::ssize(page)) {
      return MakeSystemError(errno, "cannot write to the mount's loop device");
    }
    lock.lock();
    gate_.is_open = write_count == write_count_ && !is_stopping_;
    changed_.notify_all();
    changed_.wait(lock, [&] { return !gate_.is_open; });
  }
  lock.unlock();
  // The kernel would log an I/O error for a page that it writes after the end of the BackingConnection.
  sync_file_range(device.get(), 0, 0, SYNC_FILE_RANGE_WAIT_BEFORE | SYNC_FILE_RANGE_WRITE | SYNC_FILE_RANGE_WAIT_AFTER);
  return {};
}

}  // namespace rowan
