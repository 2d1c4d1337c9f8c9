// The keys of RateLimits and RateUsages: a client name, "host:NAME" or "user:ID". The last two need feature version 3.
// "host:*" and "user:*" are the limit of each host and user that has none of its own.
#pragma once

#include <string_view>

namespace rowan {

inline constexpr std::string_view kHostLimitPrefix = "host:";
inline constexpr std::string_view kUserLimitPrefix = "user:";
inline constexpr std::string_view kDefaultLimitSuffix = "*";

}  // namespace rowan
