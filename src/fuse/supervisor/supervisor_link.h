// A serving process's side of its supervisor (mount_supervisor.h).
#pragma once

#include "client/state/retained_memory.h"
#include "fuse/supervisor/control_message.h"
#include "fuse/supervisor/mount_point.h"
#include "runtime/posix_runtime.h"

namespace rowan {

// What outlives a serving process.
struct MountResources {
  KernelMount mount;            // Has no device before the first server has mounted.
  FileDescriptor request_file;  // Of RequestSlots.
  FileDescriptor record_file;   // Of RetainedMemory.
};

class SupervisorLink {
 public:
  // `predecessor` is open during a takeover. That supervisor starts no server while this process has the channel.
  SupervisorLink(ControlChannel channel, ControlChannel predecessor, MountResources resources,
                 bool fails_inherited_requests, bool is_restart);

  void ReportMount(KernelMount mount);
  void ReportReady();
  // Makes this process and the supervisor close the device.
  void ReportUnmount();
  void ReportResult(const Status& status);

  // Completes when the process must exit in favor of a successor. If the supervisor dies, it does so only
  // amid a takeover, which the predecessor then undoes.
  Task<> WaitForHandover(PosixRuntime& runtime);

  const KernelMount& mount() const { return resources_.mount; }
  int request_file() const { return resources_.request_file.get(); }
  RetainedMemory& retained_memory() { return memory_; }
  // True in a successor until ReportReady. If it fails meanwhile, it must leave the mount and its session as they are.
  bool is_resuming() const { return is_resuming_; }
  // True while a repeated mount command, and not the supervisor's own restart, resumes the mount.
  bool is_taking_over() const { return is_resuming_ && !is_restart_; }
  // Set after repeated crashes, which one of the unanswered requests may cause.
  bool fails_inherited_requests() const { return fails_inherited_requests_; }

 private:
  ControlChannel channel_;
  ControlChannel predecessor_;
  MountResources resources_;
  RetainedMemory memory_;
  bool is_resuming_;
  const bool fails_inherited_requests_;
  const bool is_restart_;
};

}  // namespace rowan
