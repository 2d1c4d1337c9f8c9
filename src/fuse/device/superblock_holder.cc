#include "fuse/device/superblock_holder.h"

#include <fcntl.h>
#include <linux/mount.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "runtime/process_status.h"
#include "runtime/worker_call.h"

namespace rowan {
namespace {

constexpr Duration kPollInterval = 20ms;
// The path to the mount point may lead through a file system that does not answer.
constexpr Duration kCloneTimeout = 1s;

}  // namespace

Task<std::shared_ptr<void>> SuperblockHolder::Hold(const KernelMount& mount) {
  if (IsBlockMount(mount.device_number)) co_return nullptr;
  if (!is_cloned_ && walk_.use_count() > 1) co_return nullptr;
  std::shared_ptr<void> hold = hold_;
  const Future<Empty> is_cloned = is_cloned_.value_or(Future<Empty>());
  if (!std::exchange(is_cloned_, is_cloned)) clones_.Spawn(KeepClone(mount.device_number, is_cloned));
  co_await is_cloned.Get();
  co_return hold;
}

Task<> SuperblockHolder::KeepClone(dev_t device_number, Future<Empty> is_cloned) {
  const auto clone = co_await CallOnWorker(runtime_, kCloneTimeout, [path = mount_point_, device_number, walk = walk_] {
    if (FindDeviceNumber(path) != device_number) return std::shared_ptr<FileDescriptor>();
    return std::make_shared<FileDescriptor>(
        static_cast<int>(syscall(SYS_open_tree, AT_FDCWD, path.c_str(), OPEN_TREE_CLONE | OPEN_TREE_CLOEXEC)));
  });
  is_cloned.Set({});
  do {
    co_await runtime_.Sleep(kPollInterval);
  } while (hold_.use_count() > 1);
  is_cloned_.reset();
  // The close waits for an RCU period, and may destroy the superblock.
  if (clone) co_await runtime_.RunBlocking([clone] { *clone = FileDescriptor(); });
}

}  // namespace rowan
