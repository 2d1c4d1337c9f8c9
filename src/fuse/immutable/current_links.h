// Ready replies to a LOOKUP of `current`, one for each release, which any thread can send.
#pragma once

#include <fuse_lowlevel.h>
#include <linux/fuse.h>

#include <map>
#include <optional>

#include "base/ids.h"
#include "runtime/spin_mutex.h"

namespace rowan {

class CurrentLinks {
 public:
  void AddLink(ReleaseNumber release, const fuse_entry_param& entry);
  // Counts a lookup, whose reply the caller must send.
  std::optional<fuse_entry_out> LookUpLink(ReleaseNumber release);
  // Returns the number of its lookups.
  uint64_t RemoveLink(ReleaseNumber release);

 private:
  struct Link {
    fuse_entry_out reply{};
    uint64_t lookup_count = 0;
  };

  SpinMutex mutex_;
  std::map<ReleaseNumber, Link> links_;
};

}  // namespace rowan
