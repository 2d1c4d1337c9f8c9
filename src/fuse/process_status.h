// What /proc says about a thread that has sent a FUSE request.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <optional>
#include <string_view>

namespace rowan {

struct ProcessStatus {
  pid_t process_id = 0;
  pid_t parent_id = 0;
  // Signals that are pending and not blocked. Bit N - 1 is signal N.
  uint64_t deliverable_signals = 0;
};

// Parses the text of /proc/PID/status.
std::optional<ProcessStatus> ParseProcessStatus(std::string_view text);
// Empty if the thread has exited or is not visible. Unlike /proc/PID/stat, this takes no lock that a thread can hold
// while it waits for a FUSE reply.
std::optional<ProcessStatus> ReadProcessStatus(pid_t thread_id);

}  // namespace rowan
