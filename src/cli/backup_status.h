// What `rowan volume show` says about a volume's schedule, revert and mirror.
#pragma once

#include "cli/output.h"
#include "rpc/schema/backup.h"

namespace rowan {

// Such as: every 3600 s, keeping 24.
std::string DescribeSchedule(const BackupStatus& status);
void AddBackupStatus(const BackupStatus& status, WallTime now, Json& json, Table& table);

}  // namespace rowan
