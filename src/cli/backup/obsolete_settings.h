// The commands that remove what this cluster still has for a promoted volume, but its source no longer had. Without
// them, a failback would bring back the grants that were revoked while the other cluster was active.
#pragma once

#include <string>
#include <vector>

#include "admin/admin_client.h"
#include "cli/backup/newer_mirrors.h"
#include "rpc/schema/release_admin.h"

namespace rowan {

// `settings` are the source's, and their commands follow the result. A revocation that cannot run, or that would also
// affect other volumes or channels of this cluster, is a shell comment.
Result<std::vector<std::string>> ListRemovalCommands(AdminClient& admin, const VolumeInfo& volume,
                                                     const MirroredSettings& settings,
                                                     const NewerMirrors& newer_mirrors);

// Whether `replacement`, one of `settings`, would take rights from a grant which also applies to other volumes or
// channels of this cluster.
Result<bool> ReducesSharedGrant(AdminClient& admin, const VolumeInfo& volume, const MirroredSettings& settings,
                                const NewerMirrors& newer_mirrors, const Grant& replacement);

// The `--drop` options that `rowan release publish` needs among `channels` to publish only the volumes of `release`.
std::string FormatDropOptions(const std::vector<ChannelOverview>& channels, const MirroredRelease& release);

}  // namespace rowan
