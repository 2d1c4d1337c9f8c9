// Error messages that a client recognizes, because older clients would not know a new error code.
#pragma once

#include <string_view>

namespace rowan {

// Of the kUnavailable with which a gateway refuses a write that may find space when it is retried.
inline constexpr std::string_view kFreeingSpaceMessage = "the stores are full, and space is being freed";

}  // namespace rowan
