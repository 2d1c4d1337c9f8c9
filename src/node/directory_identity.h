// The record that binds a data directory to one node of one cluster, and to a format version.
#pragma once

#include <array>

#include "base/ids.h"
#include "runtime/disk.h"

namespace rowan {

// Two copies, so that one damaged sector does not cost a whole replica.
inline constexpr std::array kDirectoryIdentityPaths = {"identity", "identity.copy"};
inline constexpr uint32_t kDataDirectoryFormatVersion = 1;

struct DirectoryIdentity {
  uint32_t format_version = kDataDirectoryFormatVersion;
  ClusterId cluster_id;
  NodeId node_id;
};

// Writes the record to an unused directory, and repairs one copy from the other. Fails if it names another format
// version, cluster or node, and with kCorrupt if a used directory has no intact copy.
Task<Status> ClaimDataDirectory(Disk& disk, ClusterId cluster_id, NodeId node_id);

}  // namespace rowan
