// Records a write-back error in a block mount's superblock, which `syncfs` then reports to each open file description.
// An error of the mount's loop device alone reaches only one of several concurrent callers, from Linux 6.6 on.
//
// Only a failed write-back of a mapped page records such an error. So a thread of this process dirties the page of a
// file that exists only here, and whose WRITE always fails. None of that thread's requests needs the cluster.
#pragma once

#include <atomic>
#include <memory>
#include <string>

#include "fuse/device/request_slots.h"
#include "runtime/posix_runtime.h"

namespace rowan {

class SyncErrorFile {
 public:
  // Fails if the error may not have been recorded. The mount must be attached at `mount_point`.
  Task<Status> RecordError(PosixRuntime& runtime, std::string mount_point, dev_t device_number);

  // Thread-safe. It includes the requests for the file that a predecessor has left.
  bool OwnsRequest(const fuse_in_header& header) const;
  // Writes the reply to the FUSE `device`, for a request that OwnsRequest.
  static void AnswerRequest(int device, const RequestSlot& request);

 private:
  // Not 0 while the thread runs. A worker has a copy until its call returns, which may be long after the timeout.
  const std::shared_ptr<std::atomic<pid_t>> thread_id_ = std::make_shared<std::atomic<pid_t>>(0);
};

}  // namespace rowan
