// The rules of directory quotas, whose bytes quotas.h enforces. A *quota tree* is what has the same innermost quota.
#pragma once

#include "volume/operations/operations.h"

namespace rowan::volume {

// kCrossDevice for a link or rename from one quota tree to another. So no such operation needs room.
// kVolumeHeld for a change below a quota whose usage is not known yet.
Status CheckQuotaTrees(LiveVolume& volume, const Operation& operation);

}  // namespace rowan::volume
