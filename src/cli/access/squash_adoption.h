// Only a mount can confine root to nobody, and it learns of a new root squash by asking its gateway at intervals.
#pragma once

#include "admin/admin_client.h"

namespace rowan {

// Waits until the running mounts have asked since `grant` was set. admin.topology() must precede that change.
void WaitForSquashAdoption(AdminClient& admin, const Grant& grant);

}  // namespace rowan
