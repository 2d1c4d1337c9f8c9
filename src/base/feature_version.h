// The feature version of a cluster says which log entries and stored forms its servers may write (docs/upgrading.md).
// It is part of the topology. It increases once every server supports the new value and the operator has confirmed,
// and never decreases, so an outdated copy of it is safe to act on.
#pragma once

#include "base/ids.h"

namespace rowan {

using FeatureVersion = Id<struct FeatureVersionTag>;

inline constexpr FeatureVersion kFeatureVersion1{1};  // Rowan 0.1.
inline constexpr FeatureVersion kFeatureVersion2{2};  // Rowan 0.2.
inline constexpr FeatureVersion kFeatureVersion3{3};  // Rowan 0.3.
// The highest that this build supports. New clusters start with it.
inline constexpr FeatureVersion kLatestFeatureVersion = kFeatureVersion3;

}  // namespace rowan
