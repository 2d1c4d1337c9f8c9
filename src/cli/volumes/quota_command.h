// The command `rowan volume quota`, which sets and shows the quotas of a volume's users.
#pragma once

#include "cli/common/command.h"

namespace rowan {

void AddQuotaCommand(Command& volume_group);

}  // namespace rowan
