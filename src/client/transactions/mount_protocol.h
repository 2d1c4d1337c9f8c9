// How a command asks its live mount to begin or end a transaction: by an ioctl on an open directory. So it needs no
// configuration or certificate, the kernel names its user, and a successor of the mount repeats the request.
#pragma once

#include <sys/ioctl.h>
#include <sys/xattr.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/codec.h"
#include "base/status.h"

namespace rowan {

enum class TransactionAction : uint8_t { kBegin, kCommit, kAbort };

struct FollowedSymlink {
  uint64_t directory_node = 0;  // The st_ino of its directory.
  std::string name;
  std::string target;

  bool operator==(const FollowedSymlink&) const = default;
};

struct TransactionCall {
  TransactionAction action = TransactionAction::kBegin;
  // For kCommit and kAbort, on a directory that shows the view.
  std::string view_name;
  // For the kBegin of `transaction run`: the path that the view will cover. The transaction is then aborted when the
  // ioctl's directory is closed, unless it has ended or its commit has been refused.
  std::string covered_path;
  // For its kCommit, and whether that path has stopped leading to the view.
  bool is_by_job = false;
  bool has_job_escaped = false;

  static constexpr size_t kBaseFieldCount = 5;
  std::optional<uint32_t> descriptor;  // Of the ioctl. A command of 0.5 omits it.
  // For the kBegin of `transaction run`: the mount's symlinks by which the given path leads to `covered_path`.
  std::vector<FollowedSymlink> followed_symlinks;
};

struct TransactionReply {
  ErrorCode error_code = ErrorCode::kOk;
  std::string error_message;
  // Of kBegin: the view's name, and its root's st_ino.
  std::string view_name;
  uint64_t view_node = 0;
  // Of a kCommit that has failed: the transaction has not been aborted; a file is open for writing on this host.
  bool is_kept = false;
  bool has_local_writers = false;

  static constexpr size_t kBaseFieldCount = 6;
  uint32_t job_tag = 0;  // Of the kBegin of `transaction run`: see GetViewJobTag.
};

// Has the encoded call, and then the encoded reply. An ioctl's argument has less than 16 KiB.
struct TransactionBuffer {
  uint32_t size = 0;
  std::array<char, 16'000> bytes{};
};

inline constexpr unsigned kTransactionIoctl = _IOWR('r', 0xa2, TransactionBuffer);

// The kernel checks a read-only bind mount for the removal of an xattr, but not for an ioctl. So a thread removes this
// one from the directory before each call that changes the volume. The mount notes that, answers ENODATA, and fails
// any other such call with EROFS.
inline constexpr const char* kWriteProbeXattrName = "system.rowan.write_probe";

// Sends the write probe and then the ioctl, whose result it returns.
inline int SendChangingIoctl(int descriptor, unsigned command, TransactionBuffer& buffer) {
  // A mount that restarts between the two has forgotten the probe.
  for (int remaining_count = 3;; --remaining_count) {
    const bool is_probed = fremovexattr(descriptor, kWriteProbeXattrName) != 0 && errno == ENODATA;
    const int result = ioctl(descriptor, command, &buffer);
    if (result == 0 || errno != EROFS || !is_probed || remaining_count == 0) return result;
  }
}

// A `message` that does not fit is cut off, and then cannot be decoded.
TransactionBuffer EncodeBuffer(const auto& message) {
  const std::string bytes = EncodeToString(message);
  TransactionBuffer buffer;
  buffer.size = static_cast<uint32_t>(bytes.copy(buffer.bytes.data(), buffer.bytes.size()));
  return buffer;
}

template <typename Message>
Result<Message> DecodeBuffer(const TransactionBuffer& buffer) {
  return DecodeAnyFormat<Message>(
      std::string_view(buffer.bytes.data(), std::min<size_t>(buffer.size, buffer.bytes.size())), nullptr,
      UnknownFields::kSkip);
}

}  // namespace rowan
