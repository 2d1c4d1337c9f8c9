// Serves a block volume, or a snapshot of one, to NBD clients on a Unix socket.
#pragma once

#include <functional>
#include <string>

#include "client/volume_client.h"
#include "runtime/posix_runtime.h"

namespace rowan {

struct NbdServerOptions {
  // Created with mode 0600. A socket that no process listens on is replaced.
  std::string socket_path;
  // The export also answers to the empty, default name.
  std::string export_name;
  // A snapshot is read-only regardless.
  bool is_read_only = false;
};

// Calls `on_ready` once the socket accepts connections. Completes at SIGINT or SIGTERM, and removes the socket. The
// caller closes `client` afterwards.
Task<Status> ServeNbd(PosixRuntime& runtime, VolumeClient& client, NbdServerOptions options,
                      std::function<void()> on_ready);

}  // namespace rowan
