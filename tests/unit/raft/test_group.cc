#include "unit/raft/test_group.h"

#include <absl/cleanup/cleanup.h>
#include <gtest/gtest.h>

#include <algorithm>

#include "base/checksum.h"
#include "base/log.h"
#include "runtime/synchronization.h"

namespace rowan {
namespace {

constexpr GroupId kGroup{7};
constexpr uint64_t kKeyCount = 50;

struct Command {
  using Format = StoredRecordFormat;
  uint64_t id = 0;
  std::string padding;
};

std::string MakeKey(const Command& command) { return fmt::format("key-{}", command.id % kKeyCount); }

std::any PrepareCommand(const Buffer& encoded, std::vector<std::string>& keys) {
  Command command = *Decode<Command>(encoded);
  keys.push_back(MakeKey(command));
  return command;
}

// Chains each command into a digest that also covers the store's contents, so a wrong snapshot changes later digests.
class DigestStateMachine : public StateMachine {
 public:
  DigestStateMachine(WriteBehindStore& store, History& history, RaftGroup* const& group)
      : store_(store), history_(history), group_(group) {
    if (const auto value = store_.Get("summary")) summary_ = *Decode<Summary>(*value);
  }

  std::any Apply(LogIndex index, const Buffer& encoded) override {
    return ApplyPrepared(index, *Decode<Command>(encoded));
  }

  CommandPreparer GetCommandPreparer() const override { return history_.is_busy ? PrepareCommand : nullptr; }
  bool IsReadOnFollowers() const override { return !history_.is_busy; }

  std::any ApplyPrepared(LogIndex index, const std::any& prepared) override {
    const auto& command = std::any_cast<const Command&>(prepared);
    const std::string key = MakeKey(command);
    const std::string previous_value = store_.Get(key).value_or("");
    summary_ = {index, ComputeChecksum(previous_value, summary_.digest + command.id)};
    store_.Put(key, EncodeToString(summary_));
    if (!store_.status().ok()) return {};

    const History::AppliedCommand& first =
        history_.applied.try_emplace(index, command.id, summary_.digest).first->second;
    EXPECT_EQ(first.command_id, command.id) << "index " << index.value();
    EXPECT_EQ(first.digest, summary_.digest) << "index " << index.value();
    EXPECT_FALSE(history_.refused_command_ids.contains(command.id));
    if (group_ != nullptr) {
      history_.observed_commit_point = std::max(history_.observed_commit_point, group_->GetCommitPoint());
    }
    return index;
  }

  void FlushCaches() override { store_.Put("summary", EncodeToString(summary_)); }
  WriteBehindStore& store() { return store_; }
  LogIndex last_index() const { return summary_.last_index; }
  // Reveals corruption that no command has read yet.
  void ReadAllKeys() {
    store_.Scan({}, {}, [](std::string_view, std::string_view) { return true; });
  }

 private:
  struct Summary {
    using Format = StoredRecordFormat;
    LogIndex last_index;
    uint64_t digest = 0;
  };

