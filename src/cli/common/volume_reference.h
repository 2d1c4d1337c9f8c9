#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "base/status.h"

namespace rowan {

// The source of `mount --all` in /etc/fstab and /proc/mounts.
inline constexpr std::string_view kAllVolumesSource = "*";

// The argument VOLUME[@SNAPSHOT].
struct VolumeReference {
  std::string volume_name;
  std::string snapshot_name;  // Empty for the live volume.

  std::string ToString() const { return snapshot_name.empty() ? volume_name : volume_name + "@" + snapshot_name; }
};

// The argument VOLUME[@SNAPSHOT][:PATH].
struct VolumeLocation {
  VolumeReference reference;
  std::optional<std::string> path;
};

Status ParseValue(std::string_view text, VolumeReference& reference);
Result<VolumeLocation> ParseVolumeLocation(std::string_view text);

}  // namespace rowan
