#include "meta/checks/map_check_service.h"

namespace rowan {

MapCheckService::MapCheckService(NodeContext context, Shard& shard) : shard_(shard) {
  context.rpc_server.Register(this, &MapCheckService::HandleCheckVolume);
  context.rpc_server.Register(this, &MapCheckService::HandleGetSummary);
  context.rpc_server.Register(this, &MapCheckService::HandleDiscard);
  context.rpc_server.Register(this, &MapCheckService::HandleReadDifference);
}

std::optional<Problem> MapCheckService::FindProblem() {
  if (shard_.map_checks().defect_count().value_or(0) == 0) return std::nullopt;
  const GroupId group = shard_.group().id();
  if (shard_.AreReplicasCompared()) {
    return Problem{Severity::kDataAtRisk,
                   fmt::format("its replica of shard {} lacks records; run `rowan fsck`", group)};
  }
  return Problem{Severity::kDataAtRisk,
                 fmt::format("its replica of shard {} lacks records, and serves nothing until all replicas have been "
                             "compared; start every meta server of the cell, and run `rowan cluster upgrade`",
                             group)};
}

bool MapCheckService::CheckLacksRecords() {
  return shard_.CheckStorage().ok() && !shard_.CheckRecordsAreUsable().ok() && shard_.map_checks().defect_count();
}

Status MapCheckService::CheckGroup(GroupId group) {
  return group == shard_.group().id() ? Status() : MakeError(ErrorCode::kNotLeader);
}

Task<Result<std::optional<MapSummary>>> MapCheckService::HandleCheckVolume(const PeerIdentity& /*peer*/,
                                                                           CheckVolumeMapRequest request) {
  ROWAN_CO_RETURN_IF_ERROR(CheckGroup(request.group));
  if (!request.volume) co_return MakeError(ErrorCode::kInvalidArgument, "volume id is 0");
  ROWAN_CO_RETURN_IF_ERROR(co_await shard_.ReadFresh([&](ShardState& state) -> Result<Empty> {
    if (!request.is_arriving) ROWAN_RETURN_IF_ERROR(state.queries().GetVolumeSummary(request.volume));
    return ConvertToResult(shard_.map_checks().StartVolumeCheck(request.check_id, request.volume));
  }));
  const Result<std::optional<MapSummary>> summary = co_await shard_.PollMapCheck(request.check_id);
  if (request.repairs_totals && summary.ok() && *summary && (*summary)->has_wrong_directory_totals &&
      (*summary)->defect_count == 0) {
    ROWAN_CO_RETURN_IF_ERROR(co_await shard_.Propose(CountDirectoriesCommand{request.volume, 0, /*is_restart=*/true}));
  }
  // The store has been replaced, and the next request starts the check again.
  co_return summary.code() == ErrorCode::kNotFound ? std::optional<MapSummary>() : summary;
}

Task<Result<std::optional<MapSummary>>> MapCheckService::HandleGetSummary(const PeerIdentity& /*peer*/,
                                                                          GetReplicaSummaryRequest request) {
  ROWAN_CO_RETURN_IF_ERROR(CheckGroup(request.group));
  co_return co_await shard_.PollMapCheck(request.comparison_id);
}

Task<Result<Empty>> MapCheckService::HandleDiscard(const PeerIdentity& /*peer*/, DiscardReplicaRequest request) {
  ROWAN_CO_RETURN_IF_ERROR(CheckGroup(request.group));
  ROWAN_CO_RETURN_IF_ERROR(shard_.map_checks().GetSummary(request.comparison_id));
  shard_.map_checks().DiscardStore();
  co_return Empty();
}

Task<Result<DifferencePage>> MapCheckService::HandleReadDifference(const PeerIdentity& /*peer*/,
                                                                   ReadComparedDifferenceRequest request) {
  ROWAN_CO_RETURN_IF_ERROR(CheckGroup(request.difference.group));
  ROWAN_CO_RETURN_IF_ERROR(shard_.CheckRecordsAreUsable());
  co_return co_await shard_.RunFreshQuery(
      [&](ShardState& state) { return state.queries().ReadDifference(request.difference); });
}

}  // namespace rowan
