#include "runtime/control_channel.h"

#include <fcntl.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/un.h>

#include <array>
#include <cerrno>
#include <cstring>

namespace rowan {
namespace {

constexpr char kSocketName[] = "supervisor";
constexpr int kSocketType = SOCK_SEQPACKET | SOCK_CLOEXEC;
constexpr size_t kMaxMessageBytes = 16384;
constexpr size_t kMaxDescriptorCount = 8;

struct alignas(cmsghdr) ControlBuffer {
  std::array<char, CMSG_SPACE(kMaxDescriptorCount * sizeof(int))> bytes{};
};

FileDescriptor OpenDirectory(const std::string& path) {
  return FileDescriptor(open(path.c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC));
}

// The directory's own path may exceed the 107 bytes of an address.
sockaddr_un MakeAddress(const FileDescriptor& directory) {
  sockaddr_un address{.sun_family = AF_UNIX};
  fmt::format_to_n(address.sun_path, sizeof(address.sun_path) - 1, "/proc/self/fd/{}/{}", directory.get(), kSocketName);
  return address;
}

ino_t FindSocketInode(const FileDescriptor& directory) {
  struct stat attributes{};
  return fstatat(directory.get(), kSocketName, &attributes, 0) == 0 ? attributes.st_ino : 0;
}

bool IsPeerSameUser(const FileDescriptor& socket) {
  ucred peer{};
  socklen_t size = sizeof(peer);
  return getsockopt(socket.get(), SOL_SOCKET, SO_PEERCRED, &peer, &size) == 0 && peer.uid == geteuid();
}

}  // namespace

Result<std::pair<ControlChannel, ControlChannel>> ControlChannel::CreatePair() {
  std::array<int, 2> ends{};
  if (socketpair(AF_UNIX, kSocketType, 0, ends.data()) != 0) {
    return MakeSystemError(errno, "cannot create a socket pair");
  }
  return std::pair(ControlChannel(FileDescriptor(ends[0])), ControlChannel(FileDescriptor(ends[1])));
}

ControlChannel ControlChannel::Connect(const std::string& directory) {
  const FileDescriptor directory_file = OpenDirectory(directory);
  const sockaddr_un address = MakeAddress(directory_file);
  FileDescriptor connection(socket(AF_UNIX, kSocketType, 0));
  const bool is_connected =
      connect(connection.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) == 0;
  return is_connected && IsPeerSameUser(connection) ? ControlChannel(std::move(connection)) : ControlChannel();
}

void ControlChannel::Send(std::string bytes, const std::vector<int>& descriptors) const {
  iovec part{bytes.data(), bytes.size()};
  ControlBuffer control;
  msghdr header{.msg_iov = &part, .msg_iovlen = 1};
  if (!descriptors.empty()) {
    const size_t byte_count = descriptors.size() * sizeof(int);
    header.msg_control = &control;
    header.msg_controllen = CMSG_SPACE(byte_count);
    cmsghdr* rights = CMSG_FIRSTHDR(&header);
    *rights = {.cmsg_len = CMSG_LEN(byte_count), .cmsg_level = SOL_SOCKET, .cmsg_type = SCM_RIGHTS};
    std::memcpy(CMSG_DATA(rights), descriptors.data(), byte_count);
  }
  TEMP_FAILURE_RETRY(sendmsg(socket_.get(), &header, MSG_NOSIGNAL));
}

std::optional<std::string> ControlChannel::Receive(std::vector<FileDescriptor>* descriptors) const {
  std::string bytes(kMaxMessageBytes, '\0');
  iovec part{bytes.data(), bytes.size()};
  ControlBuffer control;
  msghdr header{.msg_iov = &part,
                .msg_iovlen = 1,
                .msg_control = &control,
                .msg_controllen = descriptors != nullptr ? sizeof(control) : 0};
  ssize_t size = 0;
  // ECONNRESET means that the peer has left a message unread. Its own last messages follow.
  do {
    size = recvmsg(socket_.get(), &header, MSG_CMSG_CLOEXEC);
  } while (size < 0 && (errno == EINTR || errno == ECONNRESET));
  if (size <= 0) return std::nullopt;
  if (const cmsghdr* rights = CMSG_FIRSTHDR(&header); rights != nullptr && descriptors != nullptr) {
    std::vector<int> numbers((rights->cmsg_len - CMSG_LEN(0)) / sizeof(int));
    std::memcpy(numbers.data(), CMSG_DATA(rights), numbers.size() * sizeof(int));
    for (const int number : numbers) descriptors->emplace_back(number);
  }
  return bytes.substr(0, size);
}

Result<ControlListener> ControlListener::Create(const std::string& directory) {
  ControlListener listener;
  listener.directory_ = OpenDirectory(directory);
  listener.socket_ = FileDescriptor(socket(AF_UNIX, kSocketType | SOCK_NONBLOCK, 0));
  unlinkat(listener.directory_.get(), kSocketName, 0);
  const sockaddr_un address = MakeAddress(listener.directory_);
  if (bind(listener.descriptor(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) != 0 ||
      listen(listener.descriptor(), SOMAXCONN) != 0) {
    return MakeSystemError(errno, fmt::format("cannot create the socket {:?} in {:?}", kSocketName, directory));
  }
  listener.file_inode_ = FindSocketInode(listener.directory_);
  return listener;
}

ControlChannel ControlListener::Accept() const {
  FileDescriptor connection(accept4(socket_.get(), nullptr, nullptr, SOCK_CLOEXEC));
  return IsPeerSameUser(connection) ? ControlChannel(std::move(connection)) : ControlChannel();
}

void ControlListener::Remove() {
  if (socket_.is_valid() && FindSocketInode(directory_) == file_inode_) unlinkat(directory_.get(), kSocketName, 0);
  *this = {};
}

}  // namespace rowan
