// The follower's side of replication (Raft §5.3).
#include <algorithm>

#include "raft/raft_core.h"

namespace rowan {
namespace {

bool IsWellFormed(const AppendRequest& request, Term leader_term) {
  Term term = request.previous.term;
  for (const LogEntry& entry : request.entries) {
    if (std::exchange(term, entry.term) > entry.term) return false;
  }
  return term <= leader_term && request.previous.index + request.entries.size() >= request.previous.index;
}

}  // namespace

void RaftCore::Handle(const RaftMessage& message, AppendRequest& request) {
  // The response carries the later term, which deposes the sender. Round 0 acknowledges nothing.
  if (message.term < state_.term) return Send(message.sender, AppendResponse{.restart_epoch = restart_epoch_});
  if (is_leader() || !IsWellFormed(request, message.term)) return;
  // A campaign that the leader asked for continues through its heartbeats.
  if (leader_.node != message.sender.node || (campaign_ && !campaign_->is_transfer)) {
    StepDown();
    ResetElectionTimer();
    leader_ = message.sender;
  }
  if (!campaign_) silence_ = Duration();
  failed_election_count_ = 0;
  election_extension_ = {};
  // Only the loss of a quorum's disks causes this. The local copy may be the only one, so it is kept.
  if (follower_.is_diverged || ConflictsWithCommitted(request)) {
    follower_.is_diverged = true;
    return;
  }

  // A request that only carries entries is answered when they are durable.
  if (request.round > follower_.round || request.entries.empty()) follower_.is_response_due = true;
  follower_.round = std::max(follower_.round, request.round);
  follower_.replicated_index = request.replicated_index;
  follower_.leader_commit_index = request.commit_index;
  if (request.previous.index >= log_.base_index() && !log_.Contains(request.previous)) {
    AppendResponse response = MakeAppendResponse();
    response.rejection = {request.previous.index, log_.FindLastAtMost(request.previous)};
    if (response.rejection->hint.index == request.previous.index) {
      response.rejection->hint = log_.GetPosition(request.previous.index - 1);
    }
    follower_.is_response_due = false;
    return Send(leader_, response);
  }
  AppendEntries(request);
  commit_index_ = std::max(commit_index_, std::min(request.commit_index, follower_.matched_index));
}

bool RaftCore::ConflictsWithCommitted(const AppendRequest& request) const {
  const LogIndex last_index = std::min(commit_index_, request.previous.index + request.entries.size());
  if (last_index < std::max(log_.base_index(), request.previous.index)) return false;
  const uint64_t entry_count = last_index - request.previous.index;
  return !log_.Contains({entry_count == 0 ? request.previous.term : request.entries[entry_count - 1].term, last_index});
}

void RaftCore::AppendEntries(AppendRequest& request) {
  LogIndex matched_index = request.previous.index;
  for (LogEntry& entry : request.entries) {
    const LogIndex index = matched_index + 1;
    if (index > log_.base_index() && !log_.Contains({entry.term, index})) {
      log_.TruncateAfter(matched_index);
      // A full log that holds only uncommitted entries needs the leader's no-op before it can be compacted.
      if (DefersEntry(index) ||
          (IsLogFull() && std::holds_alternative<Buffer>(entry.content) && commit_index_ > checkpoint_index_)) {
        follower_.is_response_due = true;
        break;
      }
      // A slice would keep the whole network frame in memory.
      if (auto* command = std::get_if<Buffer>(&entry.content)) *command = Buffer::Copy(command->view());
      log_.Append(std::move(entry));
    }
    matched_index = index;
  }
  follower_.matched_index = std::max({follower_.matched_index, matched_index, log_.base_index()});
}

AppendResponse RaftCore::MakeAppendResponse() const {
  return {.round = follower_.round,
          .restart_epoch = restart_epoch_,
          .matched_index = follower_.matched_index,
          .durable_index = std::min(follower_.matched_index, log_.durable_index()),
          .is_counted = !recovery_ || recovery_->floor().has_value(),
          .is_log_full = (IsLogFull() && commit_index_ > checkpoint_index_) || DefersEntry(log_.last_index() + 1),
          .needs_snapshot = needs_snapshot_,
          // The leader takes a member that is unfit for lack of space for a whole copy.
          .is_space_low = host_condition_.is_space_low && !host_condition_.lacks_records,
          .fitness = fitness_.fitness(),
          .accepts_files = true};
}

}  // namespace rowan
