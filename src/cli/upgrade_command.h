// `rowan cluster upgrade`.
#pragma once

#include "cli/command.h"

namespace rowan {

void AddUpgradeCommand(Command& cluster_group);

}  // namespace rowan
