// The processes that can still change one open file without a descriptor: through a mapping, or through a file that is
// registered with an io_uring (I17).
//
// Such a process sends no FLUSH when it dies, and does not wait for the RELEASE. So it may have been reaped by then,
// and only a monitor that was opened in its lifetime can tell how it ended.
#pragma once

#include <map>

#include "fuse/caller/caller_inspector.h"

namespace rowan {

class UnclosedWriters {
 public:
  explicit UnclosedWriters(CallerInspector& inspector) : inspector_(inspector) {}

  // The process counts until its next RecordClose.
  void AddWriter(pid_t thread_id);
  void RecordClose(pid_t thread_id);
  // The process counts until `handle` is released, because a mapping outlasts its descriptor.
  void AddMapper(pid_t thread_id, uint64_t handle);
  // Call it at the RELEASE of a writable handle. Returns whether a process that may have held it was killed.
  bool RecordRelease(uint64_t handle);

 private:
  using Monitors = std::map<pid_t, std::shared_ptr<ProcessMonitor>>;

  void AddProcess(Monitors& monitors, pid_t thread_id);

  CallerInspector& inspector_;
  Monitors writers_;
  std::map<uint64_t, Monitors> mappers_;  // By handle.
  pid_t last_writer_thread_id_ = 0;       // Spares consecutive writes of one thread a read of /proc.
};

}  // namespace rowan
