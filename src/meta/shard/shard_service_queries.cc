// The part of ShardService that answers the queries of gateways, and grants leases on the answers.
#include <algorithm>

#include "meta/shard/answer_size.h"
#include "meta/shard/lease_candidates.h"
#include "meta/shard/shard_service.h"

namespace rowan {
namespace {

Task<Status> AnswerQueries(Shard& shard, const std::vector<ViewQuery>& queries, std::vector<VersionedAnswer>& answers) {
  answers.resize(queries.size());
  shard.state().queries().PrefetchAnswers(queries);
  AnswerSizeLimit size_limit;
  ROWAN_CO_RETURN_IF_ERROR(co_await shard.group().RunBatchReads(queries.size(), [&](size_t index) {
    if (!size_limit.status().ok()) return;
    size_limit.Remove(answers[index]);
    answers[index] = shard.state().queries().AnswerQuery(queries[index]);
    size_limit.Add(answers[index]);
  }));
  ROWAN_CO_RETURN_IF_ERROR(shard.CheckStorage());
  co_return size_limit.status();
}

// Without a `holder`, the leases are only offers. Returns true if any answer has got one.
bool LeaseAnswers(ShardState& state, LeaseAuthority& leases, LeaseHolderId holder,
                  const std::vector<ViewQuery>& queries, std::vector<VersionedAnswer>& answers) {
  std::vector<LeaseCandidate> candidates;
  candidates.reserve(queries.size());
  for (size_t index = 0; index < queries.size(); ++index) {
    const ViewQuery& query = queries[index];
    const auto* watch = std::get_if<WatchInodeQuery>(&query.query);
    if (watch == nullptr) {
      AppendLeaseCandidate(state.queries(), query, answers[index], index, candidates);
    } else if (answers[index].answer.ok() && !query.view.snapshot) {
      answers[index].lease = leases.GrantWatch(holder, query.view.volume, *watch);
    }
  }
  const std::vector<std::optional<LeaseGrant>> grants = GrantLeases(leases, holder, candidates, std::nullopt);
  for (size_t index = 0; index < grants.size(); ++index) answers[candidates[index].answer_index].lease = grants[index];
  return std::ranges::any_of(answers, [](const VersionedAnswer& answer) { return answer.lease.has_value(); });
}

}  // namespace

Task<Result<ValidateResponse>> ShardService::HandleValidate(const PeerIdentity& peer, ValidateRequest request) {
  ROWAN_CO_RETURN_IF_ERROR(CheckLeadership(request.group));
  const Term term = leadership_->term;
  const TimePoint arrival_time = context_.runtime.Now();
  if (!request.polls_followers) ROWAN_CO_RETURN_IF_ERROR(co_await shard_.group().ConfirmLeadership());
  ValidateResponse response;
  ROWAN_CO_RETURN_IF_ERROR(co_await AnswerQueries(shard_, request.queries, response.answers));
  if (shard_.group().GetLeaderTerm() != term) co_return shard_.group().MakeNotLeaderError();

  Leadership& leadership = *leadership_;
  const LeaseHolderId holder = request.polls_followers ? LeaseHolderId() : request.lease_holder;
  const bool is_any_leasable =
      LeaseAnswers(shard_.state(), *leadership.leases, holder, request.queries, response.answers);
  if (is_any_leasable && holder != request.lease_holder) {
    // A lease saves more than the quorum round that it needs.
    request.polls_followers = false;
    co_return co_await HandleValidate(peer, std::move(request));
  }
  if (request.polls_followers) response.expected_term_reports = shard_.group().ListExpectedTermReports();
  response.commit_point = shard_.GetCommitPoint();
  response.batch_interval = RecordBatch(validation_waits_.RecordSince(arrival_time, request.queries.size()));
  response.allows_term_polls = leadership.congestion_pacer.IsLightlyLoaded();
  co_return response;
}

Task<Result<LeaseUpdate>> ShardService::HandleSyncLeases(const PeerIdentity& /*peer*/, SyncShardLeasesRequest request) {
  ROWAN_CO_RETURN_IF_ERROR(CheckLeadership(request.group));
  if (request.sync.kind == LeaseSyncKind::kRenew) {
    leadership_->leases->RecordRenewal(request.sync);
    ROWAN_CO_RETURN_IF_ERROR(co_await shard_.group().ConfirmLeadership());
    ROWAN_CO_RETURN_IF_ERROR(CheckLeadership(request.group));
  }
  const std::shared_ptr<LeaseAuthority> leases = leadership_->leases;
  co_return co_await leases->HandleSync(request.sync);
}

}  // namespace rowan
