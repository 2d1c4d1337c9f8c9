// One Raft group on simulated hosts, with clients that check safety at every step.
#pragma once

#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "raft/raft_host.h"
#include "rpc/schema/witness.h"
#include "runtime/write_behind_store.h"
#include "simulator/simulator.h"

namespace rowan {

// What all members and clients have observed. Each violation is a test failure.
struct History {
  struct AppliedCommand {
    uint64_t command_id;
    // Of all commands so far and of what they read from the store.
    uint64_t digest;
  };

  std::map<LogIndex, AppliedCommand> applied;
  std::map<Term, NodeId> leaders;
  std::set<uint64_t> refused_command_ids;
  uint64_t next_command_id = 1;
  // The highest index that a client has been told of, by a proposal or a read.
  LogIndex acknowledged_index;
  uint64_t write_count = 0;
  uint64_t read_count = 0;
  CommitPoint observed_commit_point;
  bool is_busy = false;  // See TestGroup::SetBusy.
};

class TestGroup {
 public:
  static constexpr size_t kStoreCount = 5;

  // The first `voter_count` of `host_count` hosts found the group. None is started.
  TestGroup(uint64_t seed, size_t voter_count, size_t host_count, RaftOptions options = {});

  Simulator& simulator() { return simulator_; }
  const History& history() const { return history_; }
  size_t host_count() const { return members_.size(); }
  SimulatedHost& GetHost(size_t index) { return *members_[index].host; }
  // Null unless the host runs and has opened the group.
  RaftGroup* GetGroup(size_t index) { return members_[index].group; }
  // That of the state machine. Requires GetGroup.
  WriteBehindStore& GetStore(size_t index);
  uint64_t SumMetric(const std::string& name);

  void Start(size_t index);
  void StartAll();
  // Without load, the group only receives what the test proposes.
  void SetLoadEnabled(bool is_enabled) { is_load_enabled_ = is_enabled; }
  // Call it before the start. Commands are then large enough to be prepared in advance, and reads do not wait for the
  // apply, as on a busy shard.
  void SetBusy() { history_.is_busy = true; }
  // Every store is an observer that sees each applied entry, and may be chosen as a witness.
  void SetStoresAvailable(bool is_available) { are_stores_available_ = is_available; }
  void HideCommitsFromObservers() { are_commits_observed_ = false; }
  // The group has no witnesses without this call.
  void SetDesiredWitnesses(const std::vector<size_t>& store_indexes);
  SimulatedHost& GetStoreHost(size_t index) { return *stores_[index].host; }
  void WipeStore(size_t index);
  void SetDesiredHosts(const std::vector<size_t>& indexes);
  void SetIsolated(size_t index, bool is_isolated);

  // These return false after `timeout` of virtual time.
  [[nodiscard]] bool WaitUntil(const std::function<bool()>& condition, Duration timeout);
  // Until clients have completed further writes and reads.
  [[nodiscard]] bool WaitForProgress(Duration timeout);
  // Until exactly the desired hosts are voters, none is blocked, and all have applied everything acknowledged.
  [[nodiscard]] bool WaitForConvergence(Duration timeout);
  // The host that leads the highest term.
  std::optional<size_t> FindLeader();
  std::string DescribeMembers();

 private:
  struct Member {
    SimulatedHost* host;
    GroupMember identity;
    bool is_bootstrap;
    RaftGroup* group = nullptr;
  };

  struct Store {
    SimulatedHost* host;
    GroupMember identity;
    DiskId disk{1};
    WitnessedGroup record;
  };

  Task<> RunMember(Runtime& runtime, size_t index);
  Task<> RunStore(Runtime& runtime, size_t index);
  Task<> RunWriter(Runtime& runtime, RaftGroup& group);
  Task<> RunReader(Runtime& runtime, RaftGroup& group, NodeId node);
  bool IsConverged(size_t index, LogIndex applied_index);

  RaftOptions options_;
  History history_;
  std::vector<Member> members_;
  std::vector<GroupMember> initial_voters_;
  std::vector<GroupMember> desired_;
  std::vector<Store> stores_;
  std::vector<Observer> observers_;
  std::vector<GroupMember> desired_witnesses_;
  bool is_load_enabled_ = true;
  bool are_stores_available_ = true;
  bool are_commits_observed_ = true;
  // Last, because its processes refer to the other members.
  Simulator simulator_;
};

}  // namespace rowan
