// The wall clock of a virtual machine's host. Unlike the guest's own clocks, it runs while the guest is paused, saved
// or migrated. It may be stepped, and differs between hosts, so it can only add to a check against a monotonic clock.
#pragma once

#include <functional>
#include <optional>

#include "base/units.h"

namespace rowan {

// Returns nothing if the clock cannot be read at the moment.
using HypervisorClock = std::function<std::optional<WallTime>()>;

// Null unless KVM, VMware or Hyper-V offers its clock as a PTP device that this process may read.
// The packages load the driver (deploy/systemd/rowan-clock.service).
HypervisorClock OpenHypervisorClock();
// By the processor's flags, so only on x86.
bool IsVirtualMachine();

}  // namespace rowan
