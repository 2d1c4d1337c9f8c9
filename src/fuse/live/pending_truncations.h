// The truncations of CREATE requests with O_TRUNC whose file another host has created since the kernel's lookup.
//
// The kernel takes such a file for new, and so never truncates it. It can also still refuse the open after the reply,
// so the CREATE must not truncate it either (I19). But within the same call the thread is certain to send either the
// RELEASE of the handle, if the open is refused, or a GETATTR of the file. The truncation belongs to that GETATTR.
#pragma once

#include <sys/types.h>

#include <map>
#include <optional>

#include "base/ids.h"
#include "client/state/retained_memory.h"

namespace rowan {

class PendingTruncations {
 public:
  explicit PendingTruncations(RetainedMemory& memory);

  void Add(pid_t thread_id, InodeId inode, uint64_t handle);
  // The handle for which `inode` must be truncated before the thread's GETATTR is answered.
  std::optional<uint64_t> FindHandle(pid_t thread_id, InodeId inode) const;
  void Remove(uint64_t handle);

 private:
  enum class Trigger : uint8_t { kGetAttributes, kGetCapabilities };

  struct Truncation {
    pid_t thread_id = 0;
    InodeId inode;
    uint64_t handle = 0;
    // Unused. Only mounts that are no longer taken over had another value.
    Trigger trigger = Trigger::kGetAttributes;

    static constexpr size_t kBaseFieldCount = 3;
  };

  RetainedMemory& memory_;
  std::map<uint64_t, std::pair<Truncation, RetainedRecord>> truncations_;  // By handle.
};

}  // namespace rowan
