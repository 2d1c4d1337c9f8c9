#include "meta/shard/shard.h"

#include "cluster/clock_poll.h"
#include "meta/shard/difference_server.h"
#include "meta/shard/released_layout.h"
#include "raft/entry_encoding.h"
#include "volume/map/keys.h"
#include "volume/shard/new_record_keys.h"

namespace rowan {
namespace {

constexpr Duration kMaxCheckWait = 1s;
constexpr Duration kCheckPollInterval = 5ms;
// A small difference thus needs no snapshot of the store.
constexpr size_t kFirstPageRecordCount = 128;

bool IsBackgroundStep(const ShardOperation& operation) {
  return std::holds_alternative<ReclaimRecords>(operation) || std::holds_alternative<AdvanceRevertCommand>(operation) ||
         std::holds_alternative<AdvanceTreeJobCommand>(operation) ||
         std::holds_alternative<CountDirectoriesCommand>(operation);
}

std::any PrepareCommand(const Buffer& encoded_command, std::vector<std::string>& keys) {
  Result<ShardCommand> command = DecodeLogEntry<ShardCommand>(encoded_command);
  if (!command.ok()) return {};
  volume::AppendNewRecordKeys(*command, keys);
  return *std::move(command);
}

class ShardStateMachine final : public StateMachine {
 public:
  ShardStateMachine(GroupId group, WriteBehindStore& store, ShardStateOptions options)
      : store_(store), options_(options), state_(ShardState::Create(group, store, options)) {}

  std::any Apply(LogIndex index, const Buffer& encoded_command) override {
    const Result<ShardCommand> command = DecodeLogEntry<ShardCommand>(encoded_command);
    if (command.ok()) return Apply(*command);
    // Skipping an entry that other members apply would make this one diverge.
    store_.SetError(MakeError(ErrorCode::kNotSupported, "log entry {} is of an unknown format", index));
    return {};
  }

  std::any Apply(const ShardCommand& command) {
    std::any result = state_->ApplyWithoutPublishing(command);
    if (IsBackgroundStep(command.operation)) is_step_touched_ = false;
    const auto* comparison = std::get_if<CompareReplicasCommand>(&command.operation);
    if (comparison != nullptr && !comparison->are_equal) map_checks_.StartShardCheck(comparison->comparison_id);
    return result;
  }

  CommandPreparer GetCommandPreparer() const override { return PrepareCommand; }
  std::any ApplyPrepared(LogIndex /*index*/, const std::any& command) override {
    return Apply(std::any_cast<const ShardCommand&>(command));
  }
  void FinishApplying() override { state_->Publish(); }
  bool IsReadOnFollowers() const override { return false; }

  void TouchRecords(const Buffer& encoded_command) override {
    const Result<ShardCommand> command = DecodeLogEntry<ShardCommand>(encoded_command);
    if (!command.ok() || (is_step_touched_ && IsBackgroundStep(command->operation))) return;
    TouchRecords(command->operation);
  }

  void TouchRecords(const ShardOperation& operation) {
    if (const auto* commit = std::get_if<CommitCommand>(&operation)) {
      state_->queries().TouchRecords(*commit);
    } else if (const auto* reclamation = std::get_if<ReclaimRecords>(&operation)) {
      state_->garbage().TouchReclaimableRecords(reclamation->budget);
    } else if (const auto* revert = std::get_if<AdvanceRevertCommand>(&operation)) {
      state_->backups().TouchRecords(*revert);
    } else if (const auto* step = std::get_if<AdvanceTreeJobCommand>(&operation)) {
      state_->tree_jobs().TouchRecords(*step);
    } else if (const auto* unlinks = std::get_if<UnlinkHiddenInodesCommand>(&operation)) {
      state_->tree_jobs().PlanNextUnlinks(unlinks->volume, unlinks->budget);
    } else if (const auto* count = std::get_if<CountDirectoriesCommand>(&operation)) {
      state_->garbage().TouchUncountedInodes(count->volume, count->inode_count);
    }
  }
  // Until the next background step has been applied.
  void MarkStepTouched() { is_step_touched_ = true; }

  void FlushCaches() override { state_->FlushCaches(); }
  bool FlushCachesPartly() override { return state_->FlushCachesPartly(); }
  ShardState& state() { return *state_; }
  MapChecks& map_checks() { return map_checks_; }
  DifferenceServer& GetDifferenceServer(Runtime& runtime, RaftGroup& group) {
    return differences_ ? *differences_ : differences_.emplace(runtime, group, store_, options_.page_record_count);
  }
  bool AreReplicasCompared() {
    are_replicas_compared_ = are_replicas_compared_ || store_.Get(volume::Key(volume::Table::kReplicasCompared));
    return are_replicas_compared_;
  }
  bool AreIncompleteInodesMarked() {
    return !store_.Get(volume::Key(volume::Table::kReplicasCompared)).value_or("").empty();
  }

