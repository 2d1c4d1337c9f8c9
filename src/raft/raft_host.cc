#include "raft/raft_host.h"

#include "raft/group_runner.h"

namespace rowan {
namespace {

constexpr Duration kSpacePollInterval = 1s;

}  // namespace

struct RaftHost::State {
  Result<GroupRunner*> FindGroup(GroupId id, NodeId receiver) const {
    if (receiver == context.self.node && group && group->id() == id) return group.get();
    return MakeError(ErrorCode::kUnavailable, "node {} does not run the member {} of group {}", context.self.node,
                     receiver, id);
  }

  Task<Result<Empty>> HandleMessage(const PeerIdentity&, RaftMessage message) {
    ROWAN_CO_RETURN_IF_ERROR(FindGroup(message.group, message.receiver));
    group->Receive(std::move(message));
    co_return Empty();
  }

  Task<Result<Empty>> HandleSnapshotChunk(const PeerIdentity&, SnapshotChunkRequest chunk) {
    ROWAN_CO_RETURN_IF_ERROR(FindGroup(chunk.group, chunk.receiver));
    ROWAN_CO_RETURN_IF_ERROR(co_await group->ReceiveSnapshotChunk(std::move(chunk)));
    co_return Empty();
  }

  Task<Result<TermReport>> HandleGetTerm(const PeerIdentity&, GetTermRequest request) {
    ROWAN_CO_RETURN_IF_ERROR(FindGroup(request.group, context.self.node));
    co_return group->GetTermReport();
  }

  // Missed ticks are not made up for.
  Task<> RunTicks() {
    const Duration interval = GetTickInterval(context.options);
    for (SlownessDetector slowness;;) {
      const TimePoint due_time = context.runtime.Now() + interval;
      co_await context.runtime.Sleep(interval);
      slowness.RecordTick(interval, context.runtime.Now() - due_time);
      context.condition.is_slow = slowness.IsSlow();
      if (slowness.IsNearlySlow()) group->AnticipateTransfer();
      group->Tick();
    }
  }

  Task<> WatchSpace() {
    struct SpaceState {
      bool is_low = false;
      bool is_near_threshold = false;
    };
    const auto get_state = [](SpaceReserve& reserve) -> Task<Result<SpaceState>> {
      co_return SpaceState{reserve.is_space_low(), reserve.is_near_threshold()};
    };
    while (true) {
      const Result<SpaceState> space = co_await context.reserve.Call(context.runtime, get_state);
      context.condition.is_space_low = space.ok() && space->is_low;
      co_await context.runtime.Sleep(space.ok() && space->is_near_threshold ? SpaceReserve::kShortPollInterval
                                                                            : kSpacePollInterval);
    }
  }

  HostContext context;
  std::unique_ptr<GroupRunner> group;  // Null until it is open.
  TaskGroup tasks;
};

RaftHost::RaftHost(Runtime& runtime, RpcClient& rpc_client, RpcServer& rpc_server, GroupMember self,
                   RaftOptions options, ObserverLister list_observers, Remote<SpaceReserve> reserve)
    : state_(
          new State{{runtime, rpc_client, std::move(self), options, std::move(list_observers), std::move(reserve)}}) {
  rpc_server.Register<RaftMessage>(state_.get(), &State::HandleMessage);
  rpc_server.Register<SnapshotChunkRequest>(state_.get(), &State::HandleSnapshotChunk);
  rpc_server.Register<GetTermRequest>(state_.get(), &State::HandleGetTerm);
}

RaftHost::~RaftHost() = default;

RaftGroup* RaftHost::FindGroup(GroupId group) {
  const Result<GroupRunner*> found = state_->FindGroup(group, state_->context.self.node);
  return found.ok() ? *found : nullptr;
}

void RaftHost::SetUnreachable(bool is_unreachable) { state_->context.condition.is_unreachable = is_unreachable; }

void RaftHost::SetInMaintenance(bool is_in_maintenance) {
  state_->context.condition.is_in_maintenance = is_in_maintenance;
}

void RaftHost::SetLacksRecords(bool lacks_records) { state_->context.condition.lacks_records = lacks_records; }

bool RaftHost::IsSpaceLow() const { return state_->context.condition.is_space_low; }

bool RaftHost::AreCheckpointsStalled() const { return state_->group && state_->group->AreCheckpointsStalled(); }

Task<Result<RaftGroup*>> RaftHost::OpenGroup(GroupConfig config) {
  ROWAN_CHECK(state_->group == nullptr);
  auto group = std::make_unique<GroupRunner>(state_->context, std::move(config));
  ROWAN_CO_RETURN_IF_ERROR(co_await group->Start());
  state_->group = std::move(group);
  state_->tasks.Spawn(state_->RunTicks());
  state_->tasks.Spawn(state_->WatchSpace());
  co_return state_->group.get();
}

}  // namespace rowan
