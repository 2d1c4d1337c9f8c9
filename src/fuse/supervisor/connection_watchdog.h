// A process that ends a FUSE connection which has lost its server and its supervisor.
//
// The kernel aborts a connection when its last descriptor is closed. But a thread that sends a notification holds one,
// and may wait for a READ or WRITE even after SIGKILL. Without a reader of the device, that thread and every caller
// would wait forever. So the watchdog answers all requests with ENOTCONN until no such thread is left.
//
// It waits for two locks, each of which belongs to an open file description that all supervisors and servers share:
//
//   The device         Ends when none of them can serve any more. Notifications use clones, which do not have it.
//   The request file   Ends with the last mapping of that file, and so with the last thread of any server.
#pragma once

#include <sys/types.h>

#include "runtime/file_descriptor.h"

namespace rowan {

class ConnectionWatchdog {
 public:
  // The calling process must have a single thread.
  void Start(int device, int request_file);
  // Call it after a handover, because the successor has its own.
  void Stop(int device);

 private:
  FileDescriptor stop_event_;
  off_t lock_offset_ = 0;
};

}  // namespace rowan
