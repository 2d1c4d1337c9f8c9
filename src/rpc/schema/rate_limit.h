// Limits on the rate of one client name, host or user, and what the servers exchange to enforce them together.
#pragma once

#include <cstdint>
#include <map>
#include <string>

#include "base/formats.h"

namespace rowan {

// For all of its requests together, on all gateways and sites. 0 is unlimited.
struct RateLimit {
  using Format = FrozenValueFormat;
  uint64_t requests_per_second = 0;
  uint64_t bytes_per_second = 0;

  bool operator==(const RateLimit&) const = default;
};

// How much of one limit some servers have used in their last heartbeat intervals.
struct RateUsage {
  static constexpr uint64_t kWholeLimit = 1'000'000;

  uint64_t used_share = 0;  // Of kWholeLimit.
  uint64_t server_count = 0;
  uint64_t delaying_server_count = 0;  // Those that have delayed a request.
};

// rate_limit_names.h describes the keys of both.
using RateLimits = std::map<std::string, RateLimit>;
using RateUsages = std::map<std::string, RateUsage>;

}  // namespace rowan
