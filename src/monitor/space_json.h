// A volume's space, as `rowan volume list --json` and the dashboard's state.json show it.
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <optional>

#include "rpc/schema/volume_space.h"

namespace rowan {

// Every value is null if `space` is unknown. "size_bytes" is also null for a file volume.
nlohmann::ordered_json ConvertSpaceToJson(const std::optional<VolumeSpace>& space);

}  // namespace rowan
