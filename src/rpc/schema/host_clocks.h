// How `rowan status` learns of the virtual machines that use leases without a hypervisor's clock.
#pragma once

#include <set>
#include <string>

#include "rpc/method.h"

namespace rowan {

inline constexpr Duration kMissingClockReportInterval = 60s;

// From such a host to its gateway or site, which records PeerIdentity::host_name.
struct ReportMissingClockRequest {
  static constexpr Method kMethod{860, "ReportMissingClock", Role::kClient};
  using Response = Empty;
};

struct HostsWithoutClock {
  std::set<std::string> host_names;
};

// The hosts that have reported to this server within the last two intervals.
struct ListHostsWithoutClockRequest {
  static constexpr Method kMethod{861, "ListHostsWithoutClock", Role::kAdmin};
  using Response = HostsWithoutClock;
};

}  // namespace rowan
