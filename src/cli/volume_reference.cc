#include "cli/volume_reference.h"

#include "catalog/names.h"

namespace rowan {

Status ParseValue(std::string_view text, VolumeReference& reference) {
  const size_t at_index = text.find('@');
  reference = {.volume_name = std::string(text.substr(0, at_index))};
  ROWAN_RETURN_IF_ERROR(ValidateName("volume", reference.volume_name));
  if (at_index == std::string_view::npos) return {};
  reference.snapshot_name = text.substr(at_index + 1);
  return ValidateName("snapshot", reference.snapshot_name);
}

}  // namespace rowan
