// ThreadSanitizer knows only one descriptor table, so this file opens and closes descriptors with `syscall`.
#include "fuse/device/sync_error_file.h"

#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/uio.h>

#include <cerrno>

#include "fuse/device/kernel_features.h"
#include "fuse/device/node_handle.h"
#include "fuse/device/private_descriptors.h"
#include "runtime/kernel_release.h"
#include "runtime/worker_call.h"

namespace rowan {
namespace {

// In a NodeMap it would be an alias of inode 0, which does not exist.
constexpr uint64_t kFileNode = uint64_t{1} << 63;
constexpr const char* kFileName = ".rowan-sync-error";
// The path to the mount point may lead through a file system that does not answer.
constexpr Duration kRecordTimeout = 30s;

// Returns whether the write-back has failed.
bool FailPageWrite(const std::string& mount_point, dev_t device_number) {
  long file = OpenByHandle(mount_point, device_number, kFileNode, /*generation=*/0, O_RDWR);
  // A mount of all volumes has no file handles, but also no change in its root that would hold up a lookup.
  if (file < 0 && FindDeviceNumber(mount_point) == device_number) {
    file = syscall(SYS_openat, AT_FDCWD, fmt::format("{}/{}", mount_point, kFileName).c_str(), O_RDWR | O_NOFOLLOW);
  }
  if (file < 0) return false;
  bool has_failed = false;
  if (void* const page = mmap(nullptr, 1, PROT_WRITE, MAP_SHARED, static_cast<int>(file), 0); page != MAP_FAILED) {
    // Unlike a store, the read cannot raise SIGBUS, and it has cached the page before its fault.
    has_failed = syscall(SYS_pread64, file, page, 1, 0) == 1 && syscall(SYS_fdatasync, file) != 0 && errno == EIO;
    munmap(page, 1);
  }
  syscall(SYS_close, file);
  return has_failed;
}

// `code` is a negative errno value, 0, or the code of a notification, whose `id` is 0.
void WriteMessage(int device, uint64_t id, int code, const void* data = nullptr, size_t size = 0) {
  fuse_out_header header{static_cast<uint32_t>(sizeof(header) + size), code, id};
  const std::array<iovec, 2> parts{{{&header, sizeof(header)}, {const_cast<void*>(data), size}}};
  std::ignore = writev(device, parts.data(), parts.size());
}

}  // namespace

Task<Status> SyncErrorFile::RecordError(PosixRuntime& runtime, std::string mount_point, dev_t device_number) {
  if (!IsKernelAtLeast("5.8")) co_return Status{};  // Its superblocks record no errors.
  if (thread_id_.use_count() > 1) co_return MakeError(ErrorCode::kBusy, "an earlier attempt has not ended");
  const bool is_recorded =
      co_await CallOnWorker(runtime, kRecordTimeout, [mount_point, device_number, thread_id = thread_id_] {
        bool has_failed = false;
        RunWithPrivateDescriptors(-1, [&] {
          *thread_id = gettid();
          has_failed = FailPageWrite(mount_point, device_number);
          *thread_id = 0;
        });
        return has_failed;
      });
  co_return is_recorded ? Status() : MakeError(ErrorCode::kIoError, "cannot reach the mount at {:?}", mount_point);
}

bool SyncErrorFile::OwnsRequest(const fuse_in_header& header) const {
  return ExpectsReply(header.opcode) &&
         (header.nodeid == kFileNode ||
          (header.nodeid == FUSE_ROOT_ID && header.pid != 0 && static_cast<pid_t>(header.pid) == *thread_id_));
}

void SyncErrorFile::AnswerRequest(int device, const RequestSlot& request) {
  const fuse_in_header& header = request.header;
  const auto send_error = [&](int error_number) { WriteMessage(device, header.unique, -error_number); };
  const auto send_value = [&](const auto& value) { WriteMessage(device, header.unique, 0, &value, sizeof(value)); };
  const bool is_file = header.nodeid == kFileNode;
  const fuse_attr attributes{.ino = kFileNode, .size = 1, .mode = S_IFREG | S_IRUSR | S_IWUSR, .nlink = 1};
  switch (header.opcode) {
    case FUSE_LOOKUP:
      return send_value(fuse_entry_out{.nodeid = kFileNode, .attr = attributes});
    case FUSE_GETATTR: {
      if (is_file) return send_value(fuse_attr_out{.attr = attributes});
      // The kernel ignores a reply that an invalidation has overtaken, and checks the root's permissions by its copy.
      const fuse_notify_inval_inode_out invalidation{.ino = FUSE_ROOT_ID, .off = -1};
      WriteMessage(device, 0, FUSE_NOTIFY_INVAL_INODE, &invalidation, sizeof(invalidation));
      return send_value(fuse_attr_out{.attr = {.ino = FUSE_ROOT_ID, .mode = S_IFDIR, .nlink = 1}});
    }
    case FUSE_GETXATTR:
      // The kernel would cache ENODATA as the root's ACL. CAP_DAC_OVERRIDE overrides EACCES.
      return send_error(is_file ? ENODATA : EACCES);
    case FUSE_OPEN:
      return send_value(fuse_open_out{});
    case FUSE_READ:
      return send_value('\0');
    case FUSE_ACCESS:
    case FUSE_FLUSH:
    case FUSE_FSYNC:
    case FUSE_RELEASE:
      return send_error(0);
    default:
      return send_error(EIO);  // Also for WRITE. ENOSYS would disable the operation for the whole mount.
  }
}

}  // namespace rowan
