#include "client/read/lease_expiry.h"

namespace rowan {
namespace {

WallTime ReadHypervisorClock(const ServerPool& pool) {
  const HypervisorClock& clock = pool.options().hypervisor_clock;
  return clock ? clock().value_or(WallTime()) : WallTime();
}

}  // namespace

LeaseExpiry LeaseExpiry::ReadClocks(const ServerPool& pool) {
  return {pool.runtime().Now(), ReadHypervisorClock(pool)};
}

LeaseExpiry LeaseExpiry::Extend(Duration duration) const {
  return {time + duration, hypervisor_time == WallTime() ? WallTime() : hypervisor_time + duration};
}

bool LeaseExpiry::HasPassed(const ServerPool& pool, Duration max_duration) const {
  if (pool.runtime().Now() >= time) return true;
  if (hypervisor_time == WallTime()) return false;
  // A clock that has gone back or become unreadable may belong to another host, to which this machine has migrated.
  const WallTime now = ReadHypervisorClock(pool);
  return now < hypervisor_time - max_duration || now >= hypervisor_time;
}

}  // namespace rowan
