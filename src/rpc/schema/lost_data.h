// Tells lost data from an outage. Both reach a client as kUnavailable, because a repair may still succeed, and because
// older clients would not know a new error code.
#pragma once

#include <string_view>

#include "base/status.h"

namespace rowan {

// An error contains one of these only if the stores that could have the data have answered that they lack it, or that
// it is corrupt.
inline constexpr std::string_view kLostCopiesMessage = "no store has object";
inline constexpr std::string_view kLostFragmentsMessage = "too few stores have object";
// Of the kIoError for a file that a mirror could not copy: see MarkLostData.
inline constexpr std::string_view kLostAtSourceMessage = "the source of the mirror had lost its data";

inline bool IsDataLost(const Status& read_error) {
  return read_error.message.find(kLostCopiesMessage) != std::string::npos ||
         read_error.message.find(kLostFragmentsMessage) != std::string::npos ||
         read_error.message.find(kLostAtSourceMessage) != std::string::npos;
}

}  // namespace rowan
