// `rowan cluster upgrade`.
#pragma once

#include "cli/common/command.h"

namespace rowan {

void AddUpgradeCommand(Command& cluster_group);

}  // namespace rowan
