#include "gateway/validator.h"

#include "gateway/term_poll.h"

namespace rowan {
namespace {

// After a poll has failed, because the followers are unreachable or the leader has changed.
constexpr Duration kTermPollRetryDelay = 5s;
// A gateway with larger batches is short of CPU time, and a poll triples the messages of a validation.
constexpr size_t kMaxPolledQueryCount = 32;

size_t EstimateAnswerCost(const Query& query) { return GetProperties(query).answer_cost; }

}  // namespace

Validator::Validator(NodeContext context, GroupId group, BatcherOptions options, InodeId tree_root,
                     Version tree_min_version)
    : context_(context),
      group_(group),
      tree_root_(tree_root),
      tree_min_version_(tree_min_version),
      leased_answer_count_(context.runtime.metrics().GetValue("gateway_leased_answers_total")),
      term_poll_count_(context.runtime.metrics().GetValue("gateway_term_polls_total")),
      batch_timeout_(options.timeout),
      leases_(context.runtime,
              [context, group](LeaseSync sync, Duration timeout) {
                return context.cluster.GetGroupClient(group).Call(SyncShardLeasesRequest{group, sync}, timeout);
              }),
      queries_(context.runtime, options, [this](std::vector<ViewQuery> queries, Duration timeout) {
        queue_waits_.Record(batch_timeout_ - timeout);
        return SendQueries(std::move(queries), timeout);
      }) {}

Task<Result<VersionedAnswer>> Validator::RunQuery(ViewQuery query) {
  query.tree_root = tree_root_;
  query.tree_min_version = tree_min_version_;
  const size_t cost = EstimateAnswerCost(query.query);
  return queries_.Submit(std::move(query), cost);
}

Task<Result<VersionedAnswer>> Validator::AnswerClient(AnswerCache& cache, QueryRequest request) {
  const ViewQuery& query = request.query;
  const AnswerCache::Entry* entry =
      request.claim.is_unexpired && !query.view.snapshot ? cache.Find(query.view.volume, query.query) : nullptr;
  if (entry != nullptr && leases_.CanAnswer(request.claim, entry->ticket)) {
    ++leased_answer_count_;
    // The answer is unchanged at every version that the client can have seen.
    co_return VersionedAnswer{std::max(entry->version, query.floor), entry->answer,
                              leases_.DelegateLease(request.claim, entry->ticket), entry->change_version};
  }
  ROWAN_CO_ASSIGN_OR_RETURN(VersionedAnswer response, co_await RunQuery(query));
  const std::optional<LeaseTicket> ticket = leases_.Accept(response.lease);
  const auto* watch = std::get_if<WatchInodeQuery>(&query.query);
  if (ticket && leases_.Holds(ticket) && watch == nullptr) {
    cache.Insert(query.view.volume, query.query,
                 {response.answer, response.version, *ticket, response.GetChangeVersion()});
  }
  response.lease = leases_.DelegateLease(request.claim, ticket, watch != nullptr ? watch->session : SessionId());
  co_return response;
}

Task<Result<std::vector<Result<VersionedAnswer>>>> Validator::SendQueries(std::vector<ViewQuery> queries,
                                                                          Duration timeout) {
  const TimePoint start_time = context_.runtime.Now();
  const TimePoint deadline = start_time + timeout;
  ValidateRequest request{group_, std::move(queries), leases_.id()};
  Result<ValidateResponse> response = co_await CallLeader(request, deadline);
  call_waits_.RecordSince(start_time, request.queries.size());
  if (response.code() == ErrorCode::kTooLarge && request.queries.size() > 1) {
    co_return co_await SendInHalves(request.queries, deadline);
  }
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
    if (answer.answer.code() == ErrorCode::kVolumeMoved && results.size() < request.queries.size()) {
      context_.cluster.ForgetVolume(request.queries[results.size()].view.volume);
    }
    if (IsRetryable(answer.answer.code())) {
      results.emplace_back(answer.answer.status());
    } else {
      results.emplace_back(std::move(answer));
    }
  }
  co_return results;
}

Task<Result<ValidateResponse>> Validator::CallLeader(ValidateRequest& request, TimePoint deadline) {
  Runtime& runtime = context_.runtime;
  std::optional<TermPoll> poll;
  if (allows_term_polls_ && request.queries.size() <= kMaxPolledQueryCount && runtime.Now() >= next_term_poll_time_) {
    poll.emplace(context_, group_, first_polled_follower_index_);
  }
  request.polls_followers = poll.has_value();
  ROWAN_CO_ASSIGN_OR_RETURN(ValidateResponse response,
                            co_await context_.cluster.GetGroupClient(group_).Call(request, deadline - runtime.Now()));
  allows_term_polls_ = response.allows_term_polls;
  if (response.expected_term_reports.empty()) co_return response;
  if (poll && co_await poll->WaitForMajority(response.expected_term_reports)) {
    ++term_poll_count_;
    co_return response;
  }
  next_term_poll_time_ = runtime.Now() + kTermPollRetryDelay;
  co_return co_await CallLeader(request, deadline);
}

Task<std::vector<Result<VersionedAnswer>>> Validator::SendInHalves(std::vector<ViewQuery> queries, TimePoint deadline) {
  std::vector<Result<VersionedAnswer>> answers;
  const size_t middle = queries.size() / 2;
  for (const std::span<ViewQuery> half : {std::span(queries).first(middle), std::span(queries).subspan(middle)}) {
    auto results = co_await SendQueries({half.begin(), half.end()}, deadline - context_.runtime.Now());
    for (size_t index = 0; index < half.size(); ++index) {
      answers.push_back(results.ok() ? std::move((*results)[index]) : results.status());
    }
  }
  co_return answers;
}

}  // namespace rowan
