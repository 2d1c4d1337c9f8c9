#include "fuse/supervisor/backing_connection.h"

#include <fcntl.h>
#include <poll.h>
#include <sched.h>
#include <sys/eventfd.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <sys/uio.h>

#include <array>
#include <cerrno>
#include <vector>

#include "base/units.h"
#include "fuse/device/kernel_features.h"

namespace rowan {
namespace {

constexpr const char* kFuseDevicePath = "/dev/fuse";
constexpr uint32_t kProtocolMinorVersion = 26;
constexpr size_t kMaxWriteBytes = 64 * kKiB;
constexpr size_t kRequestCapacity = 2 * kMaxWriteBytes;

// The mount's root is the file. It covers an existing file, in a mount namespace that ends with the calling thread.
Status MountInPrivateNamespace(int device) {
  const std::string options = fmt::format("fd={},rootmode={:o},user_id=0,group_id=0,allow_other", device, S_IFREG);
  if (unshare(CLONE_NEWNS) == 0 && mount(nullptr, "/", nullptr, MS_REC | MS_PRIVATE, nullptr) == 0 &&
      mount("rowan-sync", kFuseDevicePath, "fuse", MS_NOSUID | MS_NODEV | MS_NOEXEC, options.c_str()) == 0) {
    return {};
  }
  return MakeSystemError(errno, "cannot mount the backing file of a loop device");
}

Result<FileDescriptor> OpenMountedFile() {
  FileDescriptor file(open(kFuseDevicePath, O_RDWR | O_CLOEXEC));
  // The loop device takes the kernel's cached size.
  if (struct stat status{}; file.is_valid() && fstat(file.get(), &status) == 0) return file;
  return MakeSystemError(errno, "cannot open the backing file of a loop device");
}

}  // namespace

std::vector<int> BackingConnection::AppendDescriptors(std::vector<int> descriptors) const {
  if (device.is_valid()) descriptors.insert(descriptors.end(), {device.get(), request_file.get()});
  return descriptors;
}

BackingConnection BackingConnection::TakeDescriptors(std::vector<FileDescriptor>& files, size_t first_index) {
  if (files.size() < first_index + 2) return {};
  return {std::move(files[first_index]), std::move(files[first_index + 1])};
}

std::string BackingConnection::GetLabel() const {
  struct stat status{};
  fstat(request_file.get(), &status);
  return fmt::format("rowan-sync-{}", status.st_ino);
}

Result<FileDescriptor> BackingFileServer::CreateFile(BackingConnection& connection,
                                                     std::unique_ptr<BackingFileServer>& server) {
  ROWAN_ASSIGN_OR_RETURN(connection.request_file, SharedMemory::CreateFile("rowan-sync-request"));
  connection.device = FileDescriptor(open(kFuseDevicePath, O_RDWR | O_NONBLOCK | O_CLOEXEC));
  if (!connection.device.is_valid()) return MakeSystemError(errno, "cannot open /dev/fuse");
  Result<FileDescriptor> file = FileDescriptor();
  std::thread([&] {
    if (const Status status = MountInPrivateNamespace(connection.device.get()); !status.ok()) {
      file = status;
      return;
    }
    server = std::make_unique<BackingFileServer>(connection, [] { return 0; });
    file = OpenMountedFile();
  }).join();
  return file;
}

BackingFileServer::BackingFileServer(const BackingConnection& connection, std::function<int()> handle_write)
    : device_(fcntl(connection.device.get(), F_DUPFD_CLOEXEC, 0)),
      request_file_(fcntl(connection.request_file.get(), F_DUPFD_CLOEXEC, 0)),
      stop_event_(eventfd(0, EFD_CLOEXEC)),
      handle_write_(std::move(handle_write)),
      request_memory_(request_file_.get(), kRequestCapacity) {
  ROWAN_CHECK(device_.is_valid() && stop_event_.is_valid());
  if (request_memory_.chunks().empty()) request_memory_.AddChunk();
  thread_ = std::thread([this] { ServeRequests(); });
}

BackingFileServer::~BackingFileServer() {
  eventfd_write(stop_event_.get(), 1);
  thread_.join();
}

// A predecessor may have ended between its reply and the erasure of the request. The kernel refuses the second reply.
void BackingFileServer::ServeRequests() {
  auto* const request = reinterpret_cast<fuse_in_header*>(request_memory_.chunks().front());
  while (true) {
    if (request->opcode != 0) AnswerRequest(*request);
    request->opcode = 0;
    if (read(device_.get(), request, kRequestCapacity) > 0) continue;
    std::array<pollfd, 2> inputs{{{device_.get(), POLLIN}, {stop_event_.get(), POLLIN}}};
    poll(inputs.data(), inputs.size(), /*timeout=*/-1);
    if ((inputs[0].revents & POLLERR) != 0 || inputs[1].revents != 0) return;
  }
}

void BackingFileServer::AnswerRequest(const fuse_in_header& request) {
  const void* const arguments = &request + 1;
  const auto send_value = [&](const auto& value) { SendReply(request, 0, &value, sizeof(value)); };
  switch (request.opcode) {
    case FUSE_INIT:
      return send_value(
          fuse_init_out{.major = FUSE_KERNEL_VERSION, .minor = kProtocolMinorVersion, .max_write = kMaxWriteBytes});
    case FUSE_GETATTR:
      return send_value(fuse_attr_out{.attr = {.ino = FUSE_ROOT_ID,
                                               .size = static_cast<uint64_t>(getpagesize()),
                                               .mode = S_IFREG | S_IRUSR | S_IWUSR,
                                               .nlink = 1}});
    case FUSE_OPEN:
      return send_value(fuse_open_out{.open_flags = FOPEN_DIRECT_IO});
    case FUSE_READ: {
      const std::vector<char> zeros(static_cast<const fuse_read_in*>(arguments)->size);
      return SendReply(request, 0, zeros.data(), zeros.size());
    }
    case FUSE_WRITE:
      if (const int error_number = handle_write_(); error_number != 0) return SendReply(request, error_number);
      return send_value(fuse_write_out{.size = static_cast<const fuse_write_in*>(arguments)->size});
    default:
      if (ExpectsReply(request.opcode)) SendReply(request, ENOSYS);
  }
}

void BackingFileServer::SendReply(const fuse_in_header& request, int error_number, const void* data,
                                  size_t size) const {
  fuse_out_header header{static_cast<uint32_t>(sizeof(header) + size), -error_number, request.unique};
  const std::array<iovec, 2> parts{{{&header, sizeof(header)}, {const_cast<void*>(data), size}}};
  std::ignore = writev(device_.get(), parts.data(), parts.size());
}

}  // namespace rowan
