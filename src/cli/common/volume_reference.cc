#include "cli/common/volume_reference.h"

#include "catalog/state/names.h"

namespace rowan {

Status ParseValue(std::string_view text, VolumeReference& reference) {
  const size_t at_index = text.find('@');
  reference = {.volume_name = std::string(text.substr(0, at_index))};
  ROWAN_RETURN_IF_ERROR(ValidateName("volume", reference.volume_name));
  if (at_index == std::string_view::npos) return {};
  reference.snapshot_name = text.substr(at_index + 1);
  return ValidateName("snapshot", reference.snapshot_name);
}

Result<VolumeLocation> ParseVolumeLocation(std::string_view text) {
  const size_t colon_index = text.find(':');
  VolumeLocation location;
  ROWAN_RETURN_IF_ERROR(ParseValue(text.substr(0, colon_index), location.reference));
  if (colon_index != std::string_view::npos) {
    location.path = text.substr(colon_index + 1);
  }
  return location;
}

}  // namespace rowan
