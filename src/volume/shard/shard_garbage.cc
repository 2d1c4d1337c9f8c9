#include "volume/shard/shard_garbage.h"

#include "volume/map/reclamation.h"
#include "volume/operations/directory_accounts.h"
#include "volume/shard/live_shard.h"

namespace rowan {

uint64_t SealPoint::GetWatermark(Generation generation) const {
  if (const auto found = watermarks.find(generation); found != watermarks.end()) return found->second;
  return generation >= first_future_generation && generation < end_generation ? 0 : volume::kMaxInteger;
}

}  // namespace rowan

namespace rowan::volume {
namespace {

// Objects that were written one after the other are usually read together.
constexpr size_t kMaxForwardsPerLookup = 128;
constexpr size_t kMaxNeighboursPerResponse = 1024;

}  // namespace

std::vector<InodeId> ShardGarbage::ListUnlinkedInodes(VolumeId id, size_t max_count) {
  const Result<LiveVolume*> found = shard_.FindVolume(id);
  return found.ok() ? volume::ListUnlinkedInodes(**found, max_count) : std::vector<InodeId>();
}

bool ShardGarbage::HasObjectsAboveWatermark() {
  for (const auto& [generation, attachment] : shard_.header.lifecycle.attachments) {
    if (!attachment.unreferenced_objects.empty()) return true;
  }
  return false;
}

bool ShardGarbage::HasReclaimableRecords() {
  return !shard_.header.deletion_cursors.empty() || shard_.FindReclaimableVolume();
}

size_t ShardGarbage::TouchReclaimableRecords(uint32_t command_budget) {
  const size_t budget = GetReclamationBudget(command_budget);
  shard_.cache.Trim();
  // The command shares its budget among the volumes, starting after the one that it served last.
  std::vector<LiveVolume*> volumes;
  for (auto& [id, volume] : shard_.volumes) {
    if (volume::HasReclaimableRecords(volume)) {
      volumes.push_back(&volume);
    }
  }
  const auto get_id = [](const LiveVolume* volume) { return volume->map.volume(); };
  std::ranges::rotate(volumes, std::ranges::upper_bound(volumes, shard_.header.last_reclaimed_volume, {}, get_id));
  size_t record_count = 0;
  for (auto next = volumes.begin(); next != volumes.end() && record_count < budget; ++next) {
    record_count += TouchNextBatches(**next, budget / volumes.size());
  }
  if (!shard_.header.deletion_cursors.empty()) {
    const auto& [id, cursor] = *shard_.header.deletion_cursors.begin();
    record_count +=
        ListStored(shard_.store, cursor, Key(Table::kVolumeData, id).GetPrefixEnd(), GetDeletionCount(budget)).size();
  }
  return record_count;
}

std::vector<VolumeId> ShardGarbage::ListUncountedVolumes() {
  std::vector<VolumeId> ids;
  for (const auto& [id, volume] : shard_.volumes) {
    if (NeedsDirectoryCount(volume.header)) ids.push_back(id);
  }
  return ids;
}

void ShardGarbage::TouchUncountedInodes(VolumeId id, uint32_t inode_count) {
  shard_.cache.Trim();
  const Result<LiveVolume*> found = shard_.FindVolume(id);
  if (found.ok() && NeedsDirectoryCount((*found)->header)) {
    CountDirectoryInodes(**found, inode_count, /*is_dry_run=*/true);
  }
}

ObjectState ShardGarbage::GetObjectState(const ObjectId& object) {
  shard_.cache.Trim();
  const Result<LiveVolume*> found = shard_.FindVolume(object.volume);
  if (found.ok()) {
    const Cached<ObjectRecord>& record = (*found)->map.objects().Load(object);
    if (record.exists() && record->role != ObjectRole::kForwarded) return ObjectState::kReferenced;
  }
  const bool is_deleted = found.code() == ErrorCode::kStale;
  // A generation of the shard that a volume has left can commit nothing to it.
  const bool is_foreign =
      found.ok() && (*found)->header.last_move_id && !shard_.lifecycle.IsOwnGeneration(object.generation);
  const bool is_dead =
      found.ok() ? is_foreign || shard_.lifecycle.IsSealed(object) : is_deleted && shard_.lifecycle.IsIssued(object);
  // A failed read looks like an absent record, and proves nothing.
  return is_dead && shard_.store.status().ok() ? ObjectState::kDead : ObjectState::kUndecided;
}

std::vector<ObjectState> ShardGarbage::GetObjectStates(const std::vector<ObjectId>& objects) {
  std::vector<ObjectState> states;
  states.reserve(objects.size());
  for (const ObjectId& object : objects) states.push_back(GetObjectState(object));
  return states;
}

PlaceholderPage ShardGarbage::ListReplacedPlaceholders(VolumeId id, size_t first_range_index) {
  shard_.cache.Trim();
  const Result<LiveVolume*> found = shard_.FindVolume(id);
  return found.ok() ? volume::ListReplacedPlaceholders(**found, first_range_index) : PlaceholderPage();
}

Result<std::vector<ObjectUsage>> ShardGarbage::ListObjects(const ListVolumeObjectsRequest& request, size_t max_count) {
  ROWAN_ASSIGN_OR_RETURN(LiveVolume * volume, shard_.FindVolume(request.volume));
  return volume->map.objects().List(request.after, max_count);
}

std::optional<ObjectUsage> ShardGarbage::FindObject(const ObjectId& object) {
  shard_.cache.Trim();
  const Result<LiveVolume*> found = shard_.FindVolume(object.volume);
  return found.ok() ? (*found)->map.objects().Find(object) : std::nullopt;
}

Result<std::vector<ObjectForward>> ShardGarbage::FindForwards(const FindForwardsRequest& request) {
  if (request.objects.size() > kMaxForwardLookups) {
    return MakeError(ErrorCode::kTooLarge, "the request names {} objects; the limit is {}", request.objects.size(),
                     kMaxForwardLookups);
  }
  shard_.cache.Trim();
  ROWAN_ASSIGN_OR_RETURN(LiveVolume * volume, shard_.FindVolume(request.volume));
  std::vector<ObjectForward> forwards;
  for (const ObjectId& object : std::set(request.objects.begin(), request.objects.end())) {
    if (!forwards.empty() && object <= forwards.back().object) continue;
    const size_t max_count = forwards.size() < kMaxNeighboursPerResponse ? kMaxForwardsPerLookup : 1;
    std::ranges::copy(volume->map.objects().ListForwards(object, max_count), std::back_inserter(forwards));
  }
  return forwards;
}

ForwardTotals ShardGarbage::GetForwardTotals(VolumeId id) {
  const Result<LiveVolume*> found = shard_.FindVolume(id);
  if (!found.ok()) return {};
  const ObjectTotals& totals = (*found)->header.map.objects;
  return {totals.target_bytes, totals.target_bytes - totals.forwarded_bytes};
}

SealPoint ShardGarbage::GetSealPoint() const {
  const LifecycleState& state = shard_.header.lifecycle;
  const Generation first_generation(shard_.group.value() << kShardCounterBits);
  SealPoint point{std::max(first_generation, state.last_generation) + 1,
                  first_generation + (uint64_t{1} << kShardCounterBits)};
  for (const auto& [generation, attachment] : state.attachments) {
    point.watermarks[generation] = attachment.object_watermark;
  }
  return point;
}

std::vector<DeadObject> ShardGarbage::ListDeadObjects(size_t max_count) {
  return shard_.lifecycle.ListDeadObjects(max_count);
}

std::optional<std::vector<CompactionCandidate>> ShardGarbage::FindCompactionCandidates(CompactionMode mode) {
  shard_.cache.Trim();
  return (mode == CompactionMode::kUrgent ? shard_.urgent_scanner : shard_.background_scanner)
      .FindCandidates(shard_.volumes);
}

std::optional<std::vector<CompactionCandidate>> ShardGarbage::FindPeriodicCandidates(CompactionPolicy policy) {
  shard_.cache.Trim();
  return shard_.periodic_scanner.FindCandidates(shard_.volumes, policy, GetSealPoint());
}

}  // namespace rowan::volume
