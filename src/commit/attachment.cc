#include "commit/attachment.h"

#include <algorithm>

#include "base/log.h"
#include "rpc/schema/shard_admin.h"

namespace rowan {
namespace {

// Each batch of session reports costs the leader a quorum round, and none is urgent.
constexpr BatcherOptions kRenewalOptions{.max_batch_cost = 256 * kKiB, .min_interval = 250ms};

// Bounds a batch by its size: an ordinary mutation costs 1.
size_t GetCommitCost(const Operation& operation) {
  if (const auto* xattr = std::get_if<SetXattr>(&operation)) return 1 + xattr->value.size() / kKiB;
  return 1;
}

Task<> ForwardResult(Future<Result<MutationResult>> source, Future<Result<MutationResult>> target) {
  target.Set(co_await source.Take());
}

}  // namespace

Attachment::Attachment(NodeContext context, GroupId group, AttachmentOptions options,
                       std::shared_ptr<GenerationState> state, AttachFunction attach_on_main_loop)
    : context_(context),
      group_(group),
      options_(options),
      state_(std::move(state)),
      attach_on_main_loop_(std::move(attach_on_main_loop)),
      attaches_(context.runtime, {.max_in_flight = 1}, std::bind_front(&Attachment::SendAttach, this)),
      current_commits_(context.runtime, options.commits, std::bind_front(&Attachment::SendBatch, this)),
      stale_commits_(context.runtime, options.commits, std::bind_front(&Attachment::SendBatch, this)),
      renewals_(context.runtime, kRenewalOptions, std::bind_front(&Attachment::SendRenewal, this)),
      reclamations_(context.runtime, {.max_in_flight = 1}, std::bind_front(&Attachment::SendReclamation, this)) {
  if (!attach_on_main_loop_) tasks_.Spawn(RunRenewals());
}

Task<Result<Generation>> Attachment::GetGeneration() {
  if (const Generation current = generation()) co_return current;
  co_return co_await (attach_on_main_loop_ ? attach_on_main_loop_() : attaches_.Submit({}));
}

Task<Result<std::vector<Result<Generation>>>> Attachment::SendAttach(std::vector<Empty> waiters, Duration timeout) {
  Generation current = generation();
  if (!current) {
    const TimePoint deadline = context_.runtime.Now() + timeout;
    AttachResponse response;
    while (!response.is_new) {
      const AttachRequest request{group_, context_.cluster.self().id, response.generation};
      ROWAN_CO_ASSIGN_OR_RETURN(
          response, co_await context_.cluster.GetGroupClient(group_).Call(request, deadline - context_.runtime.Now()));
    }
    current = response.generation;
    state_->BeginGeneration(current, ChooseFirstSequence(context_.runtime.GetWallTime(), context_.runtime.GetRandom()));
    LogInfo("attached to shard {} with generation {}", group_, current);
  }
  co_return std::vector<Result<Generation>>(waiters.size(), current);
}

void Attachment::HandleFence(Generation generation) {
  if (!state_->EndGeneration(generation)) return;
  LogWarning("generation {} on shard {} is fenced", generation, group_);
  ++context_.runtime.metrics().GetValue("attachment_fences_total");
}

Redundancy Attachment::GetRedundancy(VolumeId volume) const {
  const VolumeInfo* info = context_.cluster.FindCachedVolume(volume);
  return info != nullptr ? info->redundancy : Redundancy::kCopies;
}

Result<Attachment::ObjectReservation> Attachment::ReserveObject(VolumeId volume, const PlacementChoice& choice,
                                                                size_t count) {
  if (ObjectReservation reservation = state_->ReserveObject(volume, choice, count)) return reservation;
  return MakeError(ErrorCode::kUnavailable, "not attached to shard {}", group_);
}

Task<Result<MutationResult>> Attachment::Commit(Generation generation, Mutation mutation) {
  const size_t cost =
      GetCommitCost(mutation.operation) +
      (mutation.abandoned_sequences.size() + mutation.abandoned_creations.size()) * sizeof(uint64_t) / kKiB;
  auto& commits = generation == state_->generation() ? current_commits_ : stale_commits_;
  CommitOutcome outcome = co_await commits.Submit({generation, std::move(mutation)}, cost);
  if (outcome.deferred_result) co_return co_await outcome.deferred_result->Take();
  co_return std::move(outcome.result);
}

Task<Result<std::vector<Attachment::CommitOutcome>>> Attachment::SendBatch(std::vector<QueuedMutation> items,
                                                                           Duration timeout) {
  queue_waits_.Record(options_.commits.timeout - timeout);
  // A commit has one generation. Items of another, which only a fence brings together, stay kUnavailable.
  const Generation generation = items.front().generation;
  CommitRequest request{.generation = generation};
  request.mutations.reserve(items.size());
  for (QueuedMutation& item : items) {
    if (item.generation == generation) request.mutations.push_back(std::move(item.mutation));
  }
  ROWAN_CO_ASSIGN_OR_RETURN(
      std::vector<CommitOutcome> outcomes,
      co_await SendMutations(std::move(request), context_.runtime.Now() + timeout, /*has_lost_attempt=*/false));
  for (size_t index = 0; index < items.size(); ++index) {
    if (items[index].generation != generation) outcomes.emplace(outcomes.begin() + static_cast<ptrdiff_t>(index));
  }
  co_return outcomes;
}

Task<Result<std::vector<Attachment::CommitOutcome>>> Attachment::SendMutations(CommitRequest request,
                                                                               TimePoint deadline,
                                                                               bool has_lost_attempt) {
  if (take_lease_return_) request.lease_return = take_lease_return_();
  ROWAN_CO_ASSIGN_OR_RETURN(CommitResponse response,
                            co_await SendCommit(request, deadline - context_.runtime.Now(), has_lost_attempt));
  std::vector<CommitOutcome> outcomes(request.mutations.size());
  for (size_t index = 0; index < outcomes.size(); ++index) {
    outcomes[index].result = std::move(response.mutation_results[index]);
    if (outcomes[index].result.code() == ErrorCode::kFenced) HandleFence(request.generation);
  }
  for (DeferredMutations& deferred : response.deferred) {
    DeferredResults futures;
    std::vector<Result<MutationResult>> results;
    CommitRequest repetition{.generation = request.generation};
    for (const uint32_t index : deferred.indexes) {
      futures.push_back(outcomes[index].deferred_result.emplace());
      results.push_back(std::move(outcomes[index].result));
      repetition.mutations.push_back(std::move(request.mutations[index]));
    }
    context_.runtime.metrics().GetValue("attachment_deferred_mutations_total") += futures.size();
    if (deferred.watches) {
      AwaitWatchersRequest wait{group_, response.term, *std::move(deferred.watches)};
      tasks_.Spawn(AwaitWatchers(std::move(wait), std::move(results), std::move(futures)));
    } else {
      tasks_.Spawn(ResendMutations(std::move(repetition), deadline, has_lost_attempt, std::move(futures)));
    }
  }
  co_return outcomes;
}

Task<> Attachment::ResendMutations(CommitRequest request, TimePoint deadline, bool has_lost_attempt,
                                   DeferredResults futures) {
  const TimePoint start_time = context_.runtime.Now();
  Result<std::vector<CommitOutcome>> outcomes = co_await SendMutations(std::move(request), deadline, has_lost_attempt);
  repetition_waits_.RecordSince(start_time, futures.size());
  if (!outcomes.ok()) {
    const Status& error = outcomes.status();
    for (const auto& future : futures) {
      future.Set(has_lost_attempt ? Status{ErrorCode::kOutcomeUnknown, error.ToString()} : error);
    }
    co_return;
  }
  for (size_t index = 0; index < futures.size(); ++index) {
    CommitOutcome& outcome = (*outcomes)[index];
    if (outcome.deferred_result) {
      tasks_.Spawn(ForwardResult(*outcome.deferred_result, futures[index]));
    } else {
      futures[index].Set(std::move(outcome.result));
    }
  }
}

Task<> Attachment::AwaitWatchers(AwaitWatchersRequest request, std::vector<Result<MutationResult>> results,
                                 DeferredResults futures) {
  const TimePoint start_time = context_.runtime.Now();
  const TimePoint expiry_time = start_time + kLeaseDuration;
  if (!(co_await context_.cluster.GetGroupClient(group_).Call(request, kMaxAcknowledgementDelay)).ok()) {
    co_await context_.runtime.Sleep(std::max(expiry_time - context_.runtime.Now(), Duration::zero()));
  }
  watcher_waits_.RecordSince(start_time, futures.size());
  for (size_t index = 0; index < futures.size(); ++index) futures[index].Set(std::move(results[index]));
}

Task<Status> Attachment::Relocate(Relocation relocation) {
  CommitRequest request{.generation = relocation.payload.range.object.generation};
  request.relocations.push_back(std::move(relocation));
  bool has_lost_attempt = false;
  ROWAN_CO_ASSIGN_OR_RETURN(const CommitResponse response,
                            co_await SendCommit(request, options_.commits.timeout, has_lost_attempt));
  co_return response.relocation_results.front();
}

Task<Result<CommitResponse>> Attachment::SendCommit(CommitRequest& request, Duration timeout, bool& has_lost_attempt) {
  request.group = group_;
  request.node = context_.cluster.self().id;
  request.object_watermark = state_->GetWatermark(request.generation);
  bool is_own_attempt_lost = false;
  const TimePoint start_time = context_.runtime.Now();
  ROWAN_CO_ASSIGN_OR_RETURN(CommitResponse response, co_await context_.cluster.GetGroupClient(group_).Call(
                                                         request, timeout, &is_own_attempt_lost));
  const TimePoint response_time = call_waits_.RecordSince(start_time, request.mutations.size());
  has_lost_attempt |= is_own_attempt_lost;
  for (Result<MutationResult>& result : response.mutation_results) {
    // A fence is final for the lost attempt too, which had the same generation.
    if (has_lost_attempt && BypassesDeduplication(result.code()) && result.code() != ErrorCode::kFenced) {
      result = Status{ErrorCode::kOutcomeUnknown, result.status().ToString()};
    }
  }
  const auto has_invalid_index = [&](const DeferredMutations& deferred) {
    return std::ranges::any_of(deferred.indexes, [&](uint32_t index) { return index >= request.mutations.size(); });
  };
  if (response.mutation_results.size() != request.mutations.size() ||
      std::ranges::any_of(response.deferred, has_invalid_index) ||
      response.relocation_results.size() != request.relocations.size()) {
    co_return MakeError(ErrorCode::kOutcomeUnknown, "shard {} returned the wrong number of results", group_);
  }
  context_.cluster.ObserveCommitPoint(group_, response.commit_point);
  current_commits_.SetMinInterval(response.batch_interval);
  state_->RecordCommittedWatermark(request.generation, request.object_watermark);
  // The host then repeats its mutations through another gateway, which gets the same results.
  if (!response.is_witnessed && !request.mutations.empty()) {
    ROWAN_CO_RETURN_IF_ERROR(co_await context_.cluster.FlushCommitPoint(group_, response.commit_point));
    flush_waits_.RecordSince(response_time, request.mutations.size());
  }
  co_return response;
}

Task<Result<Version>> Attachment::RenewSession(SessionReport report) {
  ROWAN_CO_RETURN_IF_ERROR(co_await GetGeneration());
  const size_t cost = 1 + report.held_inodes.size();
  co_return co_await renewals_.Submit(std::move(report), cost);
}

Task<Result<std::vector<Result<Version>>>> Attachment::SendRenewal(std::vector<SessionReport> reports,
                                                                   Duration timeout) {
  const RenewRequest request{group_, context_.cluster.self().id, generation(), std::move(reports)};
  Result<RenewResponse> response = co_await context_.cluster.GetGroupClient(group_).Call(request, timeout);
  if (response.code() == ErrorCode::kFenced) HandleFence(request.generation);
  ROWAN_CO_RETURN_IF_ERROR(response);
  context_.cluster.ObserveCommitPoint(group_, response->commit_point);
  co_return std::move(response->session_results);
}

Task<> Attachment::RunRenewals() {
  while (true) {
    co_await context_.runtime.Sleep(options_.renewal_interval);
    if (!generation()) continue;
    // Failures need no handling here: the next renewal follows, and a fence has been noted.
    std::ignore = co_await SendRenewal({}, options_.commits.timeout);
    co_await CommitWatermark(options_.commits.timeout);
  }
}

Task<> Attachment::CommitWatermark(Duration timeout) {
  if (const Generation current = generation(); current && !state_->IsWatermarkCommitted()) {
    CommitRequest request{.generation = current};
    bool has_lost_attempt = false;
    std::ignore = co_await SendCommit(request, timeout, has_lost_attempt);
  }
}

Task<Status> Attachment::ReclaimSpace() { return reclamations_.Submit({}); }

Task<Result<std::vector<Status>>> Attachment::SendReclamation(std::vector<Empty> waiters, Duration timeout) {
  const TimePoint deadline = context_.runtime.Now() + timeout;
  co_await CommitWatermark(timeout);
  ROWAN_CO_ASSIGN_OR_RETURN(const bool frees_space,
                            co_await context_.cluster.GetGroupClient(group_).Call(ReclaimSpaceRequest{group_},
                                                                                  deadline - context_.runtime.Now()));
  co_return std::vector<Status>(waiters.size(), frees_space ? Status() : MakeError(ErrorCode::kNoSpace));
}

}  // namespace rowan
