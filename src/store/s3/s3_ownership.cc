#include "store/s3/s3_ownership.h"

#include <algorithm>

#include "store_client/s3_proxy.h"

namespace rowan {
namespace {

// A running original would delete the objects of a copy, so the copy leaves it this long to replace the marker.
constexpr Duration kFirstPutDelay = 5 * kOwnerTokenInterval / 2;
constexpr Duration kPollInterval = 1s;
constexpr Duration kCatalogTimeout = 5s;
constexpr Duration kPeerTimeout = 2s;

}  // namespace

bool S3Ownership::IsOwnToken(uint64_t token) const {
  return std::ranges::count(bucket_.settings().owner_tokens, token) > 0;
}

void S3Ownership::RecordProof() {
  has_proof_ = true;
  bucket_.health().RecordMissingProof(false);
}

Task<> S3Ownership::FetchProof(size_t max_store_count) {
  if (has_proof_) co_return;
  std::vector<Task<Result<bool>>> calls;
  const ObjectId random_object{.sequence = context_.runtime.GetRandom()};
  for (const NodeInfo& store : ListS3Proxies(context_.cluster.topology(), random_object, max_store_count)) {
    calls.push_back(context_.rpc_client.Call(store.address, HasOwnershipProofRequest{group_}, kPeerTimeout));
  }
  for (const Result<bool>& has_proof : co_await RunAll(std::move(calls))) {
    if (has_proof.ok() && *has_proof) RecordProof();
  }
}

Task<Result<uint64_t>> S3Ownership::CheckMarker() {
  Runtime& runtime = context_.runtime;
  std::optional<Timer> slow_timer(std::in_place, runtime, runtime.Now() + S3Health::kSlowReadDuration,
                                  [this] { bucket_.health().RecordSlowRead(); });
  ROWAN_CO_ASSIGN_OR_RETURN(const uint64_t token, co_await bucket_.ReadOwnerToken());
  slow_timer.reset();
  if (!first_check_time_) first_check_time_ = runtime.Now();
  if (!IsOwnToken(token)) ROWAN_CO_RETURN_IF_ERROR(co_await refresh_settings_());
  Status status;
  if (!IsOwnToken(token)) {
    status = MakeError(ErrorCode::kNotPermitted, "{}",
                       token == 0 ? "its owner marker is missing or damaged" : "another copy of this cluster owns it");
  }
  bucket_.health().RecordOwnership(status);
  ROWAN_CO_RETURN_IF_ERROR(status);
  co_return token;
}

Task<Status> S3Ownership::CheckMayPut() {
  for (;; co_await context_.runtime.Sleep(kPollInterval)) {
    ROWAN_CO_RETURN_IF_ERROR(co_await CheckMarker());
    if (has_proof_ || context_.runtime.Now() - first_check_time_.value_or(context_.runtime.Now()) >= kFirstPutDelay) {
      co_return Status();
    }
  }
}

Task<Status> S3Ownership::CheckMayDelete() {
  co_await FetchProof(/*max_store_count=*/context_.cluster.topology().nodes.size());
  ROWAN_CO_RETURN_IF_ERROR(co_await CheckMarker());
  if (has_proof_) co_return Status();
  co_return MakeError(ErrorCode::kNotPermitted, "{}", DescribeMissingProof(bucket_.settings().name));
}

Task<Result<uint64_t>> S3Ownership::CommitNextToken(uint64_t token) {
  return context_.cluster.GetGroupClient(kCatalogGroup).Call(RotateOwnerTokenRequest{group_, token}, kCatalogTimeout);
}

Task<Status> S3Ownership::RotateToken(uint64_t token) {
  // While the marker has an older token, the catalog adds none. So failing puts never push that one out of its list.
  ROWAN_CO_ASSIGN_OR_RETURN(const uint64_t newest_token, co_await CommitNextToken(token));
  co_return co_await bucket_.WriteOwnerToken(newest_token);
}

Task<Status> S3Ownership::TakeOver(S3Bucket& bucket) {
  ROWAN_CO_RETURN_IF_ERROR(co_await refresh_settings_());
  ROWAN_CO_ASSIGN_OR_RETURN(const uint64_t old_token, co_await bucket.ReadOwnerToken());
  const bool is_own = IsOwnToken(old_token);
  // As in RotateToken, failing attempts must not push an own token out of the catalog's list.
  ROWAN_CO_ASSIGN_OR_RETURN(const uint64_t token,
                            co_await CommitNextToken(is_own ? old_token : bucket_.settings().owner_tokens.back()));
  // Only deletions can make space in a full bucket.
  const Status status = co_await bucket.WriteOwnerToken(token);
  if (!is_own || status.code != ErrorCode::kNoSpace) ROWAN_CO_RETURN_IF_ERROR(status);
  RecordProof();
  co_return Status();
}

}  // namespace rowan
