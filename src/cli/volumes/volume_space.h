// Who uses the space: the figures of `rowan volume list` and `show`, and the command `rowan volume usage`.
#pragma once

#include <optional>
#include <set>

#include "admin/admin_client.h"
#include "cli/common/command.h"
#include "rpc/schema/volume_space.h"

namespace rowan {

// Asks all `shards` concurrently. It omits the volumes of a shard that does not answer within a few seconds.
std::map<VolumeId, VolumeSpace> FetchVolumeSpaces(AdminClient& admin, const std::set<GroupId>& shards);

// For an operator who is short of space: the deleted snapshots, and how to purge them. Nothing if none is found.
std::optional<std::string> DescribeDeletedSnapshots(AdminClient& admin);

// A `quota_bytes` of 0 is unlimited.
// By class name, the default class first: the logical size of a volume's objects, including those of its snapshots.
using ClassBytes = std::vector<std::pair<std::string, uint64_t>>;
Result<ClassBytes> MeasureClassBytes(AdminClient& admin, const VolumeInfo& volume);

std::string FormatQuota(uint64_t quota_bytes);

void AddUsageCommand(Command& volume_group);

}  // namespace rowan
