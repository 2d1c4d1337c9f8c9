// What `mount --all` asks of a gateway.
#pragma once

#include <vector>

#include "rpc/method.h"
#include "rpc/schema/topology.h"

namespace rowan {

// How long after the start of its lookup the kernel may use the name of a volume.
inline constexpr Duration kVolumeNameTimeout = 1s;

// A fresh read of the catalog: the file volumes that the caller may read.
struct ListGrantedVolumesRequest {
  static constexpr Method kMethod{560, "ListGrantedVolumes", Role::kClient};
  using Response = std::vector<VolumeInfo>;
};

// From the gateway's cache, which a deletion clears. kStale if the volume was deleted, or if the gateway has missed a
// change of its name.
struct DescribeVolumeRequest {
  static constexpr Method kMethod{561, "DescribeVolume", Role::kClient};
  using Response = VolumeInfo;

  VolumeId volume;
};

}  // namespace rowan
