// The names of the snapshots that releases and mirrors keep. They contain a '/', which no user's snapshot name can.
#pragma once

#include <string_view>

namespace rowan {

// The unlisted entry of every live directory that shows its snapshots.
inline constexpr std::string_view kSnapshotListName = ".snapshots";

inline constexpr std::string_view kReleaseSnapshotPrefix = "release/";
inline constexpr std::string_view kMirrorSnapshotPrefix = "mirror/";
// What a mirror showed when it was promoted. Its former source can be resynchronized from there.
inline constexpr std::string_view kPromotionSnapshotName = "mirror/promotion";

inline bool IsHiddenSnapshotName(std::string_view name) { return name.find('/') != std::string_view::npos; }

}  // namespace rowan
