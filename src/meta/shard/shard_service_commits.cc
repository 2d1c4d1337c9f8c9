// The part of ShardService that commits the mutations of gateways.
#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "meta/shard/commit_leases.h"
#include "meta/shard/shard_service.h"

namespace rowan {
namespace {

// A release holds a volume for milliseconds. Waiting is cheaper than having clients send their payload again.
constexpr Duration kMaxHoldWait = 500ms;

bool IsAnyVolumeHeld(ShardState& state, const std::vector<Mutation>& mutations) {
  VolumeId checked_volume;
  return std::ranges::any_of(mutations, [&](const Mutation& mutation) {
    return std::exchange(checked_volume, mutation.volume) != mutation.volume && IsVolumeHeld(state, mutation.volume);
  });
}

std::vector<RevocationRounds::SharedRound> StartWriteLeaseProbes(WatchTable& watches,
                                                                 const std::vector<Mutation>& mutations) {
  std::vector<RevocationRounds::SharedRound> rounds;
  for (const Mutation& mutation : mutations) {
    std::ranges::move(watches.StartWriteLeaseProbe(mutation), std::back_inserter(rounds));
  }
  return rounds;
}

}  // namespace

Task<Result<CommitResponse>> ShardService::ProposeCommit(Term term, CommitCommand command, TimePoint arrival_time) {
  if (!IsLeading() || leadership_->term != term) co_return shard_.group().MakeNotLeaderError();
  std::vector<Mutation>& mutations = command.mutations;
  revocation_waits_.RecordSince(arrival_time, mutations.size());
  std::vector<std::pair<size_t, Status>> refusals;
  VolumeDrains::CommitTime commit_time;
  const absl::Cleanup set_commit_time = [&commit_time, &runtime = context_.runtime] {
    if (commit_time) *commit_time = runtime.Now();
  };
  for (size_t index = 0; index < mutations.size(); ++index) {
    if (leadership_->leases->watches().PreventsWriteLease(mutations[index])) {
      mutations[index].requests_write_lease = false;
    }
    // Only the leader reads these two.
    mutations[index].watch_includes_content.reset();
    mutations[index].expected_rename_target.clear();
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
  const TimePoint arrival_time = context_.runtime.Now();
  ROWAN_CO_RETURN_IF_ERROR(CheckLeadership(group));
  // A removed gateway is no observer (I15), and may not know of its removal.
  const auto& nodes = context_.cluster.topology().nodes;
  if (const auto found = nodes.find(request.node); found != nodes.end() && found->second.state == NodeState::kRemoved) {
    co_return MakeError(ErrorCode::kUnavailable, "{} has been removed", found->second.name);
  }
  const LeaseReturn lease_return = std::exchange(request.lease_return, {});
  leadership_->leases->HandleReturn(lease_return);
  std::shared_ptr<LeaseAuthority> leases = leadership_->leases;
  const auto list_keys = [&] {
    return ListMutationKeys(shard_.state(), *leases, request.mutations, /*may_have_applied=*/true).all.keys;
  };
  co_await shard_.group().PreloadRecords(list_keys);
  ROWAN_CO_RETURN_IF_ERROR(CheckLeadership(group));
  const Term term = leadership_->term;
  leases = leadership_->leases;
  const bool may_defer = context_.cluster.topology().feature_version >= kFeatureVersion5;
  MutationKeys keys = ListMutationKeys(shard_.state(), *leases, request.mutations);
  std::vector<DeferredMutations> blocked;
  if (may_defer) blocked = DeferBlockedMutations(shard_.state(), *leases, keys, request.mutations);
  bool are_keys_outdated = !blocked.empty();
  const TimePoint deadline = context_.runtime.Now() + kMaxHoldWait;
  while (IsAnyVolumeHeld(shard_.state(), request.mutations) && context_.runtime.Now() < deadline) {
    are_keys_outdated = true;
    co_await WaitUntil(context_.runtime, shard_.proposal_completed(), deadline);
    ROWAN_CO_RETURN_IF_ERROR(CheckLeadership(group));
  }
  leadership_->expiry_monitor.RecordMutations(request.mutations);
  request.is_space_low = shard_.group().IsSpaceLow();
  const Duration batch_interval = RecordBatch(context_.runtime.Now());
  if (auto probes = StartWriteLeaseProbes(leases->watches(), request.mutations); !probes.empty()) {
    are_keys_outdated = true;
    co_await leases->rounds().WaitForRounds(std::move(probes));
    ROWAN_CO_RETURN_IF_ERROR(CheckLeadership(group));
  }
  if (are_keys_outdated) keys = ListMutationKeys(shard_.state(), *leases, request.mutations);
  ROWAN_CO_ASSIGN_OR_RETURN(
      CommitResponse response,
      co_await leases->RunCommit(list_keys, std::move(keys.all),
                                 ProposeCommit(term, ConvertFields<CommitCommand>(request), arrival_time)));
  if (CheckLeadership(group).ok()) {
    leadership_->transaction_worker.HandleMutations(request.mutations);
    leadership_->tree_job_worker.HandleMutations(request.mutations);
    leadership_->lock_queues.HandleMutations(request.mutations, response.mutation_results);
    AddLeasedAnswers(shard_, *leadership_->leases, lease_return.holder, request.mutations, response);
    for (size_t index = 0; index < request.mutations.size(); ++index) {
      if (response.mutation_results[index].ok()) leadership_->recalls->RecordFlush(request.mutations[index]);
      if (response.mutation_results[index].code() != ErrorCode::kRecallNeeded) continue;
      leadership_->recalls->StartRecallsFor(request.mutations[index]);
    }
  }
  response.commit_point = shard_.GetCommitPoint();
  response.is_witnessed = shard_.group().HasWitnesses();
  response.batch_interval = batch_interval;
  const auto read_attributes = [&](VolumeId volume, InodeId inode) -> VersionedAnswer {
    if (!IsLeading()) return {.answer = shard_.group().MakeNotLeaderError()};
    VersionedAnswer answer =
        shard_.state().queries().AnswerQuery({.view = {volume}, .query = GetAttributesQuery{inode}});
    if (Status status = shard_.CheckStorage(); !status.ok()) answer.answer = std::move(status);
    return answer;
  };
  response.deferred = leases->watches().StartNotices(request.mutations, response.mutation_results, read_attributes);
  if (!may_defer || shard_.group().GetLeaderTerm() != term) {
    for (DeferredMutations& deferred : std::exchange(response.deferred, {})) {
      co_await leases->watches().WaitForWatchers(*std::move(deferred.watches));
    }
  }
  RestoreBlockedMutations(std::move(blocked), response);
  if (!response.deferred.empty()) response.term = term;
  commit_waits_.RecordSince(arrival_time, response.mutation_results.size());
  co_return response;
}

Task<Result<Empty>> ShardService::HandleAwaitWatchers(const PeerIdentity& /*peer*/, AwaitWatchersRequest request) {
  ROWAN_CO_RETURN_IF_ERROR(CheckLeadership(request.group));
  if (leadership_->term != request.term) co_return MakeError(ErrorCode::kStale, "term {} has ended", request.term);
  const std::shared_ptr<LeaseAuthority> leases = leadership_->leases;
  co_await leases->watches().WaitForWatchers(std::move(request.watches));
  co_return Empty();
}

}  // namespace rowan
