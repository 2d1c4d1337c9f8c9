#pragma once

#include "base/ids.h"

namespace rowan::volume {

// All that the accounts of directories need to know of an inode (volume/operations/directory_accounts.h).
struct InodeCharge {
  InodeId parent;
  uint64_t byte_count = 0;  // The charged bytes of a file, or the quota of a directory.
  bool exists = false;
  bool is_directory = false;
  bool is_linked = false;

  bool operator==(const InodeCharge&) const = default;
};

}  // namespace rowan::volume
