#pragma once

#include "cli/common/command.h"

namespace rowan {

void AddRecallCommand(Command& volume_group);

}  // namespace rowan
