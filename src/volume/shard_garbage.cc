#include "volume/shard_garbage.h"

#include "volume/live_shard.h"
#include "volume/reclamation.h"

namespace rowan::volume {
namespace {

constexpr size_t kMaxListedObjects = 4096;

}  // namespace

std::vector<InodeId> ShardGarbage::ListUnlinkedInodes(VolumeId id, size_t max_count) {
  const Result<LiveVolume*> found = shard_.FindVolume(id);
  return found.ok() ? volume::ListUnlinkedInodes(**found, max_count) : std::vector<InodeId>();
}

bool ShardGarbage::HasReclaimableRecords() {
  return !shard_.header.deletion_cursors.empty() || shard_.FindReclaimableVolume();
}

ObjectState ShardGarbage::GetObjectState(const ObjectId& object) {
  shard_.cache.Trim();
  const Result<LiveVolume*> found = shard_.FindVolume(object.volume);
  if (found.ok() && (*found)->map.objects().Load(object).exists()) return ObjectState::kReferenced;
  const bool is_deleted = found.code() == ErrorCode::kStale;
  // A generation of the shard that a volume has left can commit nothing to it.
  const bool is_foreign =
      found.ok() && (*found)->header.last_move_id && !shard_.lifecycle.IsOwnGeneration(object.generation);
  const bool is_dead =
      found.ok() ? is_foreign || shard_.lifecycle.IsSealed(object) : is_deleted && shard_.lifecycle.IsIssued(object);
  // A failed read looks like an absent record, and proves nothing.
  return is_dead && shard_.store.status().ok() ? ObjectState::kDead : ObjectState::kUndecided;
}

Result<std::vector<ObjectUsage>> ShardGarbage::ListObjects(const ListVolumeObjectsRequest& request) {
  ROWAN_ASSIGN_OR_RETURN(LiveVolume * volume, shard_.FindVolume(request.volume));
  return volume->map.objects().List(request.after, kMaxListedObjects);
}

std::vector<DeadObject> ShardGarbage::ListDeadObjects(size_t max_count) {
  return shard_.lifecycle.ListDeadObjects(max_count);
}

std::optional<std::vector<CompactionCandidate>> ShardGarbage::FindCompactionCandidates(CompactionMode mode) {
  shard_.cache.Trim();
  return (mode == CompactionMode::kUrgent ? shard_.urgent_scanner : shard_.background_scanner)
      .FindCandidates(shard_.volumes, mode == CompactionMode::kPeriodic);
}

}  // namespace rowan::volume
