// Messages with file descriptors, between a mount's supervisor and its server or its successor. Calls block.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/status.h"
#include "runtime/file_descriptor.h"

namespace rowan {

struct MountDescription {
  uint32_t format_version = 0;  // The sender's kRetainedFormatVersion.
  std::string source;           // As in SupervisorOptions.
  std::string mount_point;
  uint64_t device_number = 0;
};

// Different builds exchange it, so fields and types are only appended.
struct ControlMessage {
  enum class Type : uint8_t {
    // From a server.
    kMounted,  // Has the device.
    kReady,
    kUnmounted,
    kFinished,  // Has a status.
    // From a supervisor to its server.
    kHandOver,
    // From a supervisor to a successor.
    kOffer,  // Has the device and the files of the requests and the records.
    kDone,   // Answers the next two.
    // From a successor.
    kSuspend,  // Stop the server. Restart it if the channel is closed without kCommit.
    kVacate,   // Continue without the state directory.
    kCommit,
  };

  Status GetStatus() const { return {error_code, error_message}; }

  Type type{};
  MountDescription mount;
  ErrorCode error_code{};
  std::string error_message;
};

class ControlChannel {
 public:
  ControlChannel() = default;
  explicit ControlChannel(FileDescriptor socket) : socket_(std::move(socket)) {}

  static Result<std::pair<ControlChannel, ControlChannel>> CreatePair();
  // The result is not open if no ControlListener is in `directory`.
  static ControlChannel Connect(const std::string& directory);

  // A failure shows as the end of the channel.
  void Send(const ControlMessage& message, const std::vector<int>& descriptors = {}) const;
  // Empty at the end of the channel.
  std::optional<ControlMessage> Receive(std::vector<FileDescriptor>* descriptors = nullptr) const;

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
