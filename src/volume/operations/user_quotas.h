// The settings of rpc/schema/user_quota.h, which quotas.h enforces.
//
// A volume keeps the usage of each user only from its first user quota on. The files that exist then are counted once,
// in bounded steps, while the volume serves.
#pragma once

#include "volume/map/live_volume.h"

namespace rowan::volume {

Status SetUserQuota(LiveVolume& volume, const SetUserQuotaCommand& command);
UserQuotaPage ListUserQuotas(LiveVolume& volume, uint32_t first_user_id, size_t max_count);
// Adds the next inodes to their owners' accounts, or only reads them if `is_dry_run`. Requires QuotaState::IsCounting.
// Returns the number of records processed, at least 1.
size_t CountNextInodes(LiveVolume& volume, bool is_dry_run = false);

}  // namespace rowan::volume
