// Connects one RaftCore to the disk, the network and the state machine. group_runner.cc has proposals, reads and the
// apply loop; runner_storage.cc has the log writes, checkpoints and received snapshots, runner_catch_up.cc what a
// leader sends to a member that is far behind, runner_reads.cc the reads off the loop, runner_witnesses.cc the calls to
// witnesses and observers, and runner_scrub.cc the scrub.
//
// Every storage error except a full disk has one remedy: the member stops, and reopens its files as after a crash.
// Restart recovery then covers whatever the disk has lost. A corrupt store is replaced by a snapshot, and deleted only
// after its replacement is durable, unless the disk has no room for both.
#pragma once

#include <deque>
#include <memory>
#include <optional>

#include "raft/entry_lookahead.h"
#include "raft/loaded_record_store.h"
#include "raft/log_archive.h"
#include "raft/raft_core.h"
#include "raft/raft_host.h"
#include "raft/round_meter.h"
#include "raft/segmented_log.h"
#include "raft/snapshot_transfer.h"
#include "rpc/wait_histogram.h"
#include "runtime/space_reserve.h"
#include "runtime/synchronization.h"

namespace rowan {

// What a RaftHost provides to its group.
struct HostContext {
  Runtime& runtime;
  RpcClient& rpc_client;
  GroupMember self;
  RaftOptions options;
  RaftHost::ObserverLister list_observers;
  Remote<SpaceReserve> reserve;
  HostCondition condition;
};

class GroupRunner : public RaftGroup {
 public:
  GroupRunner(HostContext& host, GroupConfig config);

  // Nothing else may be called until it has succeeded.
  Task<Status> Start();
  void Tick();
  // Starts the preparation of a transfer, for which a leader that is short of CPU time could not wait later.
  void AnticipateTransfer();
  void Receive(RaftMessage message);
  Result<TermReport> GetTermReport() const;
  // The log then grows to its limit, at which this member accepts no entries.
  bool AreCheckpointsStalled() const;
  Task<Status> ReceiveSnapshotChunk(SnapshotChunkRequest chunk);

  GroupId id() const override { return config_.id; }
  StateMachine& state_machine() override { return *state_->machine; }
  Status GetStorageStatus() const override;
  Task<Status> RunBatchReads(size_t count, std::function<void(size_t index)> read) override;
  Task<Status> RunOffLoop(std::function<Status()> work) override;
  Task<> PreloadRecords(std::function<void()> read) override;
  bool IsSpaceLow() const override;
  Term GetLeaderTerm() const override;
  Duration GetPredecessorSilence() const override { return core_->predecessor_silence(); }
  WaitQueue& leadership_changed() override { return leadership_changed_; }
  Status MakeNotLeaderError() const override;
  GroupMember GetRecentLeader() const override { return core_->HasRecentLeader() ? core_->leader() : GroupMember(); }
  Task<Result<std::any>> Propose(Buffer command) override;
  Task<Status> ConfirmLeadership() override;
  Duration GetQueueingDelay() const override { return round_meter_.queueing_delay(); }
  std::vector<TermReport> ListExpectedTermReports() const override;
  void SetDesiredMembers(std::vector<GroupMember> members) override;
  void SetDesiredWitnesses(std::vector<GroupMember> stores) override;
  bool HasWitnesses() const override { return core_->HasCommittedWitnesses(); }
  Task<Status> TransferLeadership(NodeId target) override;
  void SetTransferPreparer(std::function<bool()> prepare) override { prepare_transfer_ = std::move(prepare); }
  CommitPoint GetCommitPoint() const override;
  uint64_t GetSentSnapshotCount() const override { return sent_snapshot_count_; }
  GroupStatus GetStatus() const override;

 private:
  // A store and what is built on it.
  struct AppliedState {
    AppliedState(StateStore opened_store, const GroupConfig& config, Metrics& metrics);

    StateStore store;
    ObservedStore observed_store;
    LoadedRecordStore loaded_store;
    WriteBehindStore cache;
    std::unique_ptr<StateMachine> machine;
    LogPosition applied;
    EntryLookahead lookahead;
  };

  struct Proposal {
    LogPosition position;
    TimePoint start_time;
    Future<Result<std::any>> result;
    TimePoint commit_time;
  };

  std::string GetDirectory() const { return fmt::format("raft/{}", config_.id); }
  bool is_running() const { return failure_.ok(); }
  bool has_store() const { return state_->store.generation != 0; }
  void CountEvent(const char* metric_name) { ++host_.runtime.metrics().GetValue(metric_name); }

  void ScheduleStep();
  Task<> RunSteps();
  void RunStep();
  // Returns whether this step keeps new entries for a later message, whose step it schedules.
  bool HoldEntries(TimePoint now);
  void SendMessages(const std::vector<OutgoingMessage>& messages, TimePoint now);
  void RecordCommitTimes(LogIndex commit_index);
  TimePoint GetApplyDeadline();
  void ApplyCommitted(LogIndex commit_index);
  void PublishLeadership();
  Task<> PrepareTransfer();

  void StartWitnessTasks(RaftOutput& output);
  Task<> CallWitness(WitnessCall call);
  Task<> WaitForAllVoters(LogIndex index);
  Task<> QueryObservers();

