#include "client/session.h"

#include <absl/cleanup/cleanup.h>

namespace rowan {

Task<Result<Generation>> Session::GetGeneration(ServerPool::Attempts& attempts) {
  if (const auto found = generations_.find(attempts.address()); found != generations_.end()) co_return found->second;
  ROWAN_CO_ASSIGN_OR_RETURN(const Generation generation,
                            co_await attempts.Call(GetGenerationRequest{reader_.view().volume}));
  generations_[attempts.address()] = generation;
  co_return generation;
}

Task<Result<MutationResult>> Session::Mutate(Operation operation, BufferList data, Privilege privilege) {
  const uint64_t sequence = next_sequence_++;
  unfinished_sequences_.insert(sequence);
  const auto* creation = std::get_if<CreateInode>(&operation);
  const bool opens_file = creation != nullptr && creation->is_open_for_writing;
  bool is_outcome_known = false;
  const absl::Cleanup finish = [&] {
    unfinished_sequences_.erase(sequence);
    if (is_outcome_known) return;
    abandoned_sequences_.insert(sequence);
    if (opens_file && abandoned_creations_.size() < kMaxAbandonedSequences) abandoned_creations_.insert(sequence);
  };
  MutateRequest request{.mutation = {.volume = reader_.view().volume,
                                     .session = id_,
                                     .sequence = sequence,
                                     .operation = std::move(operation),
                                     .privilege = privilege},
                        .data = std::move(data)};
  reader_.PrepareMutation(request);
  Result<MutationResult> result = co_await MutateWithRetries(request);
  if (result.ok()) reader_.RecordMutation(request.mutation.operation, *result);
  is_outcome_known = result.code() != ErrorCode::kOutcomeUnknown;
  co_return result;
}

Task<Result<MutationResult>> Session::SendAttempt(ServerPool::Attempts& attempts, MutateRequest& request) {
  Mutation& mutation = request.mutation;
  mutation.floor = reader_.floor();
  mutation.lowest_unfinished_sequence = *unfinished_sequences_.begin();
  abandoned_sequences_.erase(abandoned_sequences_.begin(),
                             abandoned_sequences_.lower_bound(mutation.lowest_unfinished_sequence));
  // The lowest sequence began before any of them was abandoned, so it need not be ordered after them.
  mutation.abandoned_sequences.clear();
  if (mutation.sequence > mutation.lowest_unfinished_sequence) {
    if (abandoned_sequences_.size() > kMaxAbandonedSequences) {
      co_return MakeError(ErrorCode::kUnavailable, "{} abandoned mutations wait for an earlier one",
                          abandoned_sequences_.size());
    }
    mutation.abandoned_sequences.assign(abandoned_sequences_.begin(), abandoned_sequences_.end());
  }
  // A mutation that began earlier does not refuse them, so it cannot settle them either.
  mutation.abandoned_creations.assign(abandoned_creations_.begin(),
                                      abandoned_creations_.lower_bound(mutation.sequence));
  ROWAN_CO_ASSIGN_OR_RETURN(MutationResult result, co_await attempts.Call(request));
  for (const uint64_t sequence : mutation.abandoned_creations) abandoned_creations_.erase(sequence);
  for (const uint64_t sequence : mutation.abandoned_sequences) abandoned_sequences_.erase(sequence);
  reader_.RaiseFloor(result.version);
  co_return result;
}

Task<Result<MutationResult>> Session::MutateWithRetries(MutateRequest& request) {
  const bool allows_failover = pool_.options().allows_failover;
  bool is_outcome_unknown = false;
  bool has_retried_stamp = false;

  for (ServerPool::Attempts attempts(pool_);;) {
    // Without failover the first stamp stays, so that a write which waited through a fence fails.
    const Result<Generation> generation =
        allows_failover || !request.generation ? co_await GetGeneration(attempts) : request.generation;
    Status error = generation.status();
    if (generation.ok()) {
      request.generation = *generation;
      Result<MutationResult> result = co_await SendAttempt(attempts, request);
      if (result.ok()) co_return result;
      error = result.status();
      is_outcome_unknown |= error.code == ErrorCode::kOutcomeUnknown;
      if (error.code == ErrorCode::kFenced || error.code == ErrorCode::kVolumeMoved) {
        generations_.erase(attempts.address());
      }
      if (error.code == ErrorCode::kVolumeMoved) request.generation = Generation();
      // An immediate refusal means that the stamp was out of date before this mutation began.
      if (error.code == ErrorCode::kFenced && !is_outcome_unknown &&
          attempts.GetElapsedTime() < pool_.options().silence_timeout && !std::exchange(has_retried_stamp, true)) {
        request.generation = Generation();
        continue;
      }
    }
    // Every attempt had the fenced generation, and the shard has found none of them applied.
    if (error.code == ErrorCode::kFenced && !allows_failover && (generation.ok() || !is_outcome_unknown)) {
      co_return error;
    }
    if (co_await attempts.PrepareRetry(error)) continue;

    if (is_outcome_unknown && BypassesDeduplication(error.code)) {
      co_return MakeError(ErrorCode::kOutcomeUnknown, "outcome unknown: {}", error);
    }
    co_return IsRetryable(error.code) ? Status{ErrorCode::kUnavailable, error.ToString()} : error;
  }
}

}  // namespace rowan