  WriteBehindStore& store_;
  History& history_;
  RaftGroup* const& group_;
  Summary summary_;
};

DigestStateMachine& GetStateMachine(RaftGroup& group) {
  return static_cast<DigestStateMachine&>(group.state_machine());
}

}  // namespace

TestGroup::TestGroup(uint64_t seed, size_t voter_count, size_t host_count, RaftOptions options)
    : options_(options), simulator_(seed) {
  SetLogLevel(std::getenv("ROWAN_TEST_LOG") ? LogLevel::kInfo : LogLevel::kOff);
  for (size_t index = 0; index < host_count; ++index) {
    const std::string name = fmt::format("meta-{}", index);
    members_.push_back({&simulator_.AddHost(name), {NodeId(index + 1), name + ":1"}, index < voter_count});
    if (index < voter_count) initial_voters_.push_back(members_.back().identity);
  }
  desired_ = initial_voters_;
  for (size_t index = 0; index < kStoreCount; ++index) {
    const std::string name = fmt::format("store-{}", index);
    stores_.push_back({&simulator_.AddHost(name), {NodeId(100 + index), name + ":1"}});
    observers_.push_back({name + ":1"});
    GetStoreHost(index).Start([this, index](Runtime& runtime) { return RunStore(runtime, index); });
  }
}

WriteBehindStore& TestGroup::GetStore(size_t index) { return GetStateMachine(*GetGroup(index)).store(); }

void TestGroup::Start(size_t index) {
  GetHost(index).Start([this, index](Runtime& runtime) { return RunMember(runtime, index); });
}

void TestGroup::StartAll() {
  for (size_t index = 0; index < host_count(); ++index) {
    if (!GetHost(index).is_running()) Start(index);
  }
}

Task<> TestGroup::RunMember(Runtime& runtime, size_t index) {
  Member& member = members_[index];
  RpcClient client(runtime);
  RpcServer server(runtime);
  SpaceReserve reserve(runtime, "raft", options_.reserve_bytes);
  TaskGroup reserve_task;
  reserve_task.Spawn(reserve.Maintain());
  RaftHost host(runtime, client, server, member.identity, options_, [this] { return observers_; }, reserve.remote());
  const absl::Cleanup stop = [&] {
    server.Stop();
    member.group = nullptr;
  };
  EXPECT_TRUE(server.Listen(member.identity.address).ok());
  while (member.group == nullptr) {
    const Result<RaftGroup*> group = co_await host.OpenGroup(
        {kGroup, initial_voters_, member.is_bootstrap,
         [&](WriteBehindStore& store) { return std::make_unique<DigestStateMachine>(store, history_, member.group); },
         member.is_bootstrap});
    if (group.ok()) member.group = *group;
    if (!group.ok()) co_await runtime.Sleep(100ms);
  }
  member.is_bootstrap = false;
  member.group->SetDesiredMembers(desired_);
  member.group->SetDesiredWitnesses(desired_witnesses_);
  TaskGroup clients;
  for (int count = 0; count < (history_.is_busy ? 30 : 3); ++count) clients.Spawn(RunWriter(runtime, *member.group));
  for (int count = 0; count < 2; ++count) clients.Spawn(RunReader(runtime, *member.group, member.identity.node));
  co_await clients.Join();
}

Task<> TestGroup::RunStore(Runtime& runtime, size_t index) {
  RpcServer server(runtime);
  server.Register<GetWitnessRecordRequest>(
      [this](const PeerIdentity&, GetWitnessRecordRequest) -> Task<Result<CommitPoint>> {
        if (!are_stores_available_) co_return MakeError(ErrorCode::kUnavailable);
        co_return are_commits_observed_ ? history_.observed_commit_point : CommitPoint();
      });
  server.Register<WitnessRequest>([this, index](const PeerIdentity&, auto request) -> Task<Result<WitnessResponse>> {
    if (!are_stores_available_) co_return MakeError(ErrorCode::kUnavailable);
    co_return stores_[index].record.ApplyRequest(request, stores_[index].disk);
  });
  EXPECT_TRUE(server.Listen(stores_[index].identity.address).ok());
  co_await WaitQueue().Wait();
}

void TestGroup::WipeStore(size_t index) {
  stores_[index].disk = stores_[index].disk + 1;
  stores_[index].record = {};
}

void TestGroup::SetDesiredWitnesses(const std::vector<size_t>& store_indexes) {
  desired_witnesses_.clear();
  for (const size_t index : store_indexes) desired_witnesses_.push_back(stores_[index].identity);
  for (const Member& member : members_) {
    if (member.group != nullptr) member.group->SetDesiredWitnesses(desired_witnesses_);
  }
}

Task<> TestGroup::RunWriter(Runtime& runtime, RaftGroup& group) {
  while (true) {
    while (!group.GetLeaderTerm()) co_await group.leadership_changed().Wait();
    co_await runtime.Sleep(runtime.GetRandomDuration(50ms));
    if (!is_load_enabled_) continue;
    const Command command{history_.next_command_id++,
                          std::string(runtime.GetRandomBelow(history_.is_busy ? 12 * kKiB : 600), 'x')};
    const Result<std::any> result = co_await group.Propose(EncodeToBuffer(command));
    if (result.ok()) {
      const auto index = std::any_cast<LogIndex>(*result);
      EXPECT_EQ(history_.applied.at(index).command_id, command.id);
      history_.acknowledged_index = std::max(history_.acknowledged_index, index);
      ++history_.write_count;
    } else if (result.code() != ErrorCode::kOutcomeUnknown) {
      history_.refused_command_ids.insert(command.id);
    }
  }
}

Task<> TestGroup::RunReader(Runtime& runtime, RaftGroup& group, NodeId node) {
  while (true) {
    while (!group.GetLeaderTerm()) co_await group.leadership_changed().Wait();
    EXPECT_EQ(history_.leaders.try_emplace(group.GetLeaderTerm(), node).first->second, node);
    co_await runtime.Sleep(runtime.GetRandomDuration(80ms));
    if (!is_load_enabled_) continue;
    const LogIndex required_index = history_.acknowledged_index;
    if (!(co_await group.ConfirmLeadership()).ok() || !group.GetStorageStatus().ok()) continue;
    const LogIndex read_index = GetStateMachine(group).last_index();
    EXPECT_GE(read_index.value(), required_index.value()) << "stale read on node " << node.value();
    history_.acknowledged_index = std::max(history_.acknowledged_index, read_index);
    ++history_.read_count;
  }
}

uint64_t TestGroup::SumMetric(const std::string& name) {
  uint64_t sum = 0;
  for (const Member& member : members_) sum += member.host->runtime().metrics().GetValue(name);
  return sum;
}

void TestGroup::SetDesiredHosts(const std::vector<size_t>& indexes) {
  desired_.clear();
  for (const size_t index : indexes) desired_.push_back(members_[index].identity);
  for (const Member& member : members_) {
    if (member.group != nullptr) member.group->SetDesiredMembers(desired_);
  }
}

void TestGroup::SetIsolated(size_t index, bool is_isolated) {
  for (const Member& other : members_) {
    simulator_.SetLinkBlocked(GetHost(index).name(), other.host->name(), is_isolated);
    simulator_.SetLinkBlocked(other.host->name(), GetHost(index).name(), is_isolated);
  }
}

bool TestGroup::WaitUntil(const std::function<bool()>& condition, Duration timeout) {
  constexpr Duration kPollInterval = 10ms;
  for (Duration elapsed{}; elapsed < timeout && !condition(); elapsed += kPollInterval) {
    simulator_.RunFor(kPollInterval);
  }
  return condition();
}

bool TestGroup::WaitForProgress(Duration timeout) {
  const uint64_t write_count = history_.write_count + 5;
  const uint64_t read_count = history_.read_count + 3;
  return WaitUntil([&] { return history_.write_count >= write_count && history_.read_count >= read_count; }, timeout);
}

bool TestGroup::IsConverged(size_t index, LogIndex applied_index) {
  RaftGroup* group = GetGroup(index);
  if (group == nullptr) return false;
  GroupStatus status = group->GetStatus();
  std::vector<NodeId> expected_voters;
  for (const GroupMember& member : desired_) expected_voters.push_back(member.node);
  if (!std::ranges::is_permutation(status.voters, expected_voters) || !status.learners.empty() ||
      !status.blocked_reason.empty() || status.lacks_witnesses || !status.silent_witnesses.empty() ||
      status.applied_index < applied_index) {
    return false;
  }
  GetStateMachine(*group).ReadAllKeys();
  return group->GetStorageStatus().ok();
}

bool TestGroup::WaitForConvergence(Duration timeout) {
  const LogIndex index = history_.acknowledged_index;
  const auto is_converged = [&](const GroupMember& member) { return IsConverged(member.node.value() - 1, index); };
  return WaitUntil([&] { return std::ranges::all_of(desired_, is_converged); }, timeout);
}

std::optional<size_t> TestGroup::FindLeader() {
  std::optional<size_t> leader;
  Term highest_term;
  for (size_t index = 0; index < host_count(); ++index) {
    if (GetGroup(index) == nullptr || GetGroup(index)->GetLeaderTerm() <= highest_term) continue;
    highest_term = GetGroup(index)->GetLeaderTerm();
    leader = index;
  }
  return leader;
}

std::string TestGroup::DescribeMembers() {
  std::string text;
  for (const Member& member : members_) {
    if (member.group == nullptr) continue;
    const GroupStatus status = member.group->GetStatus();
    text +=
        fmt::format("node {}: leader {}, commit {}/{}, applied {}, voters {}, learners {}: {}\n", member.identity.node,
                    status.leader, status.commit_point.term, status.commit_point.commit_index, status.applied_index,
                    fmt::join(status.voters, ","), fmt::join(status.learners, ","), status.blocked_reason);
  }
  return text;
}

}  // namespace rowan
