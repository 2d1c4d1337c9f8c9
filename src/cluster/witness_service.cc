#include "cluster/witness_service.h"

namespace rowan {
namespace {

constexpr char kStatePath[] = "witness-state";
constexpr Duration kSaveRetryInterval = 50ms;

}  // namespace

WitnessService::WitnessService(Runtime& runtime, NodeId self, PositionObserver observe_position)
    : runtime_(runtime),
      self_(self),
      observe_position_(std::move(observe_position)),
      saver_(
          runtime, kStatePath, kSaveRetryInterval, [this] { return EncodeToString(state_); },
          RecordSaver::Method::kDuplicate) {}

Task<Status> WitnessService::Start(RpcServer& rpc_server) {
  ROWAN_CO_ASSIGN_OR_RETURN(state_, co_await saver_.Load<WitnessState>());
  // After a crash or damage, only one copy may have this state.
  if (state_.disk) saver_.ScheduleSave();
  rpc_server.Register(this, &WitnessService::HandleRequest);
  co_return Status();
}

Task<Result<WitnessResponse>> WitnessService::HandleRequest(const PeerIdentity& /*peer*/, WitnessRequest request) {
  if (request.receiver != self_) {
    co_return MakeError(ErrorCode::kUnavailable, "node {} is not the witness {}", self_, request.receiver);
  }
  if (!state_.disk) {
    state_.disk = DiskId(runtime_.GetRandom() | 1);
    saver_.ScheduleSave();
  }
  WitnessedGroup& group = state_.groups[request.group];
  const WitnessedGroup previous = group;
  const WitnessResponse response = group.ApplyRequest(request, state_.disk);
  if (group != previous) saver_.ScheduleSave();
  ROWAN_CO_RETURN_IF_ERROR(co_await saver_.Flush());
  observe_position_(request.group, {response.position.term, response.position.index});
  co_return response;
}

}  // namespace rowan
