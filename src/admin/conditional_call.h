// The sender's part of a conditional administrative request (rpc/schema/request_id.h).
#pragma once

#include "base/feature_version.h"
#include "rpc/schema/release_admin.h"
#include "rpc/schema/revision.h"
#include "runtime/synchronization.h"

namespace rowan {

template <typename Request>
concept AdministrativeChange =
    requires(Request request) { request.request_id; } && !std::same_as<Request, GetPublishStatusRequest>;

// Sends `request` with `send`, which makes one call with any request. A change is conditional on the revision that is
// read first, and is repeated with the same id while concurrent changes of its subject overtake it. Only a sender that
// still runs can do that, so the request of a killed one never undoes a later command.
template <typename Request, typename Sender>
Task<Result<typename Request::Response>> CallConditionally(Runtime& runtime, FeatureVersion feature_version,
                                                           Request request, Sender send) {
  if constexpr (AdministrativeChange<Request>) {
    constexpr Duration kContentionTimeout = 60s;
    const TimePoint deadline = runtime.Now() + kContentionTimeout;
    for (Backoff backoff(runtime, 2ms, 500ms); feature_version >= kFeatureVersion5; co_await backoff.Wait()) {
      const Result<uint64_t> revision = co_await send(MakeRevisionRequest(request));
      // No attempt of the change is in flight.
      if (revision.code() == ErrorCode::kOutcomeUnknown) {
        co_return MakeError(ErrorCode::kUnavailable, "{}", revision.status());
      }
      ROWAN_CO_ASSIGN_OR_RETURN(request.request_id.read_revision, revision);
      auto response = co_await send(request);
      if (response.status().cause != ErrorCause::kRevisionChanged || runtime.Now() >= deadline) co_return response;
    }
  }
  co_return co_await send(std::move(request));
}

}  // namespace rowan
