// The record that binds a data directory to one node of one cluster, and to a format version.
#pragma once

#include <array>

#include "base/feature_version.h"
#include "base/formats.h"
#include "runtime/disk.h"

namespace rowan {

// Two copies, so that one damaged sector does not cost a whole replica.
inline constexpr std::array kDirectoryIdentityPaths = {"identity", "identity.copy"};

struct DirectoryIdentity {
  using Format = StoredRecordFormat;
  // The highest feature version that the node has seen. It keeps an older build from using the directory.
  uint32_t format_version = 1;
  ClusterId cluster_id;
  NodeId node_id;
};

// Writes the record to an unused directory, repairs one copy from the other, and raises the format version to
// `feature_version`. Fails if it names an unknown format version or another cluster or node, and with kCorrupt if a
// used directory has no intact copy.
Task<Status> ClaimDataDirectory(Disk& disk, ClusterId cluster_id, NodeId node_id,
                                FeatureVersion feature_version = kFeatureVersion1);

}  // namespace rowan