  Task<> WaitForReadTurn();
  Task<Status> LoadRecords(std::vector<KeyValueRead> reads, LoadedRecords& records);
  Task<Status> FailOnLeadershipChange();
  bool IsDiskInUse();
  // Returns the index, at most `last_index`, up to which entries may be applied now. Starts to preload later ones.
  LogIndex PreloadEntries(LogIndex last_index);
  Task<> RunEntryPreload(LogIndex last_index);

  Task<Status> OpenStorage();
  Task<> ReopenAfterFailures();
  void Fail(Status error);
  Task<> WriteLog();
  bool IsLogTrimDue() const { return log_trim_index_ && core_->log().base_index() >= log_trim_index_; }
  bool IsCheckpointDue() const;
  Task<> RunCheckpoints();
  Task<Status> WriteCheckpoint();
  Task<> DeleteReserve(bool is_startup = false);
  Task<> WaitForSpace();
  Task<Status> InstallSnapshot();
  Task<Status> DeleteObsoleteStores(bool is_store_redundant);

  void ArchiveCompactedEntries();
  Task<> CatchUpFollower(GroupMember receiver);
  // Returns false if `receiver` needs a snapshot instead.
  Task<bool> SendArchivedEntries(GroupMember receiver, LogIndex previous_index);
  Task<Status> SendSnapshot(GroupMember receiver);

  Task<> RunScrubs();
  Task<Result<bool>> ScrubStorePart();
  Task<Status> ScrubLog();

  HostContext& host_;
  GroupConfig config_;
  std::vector<GroupMember> desired_members_;
  std::vector<GroupMember> desired_witnesses_;
  std::function<bool()> prepare_transfer_;
  // Not ok while the member is stopped.
  Status failure_;
  WaitQueue failed_;

  StoreDirectory store_directory_;
  SnapshotReceiver snapshot_receiver_;
  std::unique_ptr<SegmentedLog> log_;
  LogArchive archive_{host_.runtime, GetDirectory() + "/archive", host_.options.segment_bytes};
  std::unique_ptr<AppliedState> state_;
  std::unique_ptr<RaftCore> core_;
  // Held to write to a store or to replace it.
  Semaphore store_mutex_{1};
  bool is_installing_snapshot_ = false;
  bool has_older_stores_ = true;
  TimePoint snapshot_chunk_time_;
  uint64_t sent_snapshot_count_ = 0;
  TimePoint checkpoint_time_;
  Duration checkpoint_delay_{};  // For how long the next one has been due, counted in ticks.
  // A snapshot waits for a checkpoint at this index.
  LogIndex required_checkpoint_index_;
  // Of the last checkpoint. If space is low its log segments are removed at once, because an idle log would keep them.
  LogIndex log_trim_index_;

  bool is_step_scheduled_ = false;
  std::optional<TimePoint> apply_pause_time_;  // Set while committed entries wait for the next step.
  Term published_leader_term_;
  uint64_t confirmed_round_ = 0;
  std::deque<Proposal> proposals_;
  size_t committed_proposal_count_ = 0;  // The first ones, which have a `commit_time`.
  RoundMeter round_meter_;
  Duration replication_duration_{};  // Of recent proposals, until their commit.
  TimePoint last_append_time_;       // Of the last message with entries.
  LogIndex last_appended_index_;     // The end of the log at that time.
  std::optional<Timer> append_timer_;
  uint64_t& applied_entry_count_;
  uint64_t& log_write_count_;
  WaitHistogram log_write_waits_{host_.runtime, "raft_log_write"};
  WaitHistogram replication_waits_{host_.runtime, "raft_replication"};
  WaitHistogram apply_waits_{host_.runtime, "raft_apply"};
  WaitHistogram round_waits_{host_.runtime, "raft_quorum_round"};

  // Records are preloaded until then.
  TimePoint disk_use_end_time_;
  struct MissWindow {
    TimePoint start_time;
    uint64_t first_entry_count = 0;
    uint64_t tolerated_miss_count = 0;  // Before the preloading begins.
    uint64_t miss_count = 0;
  } miss_window_;
  LogIndex preloaded_index_;
  // Counts the reads that reader threads have been given. It bounds the work that their completion brings to the loop.
  Semaphore load_window_{4096};
  Semaphore read_turn_mutex_{1};
  size_t turn_read_count_ = 0;  // Of batches, since WaitForReadTurn last yielded.
  size_t pending_load_count_ = 0;
  Duration time_without_completed_load_{};

  WaitQueue step_scheduled_;
  WaitQueue write_needed_;
  WaitQueue checkpoint_needed_;
  WaitQueue checkpoint_completed_;
  WaitQueue read_progressed_;
  WaitQueue leadership_changed_;

  // They end by themselves after a failure, because a cancelled write could take effect after the files are reopened.
  TaskGroup disk_tasks_;
  TaskGroup snapshot_senders_;
  TaskGroup witness_calls_;
  TaskGroup unanimity_timer_;
  TaskGroup observer_query_;
  TaskGroup entry_preload_;
  TaskGroup transfer_preparation_;
  TaskGroup tasks_;
};

}  // namespace rowan
