// Messages with file descriptors, between the processes of one user, over Unix sockets. Calls block.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/status.h"
#include "runtime/file_descriptor.h"

namespace rowan {

class ControlChannel {
 public:
  ControlChannel() = default;
  explicit ControlChannel(FileDescriptor socket) : socket_(std::move(socket)) {}

  static Result<std::pair<ControlChannel, ControlChannel>> CreatePair();
  // The result is not open if no ControlListener is in `directory`.
  static ControlChannel Connect(const std::string& directory);

  // A failure shows as the end of the channel.
  void Send(std::string bytes, const std::vector<int>& descriptors) const;
  // Empty at the end of the channel. `descriptors` may be null.
  std::optional<std::string> Receive(std::vector<FileDescriptor>* descriptors) const;

  int descriptor() const { return socket_.get(); }
  bool is_open() const { return socket_.is_valid(); }

 private:
  FileDescriptor socket_;
};

// The socket `directory`/supervisor.
class ControlListener {
 public:
  // Replaces any previous one.
  static Result<ControlListener> Create(const std::string& directory);

  // The result is not open unless the peer runs as the same user.
  ControlChannel Accept() const;
  // Closes the socket and removes its file, unless another listener has replaced that.
  void Remove();

  int descriptor() const { return socket_.get(); }

 private:
  FileDescriptor directory_;
  ino_t file_inode_ = 0;
  FileDescriptor socket_;
};

}  // namespace rowan
