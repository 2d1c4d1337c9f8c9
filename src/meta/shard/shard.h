// One shard on one meta server: ShardState replicated by a RaftGroup, with typed proposals.
#pragma once

#include "cluster/cluster_view.h"
#include "meta/checks/map_checks.h"
#include "meta/shard/step_pacer.h"
#include "raft/raft_host.h"
#include "volume/shard/shard_state.h"

namespace rowan {

class Shard {
 public:
  static Task<Result<RaftGroup*>> OpenGroup(RaftHost& host, GroupConfig config, ShardStateOptions options);

  Shard(NodeContext context, RaftGroup& group) : context_(context), group_(group) {}

  RaftGroup& group() { return group_; }
  // Do not keep the reference across a co_await.
  ShardState& state();
  MapChecks& map_checks();
  const Topology& topology() const { return context_.cluster.topology(); }
  FeatureVersion GetFeatureVersion() const { return context_.cluster.topology().feature_version; }

  // `time` replaces this node's wall time in the log entry.
  template <typename Command>
  Task<Result<typename Command::Response>> Propose(Command command, std::optional<WallTime> time = std::nullopt) {
    ROWAN_CO_ASSIGN_OR_RETURN(std::any result, co_await ProposeOperation(std::move(command), time));
    auto* typed_result = std::any_cast<Result<typename Command::Response>>(&result);
    ROWAN_CHECK(typed_result != nullptr);
    co_return std::move(*typed_result);
  }

  // Fails with kNotLeader unless this node still leads `term` when the task starts.
  template <typename Command>
  Task<Result<typename Command::Response>> ProposeInTerm(Term term, Command command) {
    if (group_.GetLeaderTerm() != term) co_return group_.MakeNotLeaderError();
    co_return co_await Propose(std::move(command));
  }

  // Calls `read` on state that includes every commit acknowledged before this call (I5).
  template <typename Reader>
  auto ReadFresh(Reader read) -> Task<decltype(read(state()))> {
    ROWAN_CO_RETURN_IF_ERROR(co_await group_.ConfirmLeadership());
    auto result = read(state());
    ROWAN_CO_RETURN_IF_ERROR(CheckStorage());
    co_return result;
  }

  // Calls `read`, which must have no side effects, without blocking the loop (RaftGroup::RunReads).
  template <typename Reader>
  auto RunQuery(Reader read) -> Task<decltype(read(state()))> {
    decltype(read(state())) result;
    ROWAN_CO_RETURN_IF_ERROR(co_await group_.RunReads([&] { result = read(state()); }));
    ROWAN_CO_RETURN_IF_ERROR(CheckStorage());
    co_return result;
  }
  // As RunQuery, for a `scan` that returns a plain value. It may advance a cursor, unless a read has missed.
  template <typename Scanner>
  auto RunScan(Scanner scan) {
    return RunQuery([scan](ShardState& state) -> Result<decltype(scan(state))> { return scan(state); });
  }
  // As RunQuery, on state that is as fresh as that of ReadFresh.
  template <typename Reader>
  auto RunFreshQuery(Reader read) -> Task<decltype(read(state()))> {
    ROWAN_CO_RETURN_IF_ERROR(co_await group_.ConfirmLeadership());
    co_return co_await RunQuery(std::move(read));
  }

  // As ShardQueries::ReadDifference on fresh state. Only a short first page is read on the loop.
  Task<Result<DifferencePage>> ReadDifference(ReadDifferenceRequest request);

  // Runs a step of a revert or of reclamation when it is its turn. `step` gets the size for its command: a multiple of
  // `unit_size`, which takes about 1 ms, or 0 while members of an earlier release need the default.
  Task<Status> RunBackgroundStep(uint32_t unit_size, std::function<Task<Status>(uint32_t size)> step);
  // Reads what the entry of `command` will need before it is proposed, so that no later entry waits for the disk.
  Task<Status> TouchRecords(ShardOperation command);
  template <typename Command>
  Task<Status> ProposeStep(Term term, Command command) {
    ROWAN_CO_RETURN_IF_ERROR(co_await TouchRecords(command));
    co_return (co_await ProposeInTerm(term, std::move(command))).status();
  }

  // The time with which a period of retention is compared (cluster/clock_poll.h).
  Task<Result<WallTime>> GetExpiryTime();

  // kUnavailable if anything read from state() may be wrong.
  Status CheckStorage() const;
  // Whether a comparison has found all replicas equal, since the last release that could damage one.
  bool AreReplicasCompared();
  // Whether the inodes that lack records on all replicas have been marked. It implies AreReplicasCompared.
  bool AreIncompleteInodesMarked();
  // Succeeds if the replicas are compared, or if this one has no defect; otherwise a better replica may replace it, so
  // it must serve nothing. Starts the check of a replica that has had none.
  Status CheckRecordsAreUsable();
  // As MapChecks::GetSummary, after a bounded wait for the end of the check.
  Task<Result<std::optional<MapSummary>>> PollMapCheck(uint64_t check_id);
  CommitPoint GetCommitPoint() const { return group_.GetCommitPoint(); }
  // Notified after each of this node's proposals has an outcome.
  WaitQueue& proposal_completed() { return proposal_completed_; }

 private:
  Task<Result<std::any>> ProposeOperation(ShardOperation operation, std::optional<WallTime> time);

  NodeContext context_;
  RaftGroup& group_;
  WaitQueue proposal_completed_;
  StepPacer step_pacer_{context_.runtime};
};

}  // namespace rowan
