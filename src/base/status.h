// Status and Result<T>: how every expected failure is returned.
#pragma once

#include <fmt/format.h>

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <type_traits>
#include <utility>

#include "base/check.h"

namespace rowan {

// Values are part of the wire and disk formats: append only.
enum class ErrorCode : uint8_t {
  kOk,
  kUnavailable,     // This attempt had no effect and never will; another server or a later attempt may succeed.
  kOutcomeUnknown,  // Timeout, lost connection or lost leadership: this attempt may have applied, or may apply later.
  kNotLeader,       // This attempt had no effect. See Status::leader_address.
  kFenced,          // The request's attachment generation is not current. This attempt had no effect.
  kSessionExpired,
  kVolumeMoved,  // The shard no longer holds the volume: ask the catalog.
  kStaleEpoch,   // The request's placement epoch is not the store's: refresh the topology.
  kStale,        // The inode, snapshot, pin or release no longer exists (ESTALE).
  kCorrupt,
  kIoError,
  kInvalidArgument,
  kNotFound,
  kAlreadyExists,
  kNotDirectory,
  kIsDirectory,
  kNotEmpty,
  kNameTooLong,
  kTooManyLinks,
  kTooLarge,
  kNoAttribute,
  kOutOfRange,  // Offset at or past the end of the file (ENXIO).
  kPermissionDenied,
  kNotPermitted,
  kReadOnly,
  kNoSpace,
  kQuotaExceeded,
  kWouldBlock,
  kBusy,
  kInterrupted,
  kNotSupported,
  kConflict,    // The condition of a conditional update did not hold.
  kVolumeHeld,  // The volume takes no mutations during a snapshot cut. This attempt had no effect; retry on any server.
  kOverloaded,  // The server is healthy, but has refused this attempt, which had no effect. Retry after a backoff.
  kRecallNeeded,   // Another session has a write lease or lock delegation. This attempt had no effect.
  kUploadMissing,  // The gateway cannot use a direct upload. This attempt had no effect; send the data with the next.
  // The following need feature version 5.
  kCrossDevice,          // A link or rename would cross the boundary of a transaction (EXDEV).
  kTransactionConflict,  // A commit conflicts with another's change. It had no effect, and the transaction stays open.
};

// The specific reason for an error, where a caller must tell it from others with the same ErrorCode. The code alone
// decides about retries and errno. No caller inspects a message. Values are part of the wire format: append only.
enum class ErrorCause : uint8_t {
  kNone,
  // The stores that could have an object have answered that they lack it, or that it is corrupt. The code can be
  // kUnavailable, because a repair may still succeed.
  kDataLost,
  kDataLostAtSource,  // A mirror could not copy the file: see MarkLostData.
  kVolumeDeleted,     // With kStale: the whole volume is gone, not only an inode or snapshot.
  kFreeingSpace,      // The stores are full, but a later attempt of the write may find space.
  kRetainedQuota,     // The mutation needs the allowance of a broken write lease.
  kMoveCancelled,     // With kNoSpace: the volume's move has been cancelled for good.
  kRevisionChanged,   // With kConflict: another request about the subject has applied first. See request_id.h.
  kColdClassDown,  // With kUnavailable: the data's storage class is down or slow, so no other server would do better.
};

std::string_view GetErrorName(ErrorCode code);
int ConvertToErrno(ErrorCode code);
// True for errors that describe the route to the data, not the request: another attempt may succeed.
bool IsRetryable(ErrorCode code);

struct [[nodiscard]] Status {
  ErrorCode code = ErrorCode::kOk;
  std::string message;
  // With kNotLeader, if the leader is known. Only the error of a whole call carries it to the caller.
  std::shared_ptr<const std::string> leader_address;
  ErrorCause cause = ErrorCause::kNone;

