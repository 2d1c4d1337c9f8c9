// A supervisor's child process.
#pragma once

#include <sys/types.h>

#include <functional>
#include <optional>

#include "fuse/supervisor/control_message.h"

namespace rowan {

struct ServerProcess {
  // The child unblocks all signals, and exits with the result of `run`, which receives its end of `channel`.
  static Result<ServerProcess> Start(const std::function<Status(ControlChannel)>& run);

  // The channel ends when no thread of the process can use the device or the shared memory any more. That may be long
  // before it can be reaped: a thread that sends a notification waits in the kernel until a successor serves.
  bool is_running() const { return channel.is_open(); }
  // Call it once the channel has ended. Returns the signal that has ended the process, or 0 if none did or if that is
  // not known yet.
  int ReapProcess() const;

  pid_t id = 0;
  ControlChannel channel;
  bool is_ready = false;
  // Set unless the process was killed or has handed over.
  std::optional<Status> result;
};

}  // namespace rowan
