// What `rowan volume show` says about a volume's schedule, revert and mirror.
#pragma once

#include "cli/common/output.h"
#include "rpc/schema/backup.h"
#include "rpc/schema/query.h"

namespace rowan {

// Such as: every 3600 s, keeping 24.
std::string DescribeSchedule(const BackupStatus& status);
void AddBackupStatus(const BackupStatus& status, WallTime now, Json& json, Table& table);
// A line to append to a table, with its leading newline, if `snapshots` (oldest first) has one that a mirror needs.
std::string DescribeMirrorSnapshots(const std::string& volume_name, const std::vector<SnapshotInfo>& snapshots);

}  // namespace rowan
