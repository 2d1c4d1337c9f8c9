// Turns the former source of a promoted mirror into a mirror of it, from the last snapshot that both have.
//
// No data is copied: the target reverts to that snapshot, and the next UpdateMirror sends what has changed since. Every
// step can be repeated, so an interrupted resync continues when it is run again.
#pragma once

#include "admin/mirror/mirror_link.h"

namespace rowan {

struct ResyncOptions {
  ClusterId source_cluster;
  // Goes on even if both volumes may have given one inode number to different files.
  bool is_forced = false;
};

struct ResyncResult {
  WallTime common_time{};
  // The target's snapshot with the changes that the source never got; empty if there were none.
  std::string backup_name;
  // The target's path grants whose inode numbers the source may have given to other directories.
  std::vector<Grant> revoked_grants;
};

// Returns no result if the target is already a mirror of `source`. Fails with kNotPermitted, and changes nothing,
// unless `source` was promoted from the target's volume of the same name.
Task<Result<std::optional<ResyncResult>>> ResyncVolume(MirrorLink& link, VolumeInfo source, ResyncOptions options);

}  // namespace rowan
