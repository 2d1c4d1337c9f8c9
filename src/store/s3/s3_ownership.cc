#include "store/s3/s3_ownership.h"

#include <algorithm>

namespace rowan {
namespace {

constexpr Duration kSettlingDuration = 5 * kOwnerTokenInterval / 2;
constexpr Duration kSettlingPollInterval = 1s;
constexpr Duration kCatalogTimeout = 5s;

}  // namespace

bool S3Ownership::IsOwnToken(uint64_t token) const {
  return std::ranges::count(bucket_.settings().owner_tokens, token) > 0;
}

Task<Result<uint64_t>> S3Ownership::CheckMarker() {
  Runtime& runtime = context_.runtime;
  std::optional<Timer> slow_timer(std::in_place, runtime, runtime.Now() + S3Health::kSlowReadDuration,
                                  [this] { bucket_.health().RecordSlowRead(); });
  ROWAN_CO_ASSIGN_OR_RETURN(const uint64_t token, co_await bucket_.ReadOwnerToken());
  slow_timer.reset();
  if (!first_observation_) first_observation_ = {token, runtime.Now()};
  const Observation first = *first_observation_;
  if (!IsOwnToken(token)) ROWAN_CO_RETURN_IF_ERROR(co_await refresh_settings_());
  Status status;
  if (!IsOwnToken(token)) {
    status = MakeError(ErrorCode::kNotPermitted, "{}",
                       token == 0 ? "its owner marker is missing or damaged" : "another copy of this cluster owns it");
  }
  bucket_.health().RecordOwnership(status);
  ROWAN_CO_RETURN_IF_ERROR(status);
  is_settled_ |= token != first.token || runtime.Now() >= first.time + kSettlingDuration;
  if (!is_settled_) co_return MakeError(ErrorCode::kWouldBlock, "the store has just started");
  co_return token;
}

Task<Status> S3Ownership::ConfirmOwnership() {
  for (;; co_await context_.runtime.Sleep(kSettlingPollInterval)) {
    const Result<uint64_t> token = co_await CheckMarker();
    if (token.code() != ErrorCode::kWouldBlock) co_return token.status();
  }
}

Task<Status> S3Ownership::RotateToken() {
  ROWAN_CO_ASSIGN_OR_RETURN(const uint64_t token, co_await CheckMarker());
  // While the marker has an older token, the catalog adds none. So failing puts never push that one out of its list.
  ROWAN_CO_ASSIGN_OR_RETURN(const uint64_t newest_token,
                            co_await context_.cluster.GetGroupClient(kCatalogGroup)
                                .Call(RotateOwnerTokenRequest{group_, token}, kCatalogTimeout));
  co_return co_await bucket_.WriteOwnerToken(newest_token);
}

}  // namespace rowan
