#include "gateway/validator.h"

#include "base/overloaded.h"

namespace rowan {
namespace {

constexpr size_t kLargeAnswerCost = 256;

size_t EstimateAnswerCost(const Query& query) {
  return std::visit(Overloaded{
                        [](const GetExtentsQuery& extents) -> size_t {
                          return 1 + std::min<uint64_t>(extents.range.length, kMaxIoBytes) / kChecksumBlockBytes;
                        },
                        [](const ReadDirectoryQuery& listing) -> size_t { return 1 + size_t{listing.max_entry_count}; },
                        [](const GetAttributesQuery&) -> size_t { return 1; },
                        [](const LookupQuery&) -> size_t { return 1; },
                        [](const auto&) { return kLargeAnswerCost; },
                    },
                    query);
}

}  // namespace

Validator::Validator(NodeContext context, GroupId group, BatcherOptions options)
    : context_(context),
      group_(group),
      queries_(context.runtime, options, std::bind_front(&Validator::SendQueries, this)) {}

Task<Result<VersionedAnswer>> Validator::Ask(ViewQuery query) {
  const size_t cost = EstimateAnswerCost(query.query);
  return queries_.Submit(std::move(query), cost);
}

Task<Result<std::vector<Result<VersionedAnswer>>>> Validator::SendQueries(std::vector<ViewQuery> queries,
                                                                          Duration timeout) {
  const ValidateRequest request{group_, std::move(queries)};
  Result<ValidateResponse> response = co_await context_.cluster.GetGroupClient(group_).Call(request, timeout);
  // A query has no effect, so its outcome is never in doubt.
  if (response.code() == ErrorCode::kOutcomeUnknown)
    co_return Status{ErrorCode::kUnavailable, response.status().message};
  ROWAN_CO_RETURN_IF_ERROR(response);
  context_.cluster.ObserveCommitPoint(group_, response->commit_point);

  std::vector<Result<VersionedAnswer>> results;
  results.reserve(response->answers.size());
  for (VersionedAnswer& answer : response->answers) {
    if (IsRetryable(answer.answer.code())) {
      results.emplace_back(answer.answer.status());
    } else {
      results.emplace_back(std::move(answer));
    }
  }
  co_return results;
}

}  // namespace rowan
