#include "meta/shard/volume_name_service.h"

namespace rowan {

VolumeNameService::VolumeNameService(RpcServer& server, Shard& shard) : shard_(shard) {
  server.Register(this, &VolumeNameService::HandleRecordDeletion);
  server.Register(this, &VolumeNameService::HandleGetDeletionIndex);
}

Task<Result<Empty>> VolumeNameService::HandleRecordDeletion(const PeerIdentity& /*peer*/,
                                                            RecordVolumeDeletionRequest request) {
  if (request.group != shard_.group().id()) co_return MakeError(ErrorCode::kNotLeader);
  if (!shard_.group().GetLeaderTerm()) co_return shard_.group().MakeNotLeaderError();
  co_return co_await shard_.Propose(ConvertFields<RecordVolumeDeletionCommand>(request));
}

Task<Result<LogIndex>> VolumeNameService::HandleGetDeletionIndex(const PeerIdentity& /*peer*/,
                                                                 GetVolumeDeletionIndexRequest request) {
  if (request.group != shard_.group().id()) co_return MakeError(ErrorCode::kNotLeader);
  if (!shard_.group().GetLeaderTerm()) co_return shard_.group().MakeNotLeaderError();
  co_return co_await shard_.ReadFresh([&](ShardState& state) -> Result<LogIndex> {
    ROWAN_ASSIGN_OR_RETURN(const VolumeSummary summary, state.queries().GetVolumeSummary(request.volume));
    return summary.last_deletion_index;
  });
}

}  // namespace rowan
