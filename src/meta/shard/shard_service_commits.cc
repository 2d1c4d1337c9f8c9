// The part of ShardService that commits the mutations of gateways.
#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "lease/lease_keys.h"
#include "meta/shard/shard_service.h"

namespace rowan {
namespace {

// A release holds a volume for milliseconds. Waiting is cheaper than having clients send their payload again.
constexpr Duration kMaxHoldWait = 500ms;

bool IsAnyVolumeHeld(ShardState& state, const std::vector<Mutation>& mutations) {
  VolumeId checked_volume;
  return std::ranges::any_of(mutations, [&](const Mutation& mutation) {
    if (std::exchange(checked_volume, mutation.volume) == mutation.volume) return false;
    const Result<VolumeSummary> summary = state.queries().GetVolumeSummary(mutation.volume);
    return summary.ok() && summary->hold.has_value();
  });
}

std::vector<LeaseKey> ListChangedKeys(ShardState& state, const std::vector<Mutation>& mutations) {
  const auto find_child = [&](VolumeId volume, const LookupQuery& lookup) {
    const Result<Answer> child = state.queries().AnswerQuery({.view = {volume}, .query = lookup}).answer;
    return child.ok() ? std::get<Attributes>(*child).inode : InodeId();
  };
  state.queries().PrefetchNames(mutations);
  std::vector<LeaseKey> keys;
  for (const Mutation& mutation : mutations) {
    AppendChangedKeys(mutation, find_child, keys);
    AppendAbortedKeys(state, mutation, keys);
  }
  return keys;
}

// Fills MutationResult::leased_answers, right after `request` has applied.
void AddLeasedAnswers(Shard& shard, LeaseAuthority& leases, LeaseHolderId holder, const CommitRequest& request,
                      CommitResponse& response) {
  std::vector<std::pair<MutationResult*, LeasedAnswer>> candidates;
  std::vector<LeaseKeys> keys;
  for (size_t index = 0; index < request.mutations.size(); ++index) {
    const Mutation& mutation = request.mutations[index];
    Result<MutationResult>& result = response.mutation_results[index];
    if (!mutation.requests_leases || !result.ok()) continue;
    for (Query& follow_up : ListFollowUpQueries(mutation, *result)) {
      ViewQuery query{.view = {mutation.volume}, .query = std::move(follow_up)};
      VersionedAnswer answer = shard.state().queries().AnswerQuery(query);
      keys.push_back(GetAnswerKeys(query, answer.answer, /*is_file_changing=*/true));
      candidates.emplace_back(&*result, LeasedAnswer{std::move(query.query), std::move(answer)});
    }
  }
  if (keys.empty() || !shard.CheckStorage().ok()) return;
  const std::vector<std::optional<LeaseGrant>> grants = leases.GrantAfterChange(holder, keys);
  for (size_t index = 0; index < grants.size(); ++index) {
    auto& [result, leased] = candidates[index];
    leased.response.lease = grants[index];
    if (grants[index]) result->leased_answers.push_back(std::move(leased));
  }
}

}  // namespace

Task<Result<CommitResponse>> ShardService::ProposeCommit(Term term, CommitCommand command) {
  if (!IsLeading() || leadership_->term != term) co_return shard_.group().MakeNotLeaderError();
  std::vector<Mutation>& mutations = command.mutations;
  std::vector<std::pair<size_t, Status>> refusals;
  VolumeDrains::CommitTime commit_time;
  const absl::Cleanup set_commit_time = [&commit_time, &runtime = context_.runtime] {
    if (commit_time) *commit_time = runtime.Now();
  };
  for (size_t index = 0; index < mutations.size(); ++index) {
    if (leadership_->leases->watches().PreventsWriteLease(mutations[index])) {
      mutations[index].requests_write_lease = false;
    }
    Status status = leadership_->drains.AdmitMutation(mutations[index], commit_time);
    if (status.ok()) status = leadership_->cuts->AdmitMutation(mutations[index]);
    if (!status.ok()) {
      refusals.emplace_back(index, std::move(status));
    } else if (!refusals.empty()) {
      mutations[index - refusals.size()] = std::move(mutations[index]);
    }
  }
  mutations.resize(mutations.size() - refusals.size());
  ROWAN_CO_ASSIGN_OR_RETURN(CommitResponse response, co_await shard_.Propose(std::move(command)));
  auto& results = response.mutation_results;
  for (auto& [index, status] : refusals) results.emplace(results.begin() + index, std::move(status));
  co_return response;
}

Task<Result<CommitResponse>> ShardService::HandleCommit(const PeerIdentity& /*peer*/, CommitRequest request) {
  const GroupId group = request.group;
  ROWAN_CO_RETURN_IF_ERROR(CheckLeadership(group));
  // A removed gateway is no observer (I15), and may not know of its removal.
  const auto& nodes = context_.cluster.topology().nodes;
  if (const auto found = nodes.find(request.node); found != nodes.end() && found->second.state == NodeState::kRemoved) {
    co_return MakeError(ErrorCode::kUnavailable, "{} has been removed", found->second.name);
  }
  const LeaseReturn lease_return = std::exchange(request.lease_return, {});
  leadership_->leases->HandleReturn(lease_return);
  const TimePoint deadline = context_.runtime.Now() + kMaxHoldWait;
  while (IsAnyVolumeHeld(shard_.state(), request.mutations) &&
         co_await WaitUntil(context_.runtime, shard_.proposal_completed(), deadline)) {
    ROWAN_CO_RETURN_IF_ERROR(CheckLeadership(group));
  }
  const auto list_keys = [&] { return ListChangedKeys(shard_.state(), request.mutations); };
  co_await shard_.group().PreloadRecords(list_keys);
  ROWAN_CO_RETURN_IF_ERROR(CheckLeadership(group));
  leadership_->expiry_monitor.RecordMutations(request.mutations);
  request.is_space_low = shard_.group().IsSpaceLow();
  const Duration batch_interval = leadership_->pacer.RecordBatch(context_.runtime.Now());
  const std::shared_ptr<LeaseAuthority> leases = leadership_->leases;
  Task<Result<CommitResponse>> proposal = ProposeCommit(leadership_->term, ConvertFields<CommitCommand>(request));
  co_await leases->watches().RevokeForWriteLeases(request.mutations);
  ROWAN_CO_ASSIGN_OR_RETURN(CommitResponse response, co_await leases->RunChange(list_keys, std::move(proposal)));
  if (CheckLeadership(group).ok()) {
    leadership_->transaction_worker.HandleMutations(request.mutations);
    AddLeasedAnswers(shard_, *leadership_->leases, lease_return.holder, request, response);
    for (size_t index = 0; index < request.mutations.size(); ++index) {
      if (response.mutation_results[index].ok()) leadership_->recalls->RecordFlush(request.mutations[index]);
      if (response.mutation_results[index].code() != ErrorCode::kRecallNeeded) continue;
      leadership_->recalls->StartRecallsFor(request.mutations[index]);
    }
  }
  response.commit_point = shard_.GetCommitPoint();
  response.is_witnessed = shard_.group().HasWitnesses();
  response.batch_interval = batch_interval;
  co_await leases->watches().RevokeForChanges(request.mutations, response.mutation_results);
  co_return response;
}

}  // namespace rowan
