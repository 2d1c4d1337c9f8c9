// Error messages that a client recognizes, because older clients would not know a new error code.
#pragma once

#include <string_view>

namespace rowan {

// Of the kUnavailable with which a gateway refuses a write that may find space when it is retried.
inline constexpr std::string_view kFreeingSpaceMessage = "the stores are full, and space is being freed";

// Of the refusal of a mutation that needs the allowance of a broken write lease.
inline constexpr std::string_view kRetainedQuotaMessage =
    "the remaining quota is reserved for the buffered writes of a silent host";

}  // namespace rowan
