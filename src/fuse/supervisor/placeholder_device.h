// A loop device without data, which lets a mount have the type fuseblk, and ends with that mount. From Linux 6.18 on,
// the kernel forwards `syncfs` and `sync` to such a mount, and the device is empty. Before, it has a BackingConnection.
//
// The last unmount of a fuseblk mount waits for the reply to DESTROY, or for the end of the connection.
#pragma once

#include <functional>
#include <string>

#include "base/status.h"
#include "fuse/supervisor/backing_connection.h"
#include "runtime/file_descriptor.h"

namespace rowan {

bool DoBlockMountsReceiveSyncRequests();
// Opens the device for writing. It fails unless the device still belongs to the BackingConnection with `label`.
Result<FileDescriptor> OpenLoopDevice(dev_t device_number, const std::string& label);

class PlaceholderDevice {
 public:
  // Fails unless root calls it in the initial mount namespace.
  static Result<PlaceholderDevice> Create(const std::string& source_name);

  // The kernel resolves it to find the device, and shows it in /proc/mounts. It is `source_name` if that is a relative
  // path in normal form, and otherwise the path of the device.
  const std::string& mount_source() const { return mount_source_; }
  // Calls `mount` on a thread in whose working directory `mount_source` leads to the device.
  bool RunMount(const std::function<bool()>& mount) const;
  // Requests stay unanswered from the destruction of this object until the next BackingFileServer.
  BackingConnection TakeBackingConnection() { return std::move(backing_connection_); }

 private:
  Result<FileDescriptor> CreateBackingFile();
  Status AttachLoopDevice();
  bool CreateLink(const std::string& source_name);

  BackingConnection backing_connection_;
  std::unique_ptr<BackingFileServer> backing_server_;
  FileDescriptor device_;
  FileDescriptor link_directory_;  // The root of a detached tmpfs.
  std::string mount_source_;
};

}  // namespace rowan