  bool ok() const { return code == ErrorCode::kOk; }
  // The message, or the error name if there is none.
  std::string ToString() const;
  bool operator==(const Status& other) const;
};

inline Status MakeError(ErrorCode code) { return {code, {}}; }

namespace internal {

inline void InheritCause(ErrorCause& /*cause*/, const auto& /*argument*/) {}
inline void InheritCause(ErrorCause& cause, const Status& argument) {
  if (argument.cause != ErrorCause::kNone) cause = argument.cause;
}

}  // namespace internal

// An error that wraps another, by having that Status among its `arguments`, inherits its cause.
template <typename... Arguments>
Status MakeError(ErrorCode code, fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  Status error{code, fmt::vformat(format, fmt::make_format_args(arguments...))};
  (internal::InheritCause(error.cause, std::as_const(arguments)), ...);
  return error;
}

template <typename... Arguments>
Status MakeError(ErrorCode code, ErrorCause cause, fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  return {.code = code, .message = fmt::vformat(format, fmt::make_format_args(arguments...)), .cause = cause};
}

// Whether a read has failed because its data no longer exists, and not because of an outage.
inline bool IsDataLost(const Status& read_error) {
  return read_error.cause == ErrorCause::kDataLost || read_error.cause == ErrorCause::kDataLostAtSource;
}

// `leader_address` is empty if the leader is unknown.
Status MakeRedirectError(std::string leader_address);

// "CONTEXT: strerror(error_number)", with the nearest ErrorCode.
Status MakeSystemError(int error_number, std::string_view context);

namespace internal {

// Requires an error. Null if it has nothing but its code.
std::shared_ptr<const Status> StoreErrorDetails(Status error);
const Status& GetPlainStatus(ErrorCode code);

}  // namespace internal

// An error's details are on the heap, because coroutine frames hold many Results, and most of those are values.
template <typename T>
class [[nodiscard]] Result {
 public:
  Result() : code_(ErrorCode::kUnavailable) {}
  Result(Status status) : code_(status.code), details_(internal::StoreErrorDetails(std::move(status))) {}
  Result(T&& value) : value_(std::move(value)) {}
  Result(const T& value) : value_(value) {}

  bool ok() const { return value_.has_value(); }
  ErrorCode code() const { return code_; }
  // The overloads for temporaries return values, which a reference or a range-based for loop keeps alive.
  const Status& status() const& { return details_ ? *details_ : internal::GetPlainStatus(code_); }
  Status status() && { return std::as_const(*this).status(); }

  T& operator*() & { return *operator->(); }
  const T& operator*() const& { return *operator->(); }
  T operator*() && { return std::move(*operator->()); }
  T* operator->() {
    ROWAN_CHECK(value_.has_value());
    return &*value_;
  }
  const T* operator->() const {
    ROWAN_CHECK(value_.has_value());
    return &*value_;
  }

 private:
  ErrorCode code_ = ErrorCode::kOk;
  std::shared_ptr<const Status> details_;
  std::optional<T> value_;
};

inline const Status& GetStatus(const Status& status) { return status; }
template <typename T>
const Status& GetStatus(const Result<T>& result) {
  return result.status();
}

}  // namespace rowan

template <>
struct fmt::formatter<rowan::Status> : fmt::formatter<fmt::string_view> {
  auto format(const rowan::Status& status, fmt::format_context& context) const {
    return fmt::formatter<fmt::string_view>::format(status.ToString(), context);
  }
};

// Error propagation for a Status or Result expression. The CO_ forms are for coroutines.
#define ROWAN_RETURN_IF_ERROR(...) ROWAN_INTERNAL_PROPAGATE(return, __VA_ARGS__)
#define ROWAN_CO_RETURN_IF_ERROR(...) ROWAN_INTERNAL_PROPAGATE(co_return, __VA_ARGS__)
#define ROWAN_ASSIGN_OR_RETURN(target, ...) \
  ROWAN_INTERNAL_ASSIGN(return, ROWAN_INTERNAL_JOIN(result_, __LINE__), target, __VA_ARGS__)
#define ROWAN_CO_ASSIGN_OR_RETURN(target, ...) \
  ROWAN_INTERNAL_ASSIGN(co_return, ROWAN_INTERNAL_JOIN(result_, __LINE__), target, __VA_ARGS__)

#define ROWAN_INTERNAL_PASTE(left, right) left##right
#define ROWAN_INTERNAL_JOIN(left, right) ROWAN_INTERNAL_PASTE(left, right)
#define ROWAN_INTERNAL_PROPAGATE(keyword, ...)                                                      \
  do {                                                                                              \
    if (const auto& checked_ = (__VA_ARGS__); !checked_.ok()) keyword ::rowan::GetStatus(checked_); \
  } while (false)
#define ROWAN_INTERNAL_ASSIGN(keyword, result, target, ...) \
  auto result = (__VA_ARGS__);                              \
  if (!result.ok()) keyword result.status();                \
  target = *std::move(result)
