// The commands that give this cluster the grants, releases and user quotas of a promoted mirror's source.
#pragma once

#include <string>
#include <vector>

#include "admin/admin_client.h"
#include "rpc/schema/backup.h"

namespace rowan {

// `status` is that of the promoted `volume`. A command that must not or cannot run here is a shell comment, with the
// reason.
Result<std::vector<std::string>> PlanRecovery(AdminClient& admin, const VolumeInfo& volume, const BackupStatus& status,
                                              bool is_repeated_promotion);

}  // namespace rowan
