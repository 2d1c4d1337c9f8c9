// Reports the exit status of each process that fails, where pidfds have none: before Linux 6.15 (I17). It reads the
// kernel's process connector, which needs the host's PID and network namespaces, and CAP_NET_ADMIN before Linux 6.6.
#pragma once

#include <sys/types.h>

#include <functional>

#include "runtime/file_descriptor.h"
#include "runtime/posix_runtime.h"

namespace rowan {

class ExitListener {
 public:
  using Callback = std::function<void(pid_t process_id, int wait_status)>;

  explicit ExitListener(Callback on_failure) : on_failure_(std::move(on_failure)) {}

  Status Start(PosixRuntime& runtime);
  // Reports the events that have arrived. The event loop calls it too, so that the socket does not overflow.
  void ReadEvents();

 private:
  Task<> WatchSocket(PosixRuntime& runtime);

  const Callback on_failure_;
  FileDescriptor socket_;
  TaskGroup tasks_;
};

}  // namespace rowan
