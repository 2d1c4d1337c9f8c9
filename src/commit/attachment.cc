#include "commit/attachment.h"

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

}  // namespace

Attachment::Attachment(NodeContext context, GroupId group, AttachmentOptions options,
                       std::shared_ptr<GenerationState> state, AttachFunction attach_on_main_loop)
    : context_(context),
      group_(group),
      options_(options),
      state_(std::move(state)),
      attach_on_main_loop_(std::move(attach_on_main_loop)),
      attaches_(context.runtime, {.max_in_flight = 1}, std::bind_front(&Attachment::SendAttach, this)),
      current_commits_(context.runtime, options.commits, std::bind_front(&Attachment::SendMutations, this)),
      stale_commits_(context.runtime, options.commits, std::bind_front(&Attachment::SendMutations, this)),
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
    state_->BeginGeneration(current);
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
  return (generation == state_->generation() ? current_commits_ : stale_commits_)
      .Submit({generation, std::move(mutation)}, cost);
}

Task<Result<std::vector<Result<MutationResult>>>> Attachment::SendMutations(std::vector<QueuedMutation> items,
                                                                            Duration timeout) {
  // A commit has one generation. Items of another, which only a fence brings together, stay kUnavailable.
  const Generation generation = items.front().generation;
  CommitRequest request{.generation = generation};
  if (take_lease_return_) request.lease_return = take_lease_return_();
  request.mutations.reserve(items.size());
  for (QueuedMutation& item : items) {
    if (item.generation == generation) request.mutations.push_back(std::move(item.mutation));
  }
  ROWAN_CO_ASSIGN_OR_RETURN(CommitResponse response, co_await SendCommit(std::move(request), timeout));
  std::vector<Result<MutationResult>> results(items.size());
  auto next_result = response.mutation_results.begin();
  for (size_t index = 0; index < items.size(); ++index) {
    if (items[index].generation != generation) continue;
    results[index] = std::move(*next_result++);
    if (results[index].code() == ErrorCode::kFenced) HandleFence(generation);
  }
  co_return results;
}

Task<Status> Attachment::Relocate(Relocation relocation) {
  CommitRequest request{.generation = relocation.payload.range.object.generation};
  request.relocations.push_back(std::move(relocation));
  ROWAN_CO_ASSIGN_OR_RETURN(const CommitResponse response,
                            co_await SendCommit(std::move(request), options_.commits.timeout));
  co_return response.relocation_results.front();
}

Task<Result<CommitResponse>> Attachment::SendCommit(CommitRequest request, Duration timeout) {
  request.group = group_;
  request.node = context_.cluster.self().id;
  request.object_watermark = state_->GetWatermark(request.generation);
  bool has_lost_attempt = false;
  ROWAN_CO_ASSIGN_OR_RETURN(CommitResponse response,
                            co_await context_.cluster.GetGroupClient(group_).Call(request, timeout, &has_lost_attempt));
  for (Result<MutationResult>& result : response.mutation_results) {
    // A fence is final for the lost attempt too, which had the same generation.
    if (has_lost_attempt && BypassesDeduplication(result.code()) && result.code() != ErrorCode::kFenced) {
      result = Status{ErrorCode::kOutcomeUnknown, result.status().ToString()};
    }
  }
  if (response.mutation_results.size() != request.mutations.size() ||
      response.relocation_results.size() != request.relocations.size()) {
    co_return MakeError(ErrorCode::kOutcomeUnknown, "shard {} returned the wrong number of results", group_);
  }
  context_.cluster.ObserveCommitPoint(group_, response.commit_point);
  current_commits_.SetMinInterval(response.batch_interval);
  state_->RecordCommittedWatermark(request.generation, request.object_watermark);
  // The host then repeats its mutations through another gateway, which gets the same results.
  if (!response.is_witnessed && !request.mutations.empty()) {
    ROWAN_CO_RETURN_IF_ERROR(co_await context_.cluster.FlushCommitPoint(group_, response.commit_point));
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
    std::ignore = co_await SendCommit({.generation = current}, timeout);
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
