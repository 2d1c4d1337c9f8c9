// Serves a block volume, or a snapshot of one, to NBD clients on a Unix socket.
#pragma once

#include <functional>
#include <string>

#include "client/volume_client.h"
#include "runtime/posix_runtime.h"

namespace rowan {

struct NbdServerOptions {
  // The export also answers to the empty, default name.
  std::string export_name;
  // A snapshot is read-only regardless.
  bool is_read_only = false;
};

// A listening socket, which is removed with this object. Create it before the session, which may fence other writers.
class NbdListener {
 public:
  // The socket has mode 0600. One that no process listens on is replaced.
  static Result<std::unique_ptr<NbdListener>> Create(const std::string& path);
  NbdListener(std::string path, FileDescriptor socket) : path_(std::move(path)), socket_(std::move(socket)) {}
  NbdListener(const NbdListener&) = delete;
  ~NbdListener();

  int descriptor() const { return socket_.get(); }

 private:
  std::string path_;
  FileDescriptor socket_;
};

// Calls `on_ready` once it accepts connections. Completes at SIGINT or SIGTERM, and destroys `listener`. The caller
// closes `client` afterwards.
Task<Status> ServeNbd(PosixRuntime& runtime, VolumeClient& client, std::unique_ptr<NbdListener> listener,
                      NbdServerOptions options, std::function<void()> on_ready);

}  // namespace rowan
