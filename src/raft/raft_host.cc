#include "raft/raft_host.h"

#include <map>

#include "raft/group_runner.h"

namespace rowan {

struct RaftHost::State {
  Result<GroupRunner*> FindGroup(GroupId group, NodeId receiver) {
    const auto found = groups.find(group);
    if (receiver == context.self.node && found != groups.end() && found->second) return found->second.get();
    return MakeError(ErrorCode::kUnavailable, "node {} does not run the member {} of group {}", context.self.node,
                     receiver, group);
  }

  Task<Result<Empty>> HandleMessage(const PeerIdentity&, RaftMessage message) {
    ROWAN_CO_ASSIGN_OR_RETURN(GroupRunner* const group, FindGroup(message.group, message.receiver));
    group->Receive(std::move(message));
    co_return Empty();
  }

  Task<Result<Empty>> HandleSnapshotChunk(const PeerIdentity&, SnapshotChunkRequest chunk) {
    ROWAN_CO_ASSIGN_OR_RETURN(GroupRunner* const group, FindGroup(chunk.group, chunk.receiver));
    ROWAN_CO_RETURN_IF_ERROR(co_await group->ReceiveSnapshotChunk(std::move(chunk)));
    co_return Empty();
  }

  // One timer for all groups, so that their heartbeats share a wake-up and a write. Missed ticks are not made up for.
  Task<> RunTicks() {
    const Duration interval = GetTickInterval(context.options);
    while (true) {
      const TimePoint due_time = context.runtime.Now() + interval;
      co_await context.runtime.Sleep(interval);
      slowness.RecordTick(interval, context.runtime.Now() - due_time);
      for (const auto& [id, group] : groups) {
        if (group) group->Tick(GetCondition());
      }
    }
  }

  HostCondition GetCondition() const { return {context.reserve.is_space_low(), slowness.IsSlow(), is_unreachable}; }

  HostContext context;
  SlownessDetector slowness;
  bool is_unreachable = false;
  // Null while the group is being opened.
  std::map<GroupId, std::unique_ptr<GroupRunner>> groups;
  TaskGroup tasks;
};

RaftHost::RaftHost(Runtime& runtime, RpcClient& rpc_client, RpcServer& rpc_server, GroupMember self,
                   RaftOptions options, WitnessLister list_witnesses)
    : state_(new State{{runtime, rpc_client, std::move(self), options, std::move(list_witnesses),
                        SpaceReserve(runtime, "raft", options.reserve_bytes)}}) {
  rpc_server.Register<RaftMessage>(state_.get(), &State::HandleMessage);
  rpc_server.Register<SnapshotChunkRequest>(state_.get(), &State::HandleSnapshotChunk);
  state_->tasks.Spawn(state_->RunTicks());
  state_->tasks.Spawn(state_->context.reserve.Maintain());
}

RaftHost::~RaftHost() = default;

RaftGroup* RaftHost::FindGroup(GroupId group) {
  const Result<GroupRunner*> found = state_->FindGroup(group, state_->context.self.node);
  return found.ok() ? *found : nullptr;
}

void RaftHost::SetUnreachable(bool is_unreachable) { state_->is_unreachable = is_unreachable; }
HostCondition RaftHost::GetCondition() const { return state_->GetCondition(); }

Task<Result<RaftGroup*>> RaftHost::OpenGroup(GroupConfig config) {
  const GroupId id = config.id;
  if (!state_->groups.try_emplace(id).second) {
    co_return MakeError(ErrorCode::kAlreadyExists, "group {} is already open", id);
  }
  auto group = std::make_unique<GroupRunner>(state_->context, std::move(config));
  if (const Status status = co_await group->Start(); !status.ok()) {
    state_->groups.erase(id);
    co_return MakeError(status.code, "cannot open group {}: {}", id, status);
  }
  co_return (state_->groups[id] = std::move(group)).get();
}

}  // namespace rowan
