#pragma once

#include <string>
#include <vector>

#include "rpc/method.h"
#include "rpc/schema/file_types.h"

namespace rowan {

struct ReleasedVolume {
  using Format = FrozenValueFormat;
  std::string name;
  View view;
};

// Immutable once it has its snapshots (I10, I12).
struct Release {
  using Format = FrozenValueFormat;
  std::string channel;
  ReleaseNumber number;
  std::vector<ReleasedVolume> volumes;  // Sorted by name.
  WallTime creation_time{};
};

}  // namespace rowan
