// What a mirror keeps of its source's catalog: the grants, releases and user quotas that concern its volume. They are
// not applied automatically, because a name in a grant may mean another client in the second cluster.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "rpc/method.h"
#include "rpc/schema/topology.h"

namespace rowan {

// The current release of a channel.
struct MirroredRelease {
  using Format = FrozenValueFormat;
  std::string channel;
  std::map<std::string, Version> snapshots;  // The source's versions, by volume name.
  uint32_t retention_count = 0;

  static constexpr size_t kBaseFieldCount = 3;
  // The source's, by name, because a volume that is created again has the same name. Feature version 6.
  std::map<std::string, VolumeId> volume_ids;

  bool operator==(const MirroredRelease&) const = default;
};

struct MirroredQuota {
  using Format = FrozenValueFormat;
  std::optional<uint32_t> user_id;  // Absent for the default.
  uint64_t quota_bytes = 0;
};

using MirroredSetting = std::variant<Grant, MirroredRelease, MirroredQuota>;

struct MirroredSettings {
  using Format = FrozenValueFormat;
  ClusterId source_cluster;
  // The position in the source catalog's log at which they were read. Unset if either cluster had feature version 4.
  LogIndex catalog_index;
  WallTime read_time{};  // By the clock of the mirror process.
  // Applied in this order, no prefix gives more rights than the whole.
  std::vector<MirroredSetting> entries;
  WallTime catalog_time{};  // By the clock of the source catalog's leader; set with `catalog_index`.
};

// A fresh read of the catalog's part: the grants, the releases and the position. Feature version 5.
struct GetMirroredSettingsRequest {
  static constexpr Method kMethod{802, "GetMirroredSettings", Role::kServer};
  using Response = MirroredSettings;

  VolumeId volume;
};

}  // namespace rowan
