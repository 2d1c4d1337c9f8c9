// A shard's side of rpc/schema/volume_name.h.
#pragma once

#include "meta/shard/shard.h"
#include "rpc/schema/volume_name.h"

namespace rowan {

class VolumeNameService {
 public:
  VolumeNameService(RpcServer& server, Shard& shard);

 private:
  Task<Result<Empty>> HandleRecordDeletion(const PeerIdentity& peer, RecordVolumeDeletionRequest request);
  Task<Result<LogIndex>> HandleGetDeletionIndex(const PeerIdentity& peer, GetVolumeDeletionIndexRequest request);

  Shard& shard_;
};

}  // namespace rowan