 private:
  WriteBehindStore& store_;
  const ShardStateOptions options_;
  std::unique_ptr<ShardState> state_;
  MapChecks map_checks_{store_, *state_};
  std::optional<DifferenceServer> differences_;
  bool is_step_touched_ = false;
  bool are_replicas_compared_ = false;
};

}  // namespace

Task<Result<RaftGroup*>> Shard::OpenGroup(RaftHost& host, GroupConfig config, ShardStateOptions options) {
  config.create_state_machine = [group = config.id, options](WriteBehindStore& store) {
    return std::make_unique<ShardStateMachine>(group, store, options);
  };
  return host.OpenGroup(std::move(config));
}

ShardState& Shard::state() { return static_cast<ShardStateMachine&>(group_.state_machine()).state(); }

MapChecks& Shard::map_checks() { return static_cast<ShardStateMachine&>(group_.state_machine()).map_checks(); }

bool Shard::AreReplicasCompared() {
  return static_cast<ShardStateMachine&>(group_.state_machine()).AreReplicasCompared();
}

bool Shard::AreIncompleteInodesMarked() {
  return static_cast<ShardStateMachine&>(group_.state_machine()).AreIncompleteInodesMarked();
}

Status Shard::CheckRecordsAreUsable() {
  ROWAN_RETURN_IF_ERROR(CheckStorage());
  const std::optional<uint64_t> defect_count = map_checks().defect_count();
  if (AreReplicasCompared() || defect_count == 0) return {};
  if (!map_checks().has_shard_check()) map_checks().StartShardCheck(context_.runtime.GetRandom() | 1);
  return MakeError(ErrorCode::kUnavailable, "this replica of shard {} {}", group_.id(),
                   defect_count ? "lacks records; see `rowan status`" : "is being checked");
}

Task<Result<std::optional<MapSummary>>> Shard::PollMapCheck(uint64_t check_id) {
  Runtime& runtime = context_.runtime;
  for (const TimePoint deadline = runtime.Now() + kMaxCheckWait;; co_await runtime.Sleep(kCheckPollInterval)) {
    ROWAN_CO_RETURN_IF_ERROR(CheckStorage());
    ROWAN_CO_ASSIGN_OR_RETURN(std::optional<MapSummary> summary, map_checks().GetSummary(check_id));
    if (summary || runtime.Now() >= deadline) co_return summary;
  }
}

Task<Result<DifferencePage>> Shard::ReadDifference(ReadDifferenceRequest request) {
  if (request.cursor.empty()) {
    co_return co_await RunFreshQuery(
        [&](ShardState& state) { return state.queries().ReadDifference(request, kFirstPageRecordCount); });
  }
  ROWAN_CO_RETURN_IF_ERROR(co_await group_.ConfirmLeadership());
  ROWAN_CO_RETURN_IF_ERROR(CheckStorage());
  ROWAN_CO_ASSIGN_OR_RETURN(const volume::HistoryState* history, state().queries().FindDifferenceHistory(request));
  auto& machine = static_cast<ShardStateMachine&>(group_.state_machine());
  co_return co_await machine.GetDifferenceServer(context_.runtime, group_).ReadPage(request, *history);
}

Task<Status> Shard::RunBackgroundStep(uint32_t unit_size, std::function<Task<Status>(uint32_t size)> step) {
  if (context_.cluster.topology().feature_version < kFeatureVersion5) unit_size = 0;
  return step_pacer_.RunStep([unit_size, step = std::move(step)](uint32_t count) { return step(count * unit_size); });
}

Task<Status> Shard::TouchRecords(ShardOperation command) {
  const auto get_machine = [this] { return static_cast<ShardStateMachine*>(&group_.state_machine()); };
  ROWAN_CO_RETURN_IF_ERROR(co_await group_.RunReads([&] { get_machine()->TouchRecords(command); }));
  get_machine()->MarkStepTouched();
  co_return CheckStorage();
}

Status Shard::CheckStorage() const {
  const Status status = group_.GetStorageStatus();
  return status.ok() ? status : MakeError(ErrorCode::kUnavailable, "shard {} is damaged here: {}", group_.id(), status);
}

Task<Result<WallTime>> Shard::GetExpiryTime() {
  ROWAN_CO_ASSIGN_OR_RETURN(const ClockRange clocks, co_await PollClocks(context_, group_.id()));
  co_return clocks.earliest;
}

Task<Result<std::any>> Shard::ProposeOperation(ShardOperation operation, std::optional<WallTime> time) {
  const FeatureVersion feature_version = std::max(context_.cluster.topology().feature_version, kMinFeatureVersion);
  const Term term = group_.GetLeaderTerm();
  Result<Buffer> entry = EncodeLogEntry<ReleasedShardLayout4, ReleasedShardLayout5>(
      ShardCommand{time ? *time : context_.runtime.GetWallTime(), std::move(operation), feature_version, term},
      feature_version);
  // The caller may have learned of an upgrade before this node has.
  if (!entry.ok()) co_return Status{ErrorCode::kUnavailable, entry.status().message};
  Result<std::any> result = co_await group_.Propose(*std::move(entry));
  proposal_completed_.NotifyAll();
  if (result.ok() && !CheckStorage().ok()) co_return Status{ErrorCode::kOutcomeUnknown, CheckStorage().message};
  co_return result;
}

}  // namespace rowan
