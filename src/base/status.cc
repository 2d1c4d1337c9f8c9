#include "base/status.h"

#include <algorithm>
#include <array>
#include <cerrno>
#include <system_error>

namespace rowan {
namespace {

struct ErrorDescription {
  ErrorCode code;
  std::string_view name;
  int error_number;
};

// Where several codes share an errno, MakeSystemError selects the first.
constexpr auto kErrors = std::to_array<ErrorDescription>({
    {ErrorCode::kOk, "ok", 0},
    {ErrorCode::kIoError, "I/O error", EIO},
    {ErrorCode::kUnavailable, "unavailable", EIO},
    {ErrorCode::kOutcomeUnknown, "outcome unknown", EIO},
    {ErrorCode::kNotLeader, "not the leader", EIO},
    {ErrorCode::kFenced, "gateway is fenced", EIO},
    {ErrorCode::kSessionExpired, "session expired", EIO},
    {ErrorCode::kVolumeMoved, "volume moved", EIO},
    {ErrorCode::kStaleEpoch, "stale placement epoch", EIO},
    {ErrorCode::kCorrupt, "corrupt data", EIO},
    {ErrorCode::kConflict, "conflicting update", EIO},
    {ErrorCode::kVolumeHeld, "volume is held for a snapshot", EIO},
    {ErrorCode::kOverloaded, "server is overloaded", EIO},
    {ErrorCode::kRecallNeeded, "file is leased to another host", EIO},
    {ErrorCode::kUploadMissing, "direct upload is missing", EIO},
    {ErrorCode::kStale, "stale handle", ESTALE},
    {ErrorCode::kInvalidArgument, "invalid argument", EINVAL},
    {ErrorCode::kNotFound, "not found", ENOENT},
    {ErrorCode::kAlreadyExists, "already exists", EEXIST},
    {ErrorCode::kNotDirectory, "not a directory", ENOTDIR},
    {ErrorCode::kIsDirectory, "is a directory", EISDIR},
    {ErrorCode::kNotEmpty, "directory not empty", ENOTEMPTY},
    {ErrorCode::kNameTooLong, "name too long", ENAMETOOLONG},
    {ErrorCode::kTooManyLinks, "too many links", EMLINK},
    {ErrorCode::kTooLarge, "too large", EFBIG},
    {ErrorCode::kNoAttribute, "no such attribute", ENODATA},
    {ErrorCode::kOutOfRange, "offset out of range", ENXIO},
    {ErrorCode::kPermissionDenied, "permission denied", EACCES},
    {ErrorCode::kNotPermitted, "operation not permitted", EPERM},
    {ErrorCode::kReadOnly, "read-only", EROFS},
    {ErrorCode::kNoSpace, "no space left", ENOSPC},
    {ErrorCode::kQuotaExceeded, "quota exceeded", EDQUOT},
    {ErrorCode::kWouldBlock, "lock is held", EAGAIN},
    {ErrorCode::kBusy, "busy", EBUSY},
    {ErrorCode::kTransactionConflict, "transaction conflict", EBUSY},
    {ErrorCode::kCrossDevice, "cross-device link", EXDEV},
    {ErrorCode::kInterrupted, "interrupted", EINTR},
    {ErrorCode::kNotSupported, "not supported", EOPNOTSUPP},
});

// A peer of a later version may send a code that is not listed.
ErrorDescription DescribeError(ErrorCode code) {
  const auto* found = std::ranges::find(kErrors, code, &ErrorDescription::code);
  return found != kErrors.end() ? *found : ErrorDescription{code, "unknown error", EIO};
}

}  // namespace

std::string_view GetErrorName(ErrorCode code) { return DescribeError(code).name; }

int ConvertToErrno(ErrorCode code) { return DescribeError(code).error_number; }

bool IsRetryable(ErrorCode code) {
  return code == ErrorCode::kUnavailable || code == ErrorCode::kOutcomeUnknown || code == ErrorCode::kNotLeader ||
         code == ErrorCode::kFenced || code == ErrorCode::kVolumeMoved || code == ErrorCode::kStaleEpoch ||
         code == ErrorCode::kVolumeHeld || code == ErrorCode::kOverloaded || code == ErrorCode::kRecallNeeded ||
         code == ErrorCode::kUploadMissing;
}

std::string Status::ToString() const { return message.empty() ? std::string(GetErrorName(code)) : message; }

bool Status::operator==(const Status& other) const {
  if (code != other.code || cause != other.cause || message != other.message) return false;
  return leader_address && other.leader_address ? *leader_address == *other.leader_address
                                                : leader_address == other.leader_address;
}

Status MakeRedirectError(std::string leader_address) {
  Status error = MakeError(ErrorCode::kNotLeader);
  if (!leader_address.empty()) error.leader_address = std::make_shared<std::string>(std::move(leader_address));
  return error;
}

std::shared_ptr<const Status> internal::StoreErrorDetails(Status error) {
  ROWAN_CHECK(!error.ok());
  if (error.message.empty() && error.leader_address == nullptr && error.cause == ErrorCause::kNone) return nullptr;
  return std::make_shared<const Status>(std::move(error));
}

const Status& internal::GetPlainStatus(ErrorCode code) {
  // A peer can send any byte as a code. The table is never destroyed, since other threads may outlive main.
  static const Status* const kStatuses = [] {
    auto* statuses = new Status[UINT8_MAX + 1];
    for (int value = 0; value <= UINT8_MAX; ++value) statuses[value].code = static_cast<ErrorCode>(value);
    return statuses;
  }();
  return kStatuses[static_cast<uint8_t>(code)];
}

// UBSan checks the category's vtable through a pipe, and so reports an invalid one whenever descriptors are exhausted.
[[clang::no_sanitize("vptr")]] Status MakeSystemError(int error_number, std::string_view context) {
  const auto* found = std::ranges::find(kErrors, error_number, &ErrorDescription::error_number);
  const ErrorCode code = found != kErrors.end() && error_number != 0 ? found->code : ErrorCode::kIoError;
  return MakeError(code, "{}: {}", context, std::generic_category().message(error_number));
}

}  // namespace rowan
