// The time until which a client may use its leases. Any thread may check it.
#pragma once

#include "client/connection/server_pool.h"

namespace rowan {

struct LeaseExpiry {
  // Returns the present time. Call it before sending a renewal, and then Extend it by what the reply grants.
  static LeaseExpiry ReadClocks(const ServerPool& pool);
  LeaseExpiry Extend(Duration duration) const;
  // `max_duration` is the most by which it was extended.
  bool HasPassed(const ServerPool& pool, Duration max_duration) const;

  TimePoint time = TimePoint::min();
  // By the hypervisor's clock, which also runs while this machine is paused. WallTime() if there is no such clock.
  WallTime hypervisor_time{};
};

}  // namespace rowan
