// The snapshots of partial releases (volume/branch/composite_snapshots.h). Feature version 5.
#pragma once

#include <string>
#include <vector>

#include "base/ids.h"
#include "rpc/method.h"

namespace rowan {

inline constexpr size_t kMaxPartialPaths = 4096;

// From the catalog. Replaces the release snapshot `name` by a composite snapshot: `base`, with `paths` as they are in
// that release snapshot. The response is its version, or Version() while the shard is still building it. kBusy if a
// file or import at those paths is unfinished. It is safe to retry, and deleting `name` undoes it at any time.
struct ComposeSnapshotRequest {
  static constexpr Method kMethod{324, "ComposeSnapshot", Role::kServer};
  using Response = Version;

  GroupId group;
  VolumeId volume;
  std::string name;
  Version base;
  std::vector<std::string> paths;  // From the volume's root.
};

}  // namespace rowan
