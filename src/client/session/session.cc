#include "client/session/session.h"

#include <absl/cleanup/cleanup.h>

#include "client/jobs/job_meter.h"
#include "rpc/schema/session_limits.h"
#include "rpc/schema/unfenced_operations.h"

namespace rowan {
namespace {

// A mutation that waited until a silent host's session expires would take the room of writes that have returned there.
// It begins when that host's lease has been broken, after a recall of 5 s.
constexpr Duration kRetainedQuotaTimeout = 15s;

bool IsBuffered(const Operation& operation) {
  const auto* write = std::get_if<WriteData>(&operation);
  return write != nullptr ? write->buffered.has_value() : std::holds_alternative<CommitAttributes>(operation);
}

}  // namespace

bool IsVolumeDeleted(const Status& error) {
  return error.code == ErrorCode::kStale && error.cause == ErrorCause::kVolumeDeleted;
}

Task<Result<Generation>> Session::GetGeneration(ServerPool::Attempts& attempts) {
  if (const auto found = generations_.find(attempts.address()); found != generations_.end()) co_return found->second;
  ROWAN_CO_ASSIGN_OR_RETURN(const Generation generation,
                            co_await attempts.Call(GetGenerationRequest{reader_.view().volume}));
  generations_[attempts.address()] = generation;
  co_return generation;
}

Session::Session(ServerPool& pool, ViewReader& reader, MutationJournal& journal, RetainedMemory* memory, SessionId id)
    : pool_(pool), reader_(reader), journal_(journal), state_{id}, record_(memory, RecordKind::kSession) {}

bool Session::TryResume(RetainedRecord& record) {
  auto state = record.Load<State>();
  if (state.id != id()) return false;
  state_ = std::move(state);
  record_ = std::move(record);
  next_sequence_ = state_.sequence_limit;
  abandoned_count_ = state_.abandoned_sequences.size();
  for (const uint64_t sequence : journal_.ListInheritedSequences(id())) unfinished_sequences_.insert(sequence);
  return true;
}

uint64_t Session::AllocateSequence() {
  constexpr uint64_t kReservedSequenceCount = 1024;
  if (next_sequence_ == state_.sequence_limit) {
    state_.sequence_limit += kReservedSequenceCount;
    record_.Store(state_);
  }
  unfinished_sequences_.insert(next_sequence_);
  return next_sequence_++;
}

void Session::FinishSequence(uint64_t sequence) {
  unfinished_sequences_.erase(sequence);
  result_window_waiters_.erase(sequence);
  while (!result_window_waiters_.empty() && IsInResultWindow(result_window_waiters_.begin()->first)) {
    result_window_waiters_.extract(result_window_waiters_.begin()).mapped().NotifyAll();
  }
}

bool Session::IsInResultWindow(uint64_t sequence) const {
  return sequence < *unfinished_sequences_.begin() + kMaxUnfinishedResults;
}

Task<Status> Session::WaitForResultWindow(uint64_t sequence) {
  const Duration timeout = pool_.options().io_timeout;
  const TimePoint deadline = pool_.runtime().GetDeadline(timeout == Duration::zero() ? Duration::max() : timeout);
  co_await WaitUntil(pool_.runtime(), result_window_waiters_[sequence], deadline);
  if (IsInResultWindow(sequence)) co_return Status();
  co_return MakeError(ErrorCode::kUnavailable, "mutation {} of session {} has waited {:g} s for mutation {}", sequence,
                      id(), ConvertToSeconds(timeout), *unfinished_sequences_.begin());
}

void Session::AbandonMutation(uint64_t sequence, bool opens_file) {
  FinishSequence(sequence);
  state_.abandoned_sequences.insert(sequence);
  ++abandoned_count_;
  if (opens_file && state_.abandoned_creations.size() < kMaxAbandonedSequences) {
    state_.abandoned_creations.insert(sequence);
  }
  record_.Store(state_);
}

// Any later mutation refuses them. Deleting an absent pin changes nothing, needs no write grant, and is accepted by a
// read-only volume and by every release.
Task<Status> Session::ResolveAbandonedMutations() {
  const uint64_t count = abandoned_count_;
  const std::set<uint64_t> sequences = state_.abandoned_sequences;
  const Status status = (co_await Mutate(DeletePin{})).status();
  const bool is_resolved = (status.code == ErrorCode::kStale && !IsVolumeDeleted(status)) ||
                           status.code == ErrorCode::kSessionExpired ||
                           // Every attempt had a generation of the fenced gateway.
                           (status.code == ErrorCode::kFenced && !pool_.options().allows_failover);
  if (!is_resolved) {
    co_return status.ok() ? MakeError(ErrorCode::kCorrupt, "the shard has deleted an absent pin") : status;
  }
  resolved_count_ = std::max(resolved_count_, count);
  for (const uint64_t sequence : sequences) state_.abandoned_sequences.erase(sequence);
  record_.Store(state_);
  co_return {};
}

Task<Result<MutationResult>> Session::Mutate(Operation operation, BufferList data, MutationOptions options) {
  const auto* creation = std::get_if<CreateInode>(&operation);
  const bool opens_file = creation != nullptr && creation->is_open_for_writing;
  const uint64_t fingerprint = MutationJournal::ComputeFingerprint(operation, data.size());
  const std::optional<MutationJournal::Handle> resumed = id() ? journal_.ResumeMutation(fingerprint) : std::nullopt;
  // On a kernel that splits calls, the predecessor may have sent this append with another length.
  if (const auto* write = std::get_if<WriteData>(&operation);
      write && write->is_append && !resumed && journal_.HasInheritedMutation()) {
    co_return MakeError(ErrorCode::kOutcomeUnknown, "the previous process may have appended to inode {}", write->inode);
  }
  const auto handle = resumed ? *resumed
                              : journal_.BeginMutation({.fingerprint = fingerprint,
                                                        .session = id(),
                                                        .sequence = AllocateSequence(),
                                                        .opens_file = opens_file});
  const MutationJournal::Entry& entry = MutationJournal::GetEntry(handle);
  const uint64_t sequence = entry.sequence;
  const bool needs_attempt = !entry.result && entry.session == id();
  Result<MutationResult> result =
      ConvertResult<MutationResult>(entry.result.value_or(MakeError(ErrorCode::kOutcomeUnknown)));
  const absl::Cleanup finish = [&] {
    if (needs_attempt) {
      FinishSequence(sequence);
      if (result.code() == ErrorCode::kOutcomeUnknown) AbandonMutation(sequence, opens_file);
    }
    journal_.FinishMutation(handle, result);
  };
  if (!needs_attempt) co_return std::as_const(result);
  // A predecessor may have sent a resumed mutation, so only the shard can refuse that.
  if (!resumed && !IsInResultWindow(sequence)) {
    if (const Status status = co_await WaitForResultWindow(sequence); !status.ok()) {
      result = status;
      co_return status;
    }
  }
  MutateRequest request{.mutation = {.volume = reader_.view().volume,
                                     .session = id(),
                                     .sequence = sequence,
                                     .operation = std::move(operation),
                                     .privilege = options.privilege,
                                     .requests_write_lease = options.requests_write_lease},
                        .data = std::move(data)};
  request.mutation.accepts_allowance = options.requests_write_lease;
  reader_.PrepareMutation(request);
  // Only the gateway that granted the leases can take them back.
  const size_t spread_bytes = request.lease_return.keys.empty() ? options.spread_bytes : 0;
  // Until the floor is saved, `result` stays unknown for a caller that is cancelled.
  Result<MutationResult> reply =
      co_await MutateWithRetries(request, spread_bytes, options, /*is_outcome_unknown=*/resumed.has_value());
  if (reply.ok() && reader_.NeedsFloorSave(reply->version)) {
    const Status status = co_await reader_.SaveFloor();
    if (!status.ok()) reply = MakeError(ErrorCode::kOutcomeUnknown, "the change is not acknowledged: {}", status);
  }
  result = std::move(reply);
  if (result.ok()) reader_.RecordMutation(request.mutation.operation, *result);
  // The condition that has failed may be one that only the predecessor had set.
  if (resumed && result.code() == ErrorCode::kConflict) {
    co_return co_await Mutate(std::move(request.mutation.operation), std::move(request.data), options);
  }
  co_return std::as_const(result);  // `finish` still reads it.
}

Task<Result<MutationResult>> Session::SendAttempt(ServerPool::Attempts& attempts, MutateRequest& request) {
  Mutation& mutation = request.mutation;
  mutation.floor = reader_.floor();
  mutation.lowest_unfinished_sequence = *unfinished_sequences_.begin();
  state_.abandoned_sequences.erase(state_.abandoned_sequences.begin(),
                                   state_.abandoned_sequences.lower_bound(mutation.lowest_unfinished_sequence));
  // The lowest sequence began before any of them was abandoned, so it need not be ordered after them.
  mutation.abandoned_sequences.clear();
  if (mutation.sequence > mutation.lowest_unfinished_sequence) {
    if (state_.abandoned_sequences.size() > kMaxAbandonedSequences) {
      co_return MakeError(ErrorCode::kUnavailable, "{} abandoned mutations wait for an earlier one",
                          state_.abandoned_sequences.size());
    }
    mutation.abandoned_sequences.assign(state_.abandoned_sequences.begin(), state_.abandoned_sequences.end());
  }
  // A mutation that began earlier does not refuse them, so it cannot settle them either.
  mutation.abandoned_creations.assign(state_.abandoned_creations.begin(),
                                      state_.abandoned_creations.lower_bound(mutation.sequence));
  ROWAN_CO_ASSIGN_OR_RETURN(MutationResult result, co_await attempts.Call(request));
  RecordJobLoad(request.GetDataSize() > 0 ? LoadKind::kWrite : LoadKind::kMetadataChange, request.GetDataSize());
  for (const uint64_t sequence : mutation.abandoned_creations) state_.abandoned_creations.erase(sequence);
  for (const uint64_t sequence : mutation.abandoned_sequences) state_.abandoned_sequences.erase(sequence);
  if (!mutation.abandoned_creations.empty()) record_.Store(state_);
  reader_.RaiseFloor(result.version);
  co_return result;
}

Task<Result<MutationResult>> Session::SendDirectWrite(ServerPool::Attempts& attempts, MutateRequest& request,
                                                      ObjectRange upload) {
  BufferList data = std::exchange(request.data, {});
  request.uploaded_range = upload;
  Result<MutationResult> result = co_await SendAttempt(attempts, request);
  request.uploaded_range.reset();
  request.data = std::move(data);
  if (result.code() != ErrorCode::kUploadMissing) co_return result;
  direct_writer_.RecordFailure();
  co_return co_await SendAttempt(attempts, request);
}

// Each of these queries recalls what it finds. Their errors are left for the next attempt of the mutation to report.
Task<Status> Session::WaitForRecalls(const Operation& operation) {
  if (const auto* set = std::get_if<SetLock>(&operation)) {
    const Result<Answer> answer = co_await reader_.QueryCommittedState(TestLockQuery{set->inode, id(), set->lock});
    const auto* conflict = answer.ok() ? std::get_if<FileLock>(&*answer) : nullptr;
    if (conflict != nullptr && conflict->delegation_epoch) co_return MakeError(ErrorCode::kWouldBlock);
  }
  const OperationTargets targets = GetProperties(operation).targets;
  for (const OperationTarget& target : targets) {
    std::ignore = co_await reader_.QueryCommittedState(MakeTargetQuery(target));
  }
  co_return Status();
}

Task<Result<MutationResult>> Session::MutateWithRetries(MutateRequest& request, size_t spread_bytes,
                                                        const MutationOptions& options, bool is_outcome_unknown) {
  const bool allows_failover = pool_.options().allows_failover;
  std::set<Generation> refused_generations;
  Duration move_time{};  // Since the first attempt. The attempts on another shard begin then.
  Status fence_error;
  std::optional<TimePoint> hold_deadline;
  std::optional<TimePoint> quota_deadline;
  TransferWindow::Transfer transfer(pool_.upload_window(), request.data.size());
  if (!transfer.TryStart()) co_await transfer.WaitAndStart();
  if (spread_bytes > 0 && pool_.upload_window().IsLinkSlow()) spread_bytes = 0;
  const size_t data_size = request.data.size();
  // Only the first attempt can use an upload.
  if (direct_writer_.PrepareUpload(data_size)) co_await direct_writer_.WaitForReservation();
  std::optional<ObjectRange> upload = direct_writer_.TryUpload(request.data);

  for (ServerPool::Attempts attempts(pool_, upload ? 0 : spread_bytes);; upload.reset()) {
    // Without failover the first generation stays, so that a write which waited through a fence fails.
    Result<Generation> generation =
        allows_failover || !request.generation ? co_await GetGeneration(attempts) : request.generation;
    if (generation.code() == ErrorCode::kFenced &&
        MayBypassFence(request.mutation.operation, pool_.feature_version())) {
      generation = Generation();
    }
    Status error = generation.status();
    if (error.code == ErrorCode::kFenced) fence_error = error;
    if (generation.ok()) {
      request.generation = *generation;
      Result<MutationResult> result =
          co_await (upload ? SendDirectWrite(attempts, request, *upload) : SendAttempt(attempts, request));
      if (result.ok()) {
        transfer.Finish(data_size);
        co_return result;
      }
      error = result.status();
      if (error.code == ErrorCode::kRecallNeeded || error.code == ErrorCode::kVolumeHeld) transfer.Release();
      is_outcome_unknown |= error.code == ErrorCode::kOutcomeUnknown;
      if (error.code == ErrorCode::kFenced || error.code == ErrorCode::kVolumeMoved) {
        generations_.erase(attempts.address());
      }
      if (error.code == ErrorCode::kVolumeMoved) {
        request.generation = Generation();
        move_time = attempts.GetElapsedTime();
      }
      // An immediate refusal means that the generation was out of date before this mutation began.
      if (error.code == ErrorCode::kFenced && !is_outcome_unknown &&
          attempts.GetElapsedTime() - move_time < ServerPool::Attempts::kSilenceTimeout &&
          refused_generations.insert(*generation).second) {
        request.generation = Generation();
        continue;
      }
    }
    // Every attempt had the fenced generation, and the shard has found none of them applied.
    if (error.code == ErrorCode::kFenced && !allows_failover && (generation.ok() || !is_outcome_unknown)) {
      co_return error;
    }
    if (error.code == ErrorCode::kRecallNeeded) {
      const Status status = co_await WaitForRecalls(request.mutation.operation);
      if (!status.ok() && !is_outcome_unknown) co_return status;
    }
    if (error.code == ErrorCode::kVolumeHeld && options.blocks_drain) {
      request.mutation.bypasses_drain = options.blocks_drain();
    }
    if (error.code == ErrorCode::kVolumeHeld && options.hold_timeout && !is_outcome_unknown) {
      if (!hold_deadline) hold_deadline = pool_.runtime().Now() + *options.hold_timeout;
      if (pool_.runtime().Now() >= *hold_deadline) co_return error;
    }
    if (error.cause == ErrorCause::kRetainedQuota && pool_.options().io_timeout != Duration::zero()) {
      if (!quota_deadline) quota_deadline = pool_.runtime().Now() + kRetainedQuotaTimeout;
      if (pool_.runtime().Now() >= *quota_deadline && !is_outcome_unknown) {
        co_return Status{ErrorCode::kQuotaExceeded, error.message};
      }
    }
    if (co_await attempts.PrepareRetry(error)) continue;

    // The last attempt may have gone to a dead gateway, whose error would hide that the live one is fenced.
    if (!fence_error.ok() && error.code == ErrorCode::kUnavailable) {
      error = MakeError(error.code, "{}; {}", fence_error, error);
    }
    // The shard recognizes a buffered change in the next session too, by its epoch and index.
    if (error.code == ErrorCode::kSessionExpired && IsBuffered(request.mutation.operation)) co_return error;
    if (is_outcome_unknown && (BypassesDeduplication(error.code) || IsVolumeDeleted(error))) {
      co_return MakeError(ErrorCode::kOutcomeUnknown, "outcome unknown: {}", error);
    }
    if (error.cause == ErrorCause::kFreeingSpace) co_return MakeError(ErrorCode::kNoSpace, "{}", error);
    co_return IsRetryable(error.code) ? MakeError(ErrorCode::kUnavailable, "{}", error) : error;
  }
}

}  // namespace rowan
