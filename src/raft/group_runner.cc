#include "raft/group_runner.h"

#include <algorithm>

namespace rowan {
namespace {

// These bound the apply before other events, such as reads and the acknowledgements of later entries, get a turn.
constexpr size_t kMaxEntriesPerStep = 256;
constexpr Duration kMinApplyDuration = 1ms;
constexpr Duration kMaxApplyDuration = 20ms;
constexpr Duration kPollInterval = 1ms;
constexpr Duration kMaxCheckpointDelay = 30s;
// A busy leader sends a follower this many messages with entries in the time that one entry takes to commit. That adds
// a twelfth to the mean, and bounds its packets however many gateways commit (journal/leader-packets.md).
constexpr int kAppendsPerReplication = 6;
constexpr size_t kMinPacedProposalCount = 4;
// A shorter wait costs as much as the messages that it saves.
constexpr Duration kMinAppendInterval = 200us;
constexpr Duration kMaxAppendInterval = 8ms;

}  // namespace

GroupRunner::AppliedState::AppliedState(StateStore opened_store, const GroupConfig& config, Metrics& metrics)
    : store(std::move(opened_store)),
      observed_store(*store.records),
      loaded_store(observed_store),
      cache(loaded_store),
      machine(config.create_state_machine(cache)),
      applied(store.checkpoint.position),
      lookahead(*store.records, loaded_store, *machine, metrics) {}

GroupRunner::GroupRunner(HostContext& host, GroupConfig config)
    : host_(host),
      config_(std::move(config)),
      store_directory_(host.runtime.disk(), GetDirectory(), host.options.store),
      snapshot_receiver_(store_directory_),
      applied_entry_count_(host.runtime.metrics().GetValue("raft_applied_entries_total")),
      log_write_count_(host.runtime.metrics().GetValue("raft_log_writes_total")) {}

Task<Status> GroupRunner::Start() {
  Status status = co_await OpenStorage();
  if (status.code == ErrorCode::kNoSpace) {
    co_await DeleteReserve(/*is_startup=*/true);
    status = co_await OpenStorage();
    std::ignore = co_await host_.reserve.Call(host_.runtime,
                                              [](SpaceReserve& reserve) { return reserve.RestoreStartupReserve(); });
  }
  ROWAN_CO_RETURN_IF_ERROR(status);
  tasks_.Spawn(RunSteps());
  tasks_.Spawn(ReopenAfterFailures());
  // The caller gives up its permission to bootstrap next, so the founding entry must be durable by then.
  while (config_.is_bootstrap && core_->log().last_index() && !core_->log().durable_index()) {
    co_await host_.runtime.Sleep(kPollInterval);
  }
  co_return Status();
}

void GroupRunner::Tick() {
  if (!is_running()) return;
  if (pending_load_count_ > 0) time_without_completed_load_ += GetTickInterval(host_.options);
  host_.condition.are_reads_stalled = time_without_completed_load_ >= 2 * host_.options.election_timeout;
  // Other errors also reach the next checkpoint.
  if (host_.condition.is_space_low && state_->store.records->RequestCompaction().code == ErrorCode::kNoSpace) {
    tasks_.Spawn(DeleteReserve());
  }
  core_->Tick(host_.condition);
  ArchiveCompactedEntries();
  RunStep();
  const bool is_checkpoint_due = IsCheckpointDue();
  checkpoint_delay_ = is_checkpoint_due ? checkpoint_delay_ + GetTickInterval(host_.options) : Duration::zero();
  if (is_checkpoint_due) checkpoint_needed_.NotifyAll();
  if (IsLogTrimDue()) write_needed_.NotifyAll();
}

bool GroupRunner::AreCheckpointsStalled() const { return checkpoint_delay_ >= kMaxCheckpointDelay; }

void GroupRunner::Receive(RaftMessage message) {
  if (!is_running()) return;
  core_->Receive(std::move(message));
  ScheduleStep();
}

void GroupRunner::ScheduleStep() {
  is_step_scheduled_ = true;
  step_scheduled_.NotifyAll();
}

Task<> GroupRunner::RunSteps() {
  while (true) {
    // A step that has asked for another one, to continue a long apply, lets the loop handle its events first.
    if (is_step_scheduled_) co_await host_.runtime.Yield();
    while (!is_step_scheduled_) co_await step_scheduled_.Wait();
    co_await host_.runtime.WaitForEndOfTurn();
    is_step_scheduled_ = false;
    if (is_running()) RunStep();
  }
}

void GroupRunner::AnticipateTransfer() {
  if (is_running() && GetLeaderTerm() && prepare_transfer_) prepare_transfer_();
}

Task<> GroupRunner::PrepareTransfer() {
  while (core_->is_transferring() && !prepare_transfer_()) co_await host_.runtime.Sleep(kPollInterval);
  ScheduleStep();
}

void GroupRunner::RunStep() {
  const bool is_preparing = core_->is_transferring() && prepare_transfer_ && !prepare_transfer_();
  core_->SetTransferDelayed(is_preparing);
  if (is_preparing && transfer_preparation_.size() == 0) transfer_preparation_.Spawn(PrepareTransfer());
  const TimePoint now = host_.runtime.Now();
  if (core_->is_leader()) core_->replicator().SetEntriesHeld(HoldEntries(now));
  RaftOutput output = core_->TakeOutput();
  SendMessages(output.messages, now);
  if (output.needs_write) write_needed_.NotifyAll();
  StartWitnessTasks(output);
  RecordCommitTimes(output.commit_index);
  ApplyCommitted(output.commit_index);
  if (!state_->cache.status().ok()) return Fail(state_->cache.status());
  if (has_store()) state_->lookahead.Advance(core_->log(), state_->applied.index);
  PublishLeadership();
  if (!core_->is_leader()) return snapshot_senders_.Cancel();

  if (GetLeaderTerm()) round_meter_.RecordRounds(core_->replicator().round(), output.confirmed_round, now);
  if (std::exchange(confirmed_round_, output.confirmed_round) != output.confirmed_round) {
    read_progressed_.NotifyAll();
  }
  for (GroupMember& receiver : output.snapshot_receivers) {
    snapshot_senders_.Spawn(CatchUpFollower(std::move(receiver)));
  }
}

bool GroupRunner::HoldEntries(TimePoint now) {
  const Duration interval = std::min(replication_duration_ / kAppendsPerReplication, kMaxAppendInterval);
  const TimePoint append_time = last_append_time_ + interval;
  if (proposals_.size() - committed_proposal_count_ < kMinPacedProposalCount || interval < kMinAppendInterval ||
      now >= append_time || core_->log().last_index() == last_appended_index_) {
    append_timer_.reset();
    return false;
  }
  if (!append_timer_) {
    append_timer_.emplace(host_.runtime, append_time, [this] {
      ScheduleStep();
      append_timer_.reset();
    });
  }
  return true;
}

void GroupRunner::SendMessages(const std::vector<OutgoingMessage>& messages, TimePoint now) {
  for (const OutgoingMessage& outgoing : messages) {
    host_.rpc_client.Send(AddRouteKey(outgoing.address, config_.id.value()), outgoing.message);
    const auto* append = std::get_if<AppendRequest>(&outgoing.message.body);
    if (append == nullptr || append->entries.empty()) continue;
    last_append_time_ = now;
    last_appended_index_ = core_->log().last_index();
  }
}

void GroupRunner::RecordCommitTimes(LogIndex commit_index) {
  for (; committed_proposal_count_ < proposals_.size(); ++committed_proposal_count_) {
    Proposal& proposal = proposals_[committed_proposal_count_];
    if (proposal.position.index > commit_index) break;
    proposal.commit_time = replication_waits_.RecordSince(proposal.start_time);
    replication_duration_ += (proposal.commit_time - proposal.start_time - replication_duration_) / 16;
  }
}

// However long the other events take, the apply gets a third of the loop's time.
TimePoint GroupRunner::GetApplyDeadline() {
  const TimePoint now = host_.runtime.Now();
  const Duration pause = now - std::exchange(apply_pause_time_, std::nullopt).value_or(now);
  // The successor is about to campaign, which would leave the outcomes of the remaining proposals unknown.
  if (core_->is_transferring()) return now + kMaxApplyDuration;
  return now + std::clamp(pause / 2, kMinApplyDuration, kMaxApplyDuration);
}

void GroupRunner::ApplyCommitted(LogIndex commit_index) {
  LogPosition& applied = state_->applied;
  if (!has_store() || is_installing_snapshot_ || applied.index >= commit_index) return;
  const LogIndex last_index = PreloadEntries(std::min(commit_index, applied.index + kMaxEntriesPerStep));
  if (last_index == applied.index) return;
  const TimePoint deadline = GetApplyDeadline();
  for (TimePoint now = TimePoint::min(); applied.index < last_index && now < deadline;) {
    const LogIndex index = applied.index + 1;
    const LogEntry& entry = core_->log().GetEntry(index);
    const Buffer* command = std::get_if<Buffer>(&entry.content);
    std::any result = command ? state_->lookahead.Apply({entry.term, index}, *command) : std::any();
    if (!state_->cache.status().ok()) return;  // The result rests on a failed read.
    applied = {entry.term, index};
    ++applied_entry_count_;
    now = host_.runtime.Now();
    if (!proposals_.empty() && proposals_.front().position == applied) {
      proposals_.front().result.Set(std::move(result));
      apply_waits_.Record(now - proposals_.front().commit_time);
      proposals_.pop_front();
      --committed_proposal_count_;
    }
  }
  state_->machine->FinishApplying();
  if (applied.index < commit_index) {
    apply_pause_time_ = host_.runtime.Now();
    ScheduleStep();
  }
  read_progressed_.NotifyAll();
  if (IsCheckpointDue()) checkpoint_needed_.NotifyAll();
}

void GroupRunner::PublishLeadership() {
  const Term term = GetLeaderTerm();
  if (std::exchange(published_leader_term_, term) == term) return;
  committed_proposal_count_ = 0;
  round_meter_ = {};
  for (const Proposal& proposal : std::exchange(proposals_, {})) {
    proposal.result.Set(MakeError(ErrorCode::kOutcomeUnknown,
                                  "leadership of group {} ended before index {} was applied", config_.id,
                                  proposal.position.index));
  }
  read_progressed_.NotifyAll();
  leadership_changed_.NotifyAll();
}

bool GroupRunner::IsSpaceLow() const {
  return core_->is_leader() && core_->replicator().IsQuorumSpaceLow(host_.condition.is_space_low);
}

Term GroupRunner::GetLeaderTerm() const {
  return core_->is_leader() && state_->applied.term == core_->term() ? core_->term() : Term();
}

Status GroupRunner::MakeNotLeaderError() const {
  return MakeRedirectError(core_->is_leader() ? Address() : core_->leader().address);
}

Task<Result<std::any>> GroupRunner::Propose(Buffer command) {
  if (!GetLeaderTerm()) co_return MakeNotLeaderError();
  ROWAN_CO_ASSIGN_OR_RETURN(const LogIndex index, core_->Propose(std::move(command)));
  proposals_.push_back({{core_->term(), index}, host_.runtime.Now()});
  ScheduleStep();
  co_return co_await proposals_.back().result.Take();
}

Task<Status> GroupRunner::ConfirmLeadership() {
  const Term term = GetLeaderTerm();
  if (!term) co_return MakeNotLeaderError();
  const TimePoint start_time = host_.runtime.Now();
  const LogIndex read_index = state_->machine->IsReadOnFollowers() ? core_->commit_index() : LogIndex();
  const uint64_t round = core_->replicator().RequestRound();
  ScheduleStep();
  while (confirmed_round_ < round || state_->applied.index < read_index) {
    co_await read_progressed_.Wait();
    if (GetLeaderTerm() != term) co_return MakeNotLeaderError();
  }
  round_waits_.RecordSince(start_time);
  co_return Status();
}

std::vector<TermReport> GroupRunner::ListExpectedTermReports() const {
  std::vector<TermReport> reports;
  for (const Replica& replica : core_->log().membership()) {
    if (replica.is_voter && replica.node != host_.self.node) {
      reports.push_back({replica.node, replica.disk, core_->term()});
    }
  }
  return reports;
}

Result<TermReport> GroupRunner::GetTermReport() const {
  if (is_running() && !core_->is_recovering()) return TermReport{host_.self.node, core_->disk(), core_->term()};
  return MakeError(ErrorCode::kUnavailable, "node {} is recovering group {}", host_.self.node, config_.id);
}

void GroupRunner::SetDesiredMembers(std::vector<GroupMember> members) {
  desired_members_ = members;
  core_->SetDesiredMembers(std::move(members));
}

Task<Status> GroupRunner::TransferLeadership(NodeId target) {
  const Term term = GetLeaderTerm();
  if (!term) co_return MakeNotLeaderError();
  if (target == host_.self.node) co_return Status();
  ROWAN_CO_RETURN_IF_ERROR(core_->BeginTransfer(target));
  ScheduleStep();
  while (GetLeaderTerm() == term) {
    if (!core_->is_transferring()) {
      co_return MakeError(ErrorCode::kUnavailable, "the leadership transfer of group {} timed out", config_.id);
    }
    co_await WaitUntil(host_.runtime, leadership_changed_, host_.runtime.Now() + host_.options.heartbeat_interval);
  }
  co_return Status();
}

Status GroupRunner::GetStorageStatus() const {
  if (!is_running()) return failure_;
  if (has_store()) return state_->cache.status();
  return MakeError(ErrorCode::kUnavailable, "the store of group {} is corrupt or missing; waiting for a snapshot",
                   config_.id);
}

CommitPoint GroupRunner::GetCommitPoint() const {
  return {core_->log().GetPosition(core_->commit_index()).term, core_->commit_index()};
}

GroupStatus GroupRunner::GetStatus() const {
  GroupStatus status{config_.id, core_->leader().node, GetCommitPoint(), state_->applied.index};
  for (const Replica& replica : core_->log().membership()) {
    (replica.is_voter ? status.voters : status.learners).push_back(replica.node);
  }
  core_->FillWitnessStatus(status);
  const Status storage = GetStorageStatus();
  status.blocked_reason = storage.ok() ? core_->GetBlockedReason() : storage.ToString();
  return status;
}

}  // namespace rowan
