#include "monitor/space_json.h"

#include <nlohmann/json.hpp>

namespace rowan {

nlohmann::ordered_json ConvertSpaceToJson(const std::optional<VolumeSpace>& space) {
  using Json = nlohmann::ordered_json;
  const auto get_field = [&](uint64_t VolumeSpace::* field) { return space ? Json((*space).*field) : Json(); };
  return {{"used_bytes", get_field(&VolumeSpace::used_bytes)},
          {"quota_bytes", get_field(&VolumeSpace::quota_bytes)},
          {"snapshot_bytes", get_field(&VolumeSpace::snapshot_bytes)},
          {"size_bytes", space && space->block_size_bytes > 0 ? Json(space->block_size_bytes) : Json()},
          {"inode_count", get_field(&VolumeSpace::inode_count)},
          {"snapshot_count", get_field(&VolumeSpace::snapshot_count)},
          {"deleted_snapshot_count", get_field(&VolumeSpace::deleted_snapshot_count)}};
}

}  // namespace rowan
