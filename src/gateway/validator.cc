#include "gateway/validator.h"

#include "base/overloaded.h"

namespace rowan {
namespace {

constexpr size_t kLargeAnswerCost = 256;
// The extents of a range of this length fit into one message, even if each byte is one.
constexpr uint64_t kMapPageBytes = kMaxExtentsPerAnswer;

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
      max_batch_cost_(options.max_batch_cost),
      leased_answer_count_(context.runtime.metrics().GetValue("gateway_leased_answers_total")),
      leases_(context.runtime,
              [context, group](LeaseSync sync, Duration timeout) {
                return context.cluster.GetGroupClient(group).Call(SyncShardLeasesRequest{group, sync}, timeout);
              }),
      queries_(context.runtime, options, std::bind_front(&Validator::SendQueries, this)) {}

Task<Result<VersionedAnswer>> Validator::Ask(ViewQuery query) {
  const size_t cost = EstimateAnswerCost(query.query);
  Result<VersionedAnswer> answer = co_await queries_.Submit(query, cost);
  // The answers of its batch exceeded one message. At the highest cost it has a batch to itself.
  if (answer.code() == ErrorCode::kTooLarge) answer = co_await queries_.Submit(query, max_batch_cost_);
  if (answer.code() != ErrorCode::kTooLarge || !std::holds_alternative<GetExtentsQuery>(query.query)) co_return answer;
  co_return co_await AskInPages(std::move(query));
}

// The pages are one version (I6) if the whole range is afterwards unchanged since the first.
Task<Result<VersionedAnswer>> Validator::AskInPages(ViewQuery query) {
  ++context_.runtime.metrics().GetValue("gateway_paged_maps_total");
  GetExtentsQuery whole = std::get<GetExtentsQuery>(query.query);
  std::vector<Extent> extents;
  for (uint64_t offset = 0; offset < whole.range.length; offset += kMapPageBytes) {
    query.query = GetExtentsQuery{whole.inode,
                                  {whole.range.offset + offset, std::min(kMapPageBytes, whole.range.length - offset)}};
    ROWAN_CO_ASSIGN_OR_RETURN(VersionedAnswer page, co_await queries_.Submit(query, max_batch_cost_));
    const ExtentMap* map = page.answer.ok() ? std::get_if<ExtentMap>(&*page.answer) : nullptr;
    if (map == nullptr) co_return page;
    if (offset == 0) whole.cached_version = page.version;
    extents.insert(extents.end(), map->extents.begin(), map->extents.end());
  }
  query.query = whole;
  Result<VersionedAnswer> answer = co_await queries_.Submit(std::move(query), max_batch_cost_);
  if (answer.code() == ErrorCode::kTooLarge) {
    co_return MakeError(ErrorCode::kUnavailable, "inode {} changed while its {} extents were listed", whole.inode,
                        extents.size());
  }
  ExtentMap* map = answer.ok() && answer->answer.ok() ? std::get_if<ExtentMap>(&*answer->answer) : nullptr;
  if (map != nullptr && std::exchange(map->is_unchanged, false)) map->extents = std::move(extents);
  co_return answer;
}

void Validator::Ask(ViewQuery query, absl::AnyInvocable<void(Result<VersionedAnswer>)> callback) {
  const size_t cost = EstimateAnswerCost(query.query);
  queries_.Submit(std::move(query), cost, std::move(callback));
}

Task<Result<VersionedAnswer>> Validator::AnswerClient(AnswerCache& cache, QueryRequest request) {
  const ViewQuery& query = request.query;
  const AnswerCache::Entry* entry =
      request.claim.is_in_term && !query.view.snapshot ? cache.Find(query.view.volume, query.query) : nullptr;
  if (entry != nullptr && leases_.CanAnswer(request.claim, entry->ticket)) {
    ++leased_answer_count_;
    // The answer is unchanged at every version that the client can have seen.
    co_return VersionedAnswer{std::max(entry->version, query.floor), entry->answer,
                              leases_.PassOn(request.claim, entry->ticket)};
  }
  ROWAN_CO_ASSIGN_OR_RETURN(VersionedAnswer response, co_await Ask(query));
  const std::optional<LeaseTicket> ticket = leases_.Accept(response.lease);
  if (ticket && leases_.Holds(ticket)) {
    cache.Insert(query.view.volume, query.query, {response.answer, response.version, *ticket});
  }
  response.lease = leases_.PassOn(request.claim, ticket);
  co_return response;
}

Task<Result<std::vector<Result<VersionedAnswer>>>> Validator::SendQueries(std::vector<ViewQuery> queries,
                                                                          Duration timeout) {
  const ValidateRequest request{group_, std::move(queries), leases_.id()};
  Result<ValidateResponse> response = co_await context_.cluster.GetGroupClient(group_).Call(request, timeout);
  // A query has no effect, so its outcome is never in doubt.
  if (response.code() == ErrorCode::kOutcomeUnknown) {
    co_return Status{ErrorCode::kUnavailable, response.status().message};
  }
  ROWAN_CO_RETURN_IF_ERROR(response);
  context_.cluster.ObserveCommitPoint(group_, response->commit_point);
  queries_.SetMinInterval(response->batch_interval);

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
