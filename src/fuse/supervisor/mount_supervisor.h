// The parent of the process that serves a mount. It keeps the FUSE device and the shared memory open, so that the mount
// outlives that process: it starts another after a crash, and passes everything on to the supervisor of a later
// `rowan mount` of the same path (journal/mount-supervisor.md). At most one server uses them at any time.
#pragma once

#include <sys/types.h>

#include <functional>
#include <string>

#include "base/status.h"

namespace rowan {

class SupervisorLink;

struct SupervisorOptions {
  // Has the socket through which a successor finds this supervisor.
  std::string state_directory;
  // A canonical path.
  std::string mount_point;
  // Names the cluster and the volume, snapshot or channel. Only a mount of the same source is taken over.
  std::string source;
  // The certificate's name, if sessions belong to it; otherwise empty. Only a mount of the same name is taken over.
  std::string client_name;

  // Runs in each serving process.
  std::function<Status(SupervisorLink&)> serve;
  // Runs in a child process before a takeover, because a successor starts without asking any server.
  std::function<Status()> check_access;
  // Called between two serving processes. The later ones must not use `state_directory`, which a new mount needs.
  std::function<Status()> vacate_state_directory;
  // Receives the id of the first serving process.
  std::function<void(pid_t)> on_ready;
};

// Returns when the mount has ended or has been taken over. The calling process must have a single thread.
Status RunMountSupervisor(const SupervisorOptions& options);

}  // namespace rowan
