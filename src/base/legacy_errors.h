// Log entries and stored records keep only an error's code and message, so the decoder recognizes six causes by these
// phrases in their messages.
//
// A message with one of these causes therefore contains its phrase. Only the decoder reads a phrase, and only if the
// encoding has no cause.
#pragma once

#include <string_view>

#include "base/status.h"

namespace rowan {

inline constexpr std::string_view kLostCopiesMessage = "no store has object";
inline constexpr std::string_view kLostFragmentsMessage = "too few stores have object";
inline constexpr std::string_view kLostAtSourceMessage = "the source of the mirror had lost its data";
inline constexpr std::string_view kFreeingSpaceMessage = "the stores are full, and space is being freed";
inline constexpr std::string_view kRetainedQuotaMessage =
    "the remaining quota is reserved for the buffered writes of a silent host";
inline constexpr std::string_view kMoveCancelledMessage = "the move is cancelled: the target's disks lack space";

// The error with the cause that release 0.4 would infer from `code` and `message`.
Status MakeLegacyError(ErrorCode code, std::string message);

}  // namespace rowan
