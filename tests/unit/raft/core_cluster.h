// RaftCores connected by hand, so that a test decides each delivery, write and tick. Nodes are numbered from 1.
#pragma once

#include <algorithm>
#include <functional>
#include <iterator>
#include <map>
#include <memory>
#include <vector>

#include "base/log.h"
#include "raft/raft_core.h"

namespace rowan {

class CoreCluster {
 public:
  struct Node {
    std::unique_ptr<RaftCore> core;
    std::vector<LogBatch> disk;
    std::optional<LogBatch> pending_write;
    bool is_disk_stalled = false;
    bool is_new = true;
    std::vector<WitnessCall> witness_calls;
    // Its calls stay in progress, as those of a paused process do.
    bool are_witness_calls_delayed = false;
    LogIndex index_awaiting_all_voters;
  };
  // Stores are numbered from kFirstStore.
  struct Store {
    DiskId disk;
    WitnessedGroup record;
    bool is_down = false;
    // Its calls stay in progress.
    bool is_stalled = false;
    size_t call_count = 0;
  };
  static constexpr size_t kFirstStore = 11;
  using Filter = std::function<bool(const RaftMessage&)>;

  // Starts with node 1 as the leader, and its no-op at index 2 committed everywhere.
  explicit CoreCluster(size_t node_count, RaftOptions options = {}) : options_(options), nodes_(node_count) {
    SetLogLevel(LogLevel::kOff);
    for (size_t number = 1; number <= node_count; ++number) {
      members_.push_back({NodeId(number), std::to_string(number)});
    }
    for (size_t number = 1; number <= node_count; ++number) Restart(number, /*is_bootstrap=*/true);
    Deliver();
    Tick({1}, options_.heartbeat_interval);
  }

  Node& GetNode(size_t number) { return nodes_[number - 1]; }
  RaftCore& GetCore(size_t number) { return *GetNode(number).core; }
  const std::vector<GroupMember>& members() const { return members_; }
  // Every message that was not delivered, in order.
  std::vector<RaftMessage>& dropped_messages() { return dropped_messages_; }

  Store& GetStore(size_t number) { return stores_.try_emplace(number, DiskId(number)).first->second; }
  void SetDesiredWitnesses(const std::vector<size_t>& store_numbers) {
    desired_witnesses_.clear();
    for (const size_t number : store_numbers) desired_witnesses_.push_back({NodeId(number), std::to_string(number)});
    for (Node& node : nodes_) node.core->SetDesiredWitnesses(desired_witnesses_);
  }

  void Restart(size_t number, bool is_bootstrap = false) {
    Node& node = GetNode(number);
    node.witness_calls.clear();
    node.pending_write.reset();
    node.core = std::make_unique<RaftCore>(CoreConfig{GroupId(1), members_[number - 1], members_, is_bootstrap,
                                                      ++random_seed_, options_, std::exchange(node.is_new, false)},
                                           MergeBatches(node.disk, {}), metrics_);
    node.core->SetDesiredWitnesses(desired_witnesses_);
  }

  void SetFilter(Filter should_deliver) { should_deliver_ = std::move(should_deliver); }
  // Delivers only the messages between `numbers`.
  void Connect(std::vector<size_t> numbers) {
    SetFilter([numbers](const RaftMessage& message) {
      return std::ranges::count(numbers, message.sender.node.value()) &&
             std::ranges::count(numbers, message.receiver.value());
    });
  }

  // Completes writes and delivers messages until none is left.
  void Deliver() {
    for (bool has_progressed = true; std::exchange(has_progressed, false);) {
      for (Node& node : nodes_) {
        has_progressed |= AdvanceWrite(node);
        RaftOutput output = node.core->TakeOutput();
        node.index_awaiting_all_voters = output.index_awaiting_all_voters;
        std::ranges::move(output.witness_calls, std::back_inserter(node.witness_calls));
        has_progressed |= AnswerWitnessCalls(node);
        for (OutgoingMessage& outgoing : output.messages) {
          has_progressed = true;
          RaftMessage& message = outgoing.message;
          should_deliver_(message) ? GetCore(message.receiver.value()).Receive(message)
                                   : dropped_messages_.push_back(message);
        }
      }
    }
  }

  void Tick(const std::vector<size_t>& numbers, Duration duration) {
    for (Duration elapsed{}; elapsed < duration; elapsed += GetTickInterval(options_)) {
      for (const size_t number : numbers) {
        GetCore(number).EndWaitForAllVoters(GetNode(number).index_awaiting_all_voters);
        GetCore(number).Tick();
      }
      Deliver();
    }
  }

  // Makes `voters` forget their leader, then advances only the clock of `number` until it leads or has had its chance.
  bool Elect(size_t number, const std::vector<size_t>& voters) {
    for (const size_t voter : voters) GetCore(voter).StepDown();
    for (int tick = 0; tick < 100 && !GetCore(number).is_leader(); ++tick) Tick({number}, GetTickInterval(options_));
    return GetCore(number).is_leader();
  }

  LogIndex Propose(size_t number, std::string_view command) {
    const LogIndex index = *GetCore(number).Propose(Buffer::Copy(command));
    Deliver();
    return index;
  }

 private:
  static bool AdvanceWrite(Node& node) {
    if (node.core->NeedsWrite()) node.pending_write = node.core->BeginWrite();
    if (!node.pending_write || node.is_disk_stalled) return false;
    node.disk.push_back(*std::exchange(node.pending_write, std::nullopt));
    node.core->CompleteWrite();
    return true;
  }

  bool AnswerWitnessCalls(Node& node) {
    const auto answer = [&](const WitnessCall& call) {
      Store& store = GetStore(call.request.receiver.value());
      if (store.is_stalled || node.are_witness_calls_delayed) return false;
      ++store.call_count;
      node.core->CompleteWitnessCall(call.request, store.is_down
                                                       ? Result<WitnessResponse>(MakeError(ErrorCode::kUnavailable))
                                                       : store.record.ApplyRequest(call.request, store.disk));
      return true;
    };
    return std::erase_if(node.witness_calls, answer) > 0;
  }

  RaftOptions options_;
  Metrics metrics_;
  uint64_t random_seed_ = 0;
  std::vector<GroupMember> members_;
  std::vector<Node> nodes_;
  std::map<size_t, Store> stores_;
  std::vector<GroupMember> desired_witnesses_;
  Filter should_deliver_ = [](const RaftMessage&) { return true; };
  std::vector<RaftMessage> dropped_messages_;
};

}  // namespace rowan
