#include "meta/object_rewriter.h"

namespace rowan {

Task<Result<Attachment::ObjectReservation>> ObjectRewriter::Rewrite(std::vector<ObjectRange> sources,
                                                                    PlacementChoice choice, PutOptions options) {
  ROWAN_CO_RETURN_IF_ERROR(co_await attachment_.GetGeneration());
  ROWAN_CO_ASSIGN_OR_RETURN(Attachment::ObjectReservation target,
                            attachment_.ReserveObject(sources.front().object.volume, choice));
  RewriteRangesRequest request{std::move(sources), *target, options};
  // Before the upgrade is confirmed, a store may be too old to know the request.
  ROWAN_CO_RETURN_IF_ERROR(co_await (context_.cluster.topology().HasFeatureVersion(kFeatureVersion2)
                                         ? payload_.RewriteOnStore(std::move(request))
                                         : RewriteRanges(payload_, std::move(request))));
  co_return target;
}

}  // namespace rowan
