// `rowan volume audit`.
#pragma once

#include "cli/command.h"

namespace rowan {

void AddAuditCommand(Command& volume_group);

}  // namespace rowan
