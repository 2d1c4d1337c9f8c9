// The commands that remove what this cluster still has for a promoted volume, but its source no longer had. Without
// them, a failback would bring back the grants that were revoked while the other cluster was active.
#pragma once

#include <string>
#include <vector>

#include "admin/admin_client.h"
#include "cli/backup/newer_mirrors.h"

namespace rowan {

// `recovery_commands` are the source's, and follow the result. A revocation that cannot run, or that would also affect
// other volumes or channels of this cluster, is a shell comment.
Result<std::vector<std::string>> ListRemovalCommands(AdminClient& admin, const VolumeInfo& volume,
                                                     const std::vector<std::string>& recovery_commands,
                                                     const NewerMirrors& newer_mirrors);

// Sets the empty element of `objections` for each of `recovery_commands` that would take rights from a grant which also
// applies to other volumes or channels of this cluster.
Status AddObjectionsToReducedGrants(AdminClient& admin, const VolumeInfo& volume,
                                    const std::vector<std::string>& recovery_commands,
                                    const NewerMirrors& newer_mirrors, std::vector<std::string>& objections);

// The `--drop` options that `rowan release publish` needs here to publish only `sources`, which are VOLUME@SNAPSHOT.
Result<std::string> FormatDropOptions(AdminClient& admin, const std::string& channel_name,
                                      const std::vector<std::string>& sources);

}  // namespace rowan
