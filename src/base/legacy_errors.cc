#include "base/legacy_errors.h"

namespace rowan {
namespace {

ErrorCause InferCause(ErrorCode code, std::string_view message) {
  const auto contains = [&](std::string_view phrase) { return message.find(phrase) != std::string_view::npos; };
  if (code == ErrorCode::kStale && message.starts_with("volume ") && message.ends_with(" deleted")) {
    return ErrorCause::kVolumeDeleted;
  }
  if (message.ends_with(kFreeingSpaceMessage)) return ErrorCause::kFreeingSpace;
  if (message.ends_with(kRetainedQuotaMessage)) return ErrorCause::kRetainedQuota;
  if (message.ends_with(kMoveCancelledMessage)) return ErrorCause::kMoveCancelled;
  if (contains(kLostAtSourceMessage)) return ErrorCause::kDataLostAtSource;
  if (contains(kLostCopiesMessage) || contains(kLostFragmentsMessage)) return ErrorCause::kDataLost;
  return ErrorCause::kNone;
}

}  // namespace

Status MakeLegacyError(ErrorCode code, std::string message) {
  const ErrorCause cause = InferCause(code, message);
  return {.code = code, .message = std::move(message), .cause = cause};
}

}  // namespace rowan
