// Brings the mirror of one volume up to date: one round for each snapshot that the source has gained, oldest first, and
// one for its live content.
//
// The process keeps no state. The mirror records its source version and its unfinished round, and hidden snapshots keep
// both versions on the source.
#pragma once

#include "admin/mirror/mirror_link.h"

namespace rowan {

struct MirrorResult {
  Version source_version;
  // The source's snapshots whose names the mirror uses for its own, or whose versions it has passed and does not have.
  std::vector<std::string> skipped_snapshots;
  size_t lost_file_count = 0;  // They are unreadable in the mirror, as in the source.
  // If the source is demoted: the skipped snapshots of its current releases, which a switch would lose.
  std::vector<std::string> missing_releases;
};

// The names of the hidden snapshots for the mirrors in `target_cluster` start with this; for all, if it is ClusterId().
std::string MakeMirrorSnapshotPrefix(ClusterId target_cluster);

// Keeps `version` of `source` for the mirror in the target of `link`; the live volume if `version` is Version().
Task<Result<SnapshotInfo>> CreateMirrorSnapshot(MirrorLink& link, const VolumeInfo& source, Version version);

// Creates the volume `target_name` if it does not exist. Fails with kNotPermitted, which is final, if that volume is
// not a mirror of `source_volume`, has been promoted, or has lost its hidden snapshots.
Task<Result<MirrorResult>> UpdateMirror(MirrorLink& link, VolumeId source_volume, std::string target_name,
                                        MirrorProgress& progress);

}  // namespace rowan
