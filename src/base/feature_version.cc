#include "base/feature_version.h"

namespace rowan {

Status CheckFeatureVersion(FeatureVersion actual, FeatureVersion required, std::string_view feature) {
  if (actual >= required) return {};
  return MakeError(ErrorCode::kNotSupported,
                   "{} needs feature version {}, but the cluster has {}; run `rowan cluster upgrade`", feature,
                   required, actual);
}

}  // namespace rowan
