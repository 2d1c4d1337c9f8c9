// The feature version of a cluster says which log entries and stored forms its servers may write (docs/upgrading.md).
// It is part of the topology. It increases once every server supports the new value and the operator has confirmed,
// and never decreases, so an outdated copy of it is safe to act on.
#pragma once

#include <string_view>

#include "base/ids.h"
#include "base/status.h"

namespace rowan {

using FeatureVersion = Id<struct FeatureVersionTag>;

inline constexpr FeatureVersion kFeatureVersion1{1};  // Rowan 0.1.
inline constexpr FeatureVersion kFeatureVersion2{2};  // Rowan 0.2.
inline constexpr FeatureVersion kFeatureVersion3{3};  // Rowan 0.3.
inline constexpr FeatureVersion kFeatureVersion4{4};  // Rowan 0.4.
inline constexpr FeatureVersion kFeatureVersion5{5};  // Rowan 0.5.
inline constexpr FeatureVersion kFeatureVersion6{6};  // Rowan 0.6.
// The lowest at which this build serves and writes. It still reads the log entries and records of earlier versions, so
// only state machines ask for those. The catalog's leader raises the version of such a cluster before it serves.
inline constexpr FeatureVersion kMinFeatureVersion = kFeatureVersion4;
// The highest that this build supports. New clusters start with it.
inline constexpr FeatureVersion kLatestFeatureVersion = kFeatureVersion6;

// kNotSupported, with a message that names `feature`, if the cluster's version `actual` is below `required`.
Status CheckFeatureVersion(FeatureVersion actual, FeatureVersion required, std::string_view feature);

}  // namespace rowan
