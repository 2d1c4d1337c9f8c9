#include "meta/checks/map_check_service.h"

namespace rowan {

MapCheckService::MapCheckService(NodeContext context, Shard& shard) : runtime_(context.runtime), shard_(shard) {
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
  // A notice, because `status --check` must pass for the upgrade to go on, which is what repairs the replica.
  return Problem{Severity::kNotice,
                 fmt::format("its replica of shard {} lacks records; after `rowan cluster upgrade` it is rebuilt if "
                             "another has them, and until then it leads only if no other can",
                             group)};
}

bool MapCheckService::CheckLacksRecords() {
  if (!shard_.CheckStorage().ok() || shard_.AreReplicasCompared()) return false;
  MapChecks& checks = shard_.map_checks();
  if (!checks.has_shard_check()) checks.StartShardCheck(runtime_.GetRandom() | 1);
  return checks.defect_count().value_or(0) > 0;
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
  co_return co_await shard_.RunFreshQuery([&](ShardState& state) -> Result<DifferencePage> {
    if (!shard_.AreReplicasCompared()) {
      return MakeError(ErrorCode::kUnavailable, "the replicas of shard {} are not compared yet", shard_.group().id());
    }
    return state.queries().ReadDifference(request.difference);
  });
}

}  // namespace rowan
