// The record that binds a data directory to one node of one cluster, and to a format version.
#pragma once

#include "base/ids.h"
#include "runtime/disk.h"

namespace rowan {

inline constexpr char kDirectoryIdentityPath[] = "identity";
inline constexpr uint32_t kDataDirectoryFormatVersion = 1;

struct DirectoryIdentity {
  uint32_t format_version = kDataDirectoryFormatVersion;
  ClusterId cluster_id;
  NodeId node_id;
};

// Writes the record if there is none. Fails if it names another format version, cluster or node.
Task<Status> ClaimDataDirectory(Disk& disk, ClusterId cluster_id, NodeId node_id);

}  // namespace rowan
