// What a mount's supervisor exchanges with its server or its successor, over a ControlChannel.
#pragma once

#include "base/codec.h"
#include "runtime/control_channel.h"

namespace rowan {

struct MountDescription {
  uint32_t format_version = 0;  // The sender's kRetainedFormatVersion.
  std::string source;           // As in SupervisorOptions.
  std::string mount_point;
  uint64_t device_number = 0;

  static constexpr size_t kBaseFieldCount = 4;
  std::string client_name;  // As in SupervisorOptions. Rowan 0.3 leaves it empty, and is refused.
};

// Different builds exchange it, so fields and types are only appended.
struct ControlMessage {
  enum class Type : uint8_t {
    // From a server.
    kMounted,  // Has the device, and the files of any BackingConnection.
    kReady,
    kUnmounted,
    kFinished,  // Has a status.
    // From a supervisor to its server.
    kHandOver,
    // From a supervisor to a successor.
    kOffer,  // Has the device, the files of the requests and the records, and those of any BackingConnection.
    kDone,   // Answers the next two.
    // From a successor.
    kSuspend,  // Stop the server. Restart it if the channel is closed without kCommit.
    kVacate,   // Continue without the state directory.
    kCommit,   // Also to its own server.
  };

  Status GetStatus() const { return {error_code, error_message}; }

  Type type{};
  MountDescription mount;
  ErrorCode error_code{};
  std::string error_message;
};

// As in ControlChannel.
inline void SendMessage(const ControlChannel& channel, const ControlMessage& message,
                        const std::vector<int>& descriptors = {}) {
  channel.Send(EncodeToString(message), descriptors);
}
inline std::optional<ControlMessage> ReceiveMessage(const ControlChannel& channel,
                                                    std::vector<FileDescriptor>* descriptors = nullptr) {
  const std::optional<std::string> bytes = channel.Receive(descriptors);
  if (!bytes) return std::nullopt;
  Result<ControlMessage> message = DecodeAnyFormat<ControlMessage>(*bytes);
  return message.ok() ? std::optional(*std::move(message)) : std::nullopt;
}

}  // namespace rowan
