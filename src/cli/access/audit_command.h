// `rowan volume audit`.
#pragma once

#include "cli/common/command.h"

namespace rowan {

void AddAuditCommand(Command& volume_group);

}  // namespace rowan
