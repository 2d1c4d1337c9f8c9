#pragma once

#include <string>
#include <string_view>

#include "base/status.h"

namespace rowan {

// The argument VOLUME[@SNAPSHOT].
struct VolumeReference {
  std::string volume_name;
  std::string snapshot_name;  // Empty for the live volume.

  std::string ToString() const { return snapshot_name.empty() ? volume_name : volume_name + "@" + snapshot_name; }
};

Status ParseValue(std::string_view text, VolumeReference& reference);

}  // namespace rowan
