#include "meta/reclamation/object_rewriter.h"

namespace rowan {

Task<Result<Attachment::ObjectReservation>> ObjectRewriter::Rewrite(std::vector<ObjectRange> sources,
                                                                    PlacementChoice choice, PutOptions options,
                                                                    bool verifies_target) {
  ROWAN_CO_RETURN_IF_ERROR(co_await attachment_.GetGeneration());
  ROWAN_CO_ASSIGN_OR_RETURN(Attachment::ObjectReservation target,
                            attachment_.ReserveObject(sources.front().object.volume, choice));
  RewriteRangesRequest request{std::move(sources), *target, options, verifies_target};
  const Status status = co_await payload_.RewriteOnStore(std::move(request));
  if (status.ok()) co_return target;
  // No commit will name it, and what was written of it may take the reserve that the next attempt needs.
  std::ignore = co_await payload_.DeleteObjects({*target});
  co_return status;
}

void ObjectRewriter::RecordResult(ErrorCode code) {
  if (code == ErrorCode::kUnavailable || code == ErrorCode::kOutcomeUnknown || code == ErrorCode::kBusy) {
    last_unavailable_time_ = context_.runtime.Now();
  } else if (code == ErrorCode::kNoSpace) {
    last_no_space_time_ = context_.runtime.Now();
  }
}

}  // namespace rowan
