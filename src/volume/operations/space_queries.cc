// The queries about space and quotas.
#include "rpc/schema/snapshot_names.h"
#include "volume/backup/snapshot_schedule.h"
#include "volume/branch/transactions.h"
#include "volume/operations/quotas.h"
#include "volume/operations/snapshots.h"
#include "volume/operations/user_quotas.h"
#include "volume/shard/live_shard.h"
#include "volume/shard/shard_queries.h"

namespace rowan::volume {
namespace {

// Both totals bound the distinct bytes that the live map and the history name. `referenced_bytes` counts an extent
// again for each snapshot from before feature version 3, and `stored_bytes` includes the dead parts of objects. The
// second is useless if files share extents, because the live bytes then count those repeatedly.
uint64_t EstimateSnapshotBytes(const VolumeHeader& header) {
  if (header.map.history.snapshots.empty()) {
    return 0;
  }
  const ObjectTotals& totals = header.map.objects;
  const uint64_t total_bytes =
      header.has_shared_extents ? totals.referenced_bytes : std::min(totals.referenced_bytes, totals.stored_bytes);
  return total_bytes - std::min(total_bytes, header.usage.used_bytes + header.uncharged_bytes);
}

void AddBackupTimes(LiveVolume& volume, VolumeSpace& space) {
  const BackupState& backup = volume.header.backup;
  space.schedule = GetScheduleProgress(volume);
  if (backup.IsMirror()) space.mirrored_time = backup.mirror->source_time;
  if (volume.header.snapshot_name_count == 0) return;
  for (const NamedSnapshot& snapshot : LoadNamedSnapshots(volume, /*lists_deleted=*/false, kMirrorSnapshotPrefix)) {
    if (snapshot.name == kPromotionSnapshotName) continue;
    space.oldest_mirror_snapshot_time =
        std::min(snapshot.creation_time, space.oldest_mirror_snapshot_time.value_or(WallTime::max()));
  }
}

}  // namespace

Result<std::map<VolumeId, VolumeSpace>> ShardQueries::MeasureSpace(const ListVolumeSpaceRequest& request) {
  shard_.cache.Trim();
  std::map<VolumeId, VolumeSpace> spaces;
  for (auto& [id, volume] : shard_.volumes) {
    const VolumeHeader& header = volume.header;
    const Usage& usage = volume.GetVisibleUsage();
    spaces[id] = {.used_bytes = usage.used_bytes,
                  .quota_bytes = usage.quota_bytes,
                  .snapshot_bytes = EstimateSnapshotBytes(header),
                  .block_size_bytes = header.is_block ? volume.map.Load<Inode>(kRootInode)->attributes.size : 0,
                  .inode_count = usage.inode_count,
                  .snapshot_count = header.snapshot_name_count,
                  .deleted_snapshot_count = header.deleted_snapshot_count};
    VolumeSpace& space = spaces[id];
    space.requires_transactions = header.transactions.are_required;
    space.object_bytes = header.map.objects.stored_bytes;
    space.cold_bytes = header.map.objects.cold_bytes;
    if (!request.includes_backups) continue;
    AddBackupTimes(volume, space);
    space.idlest_transaction = FindIdlestTransaction(volume);
    space.transaction_count = header.transactions.open_transactions.size();
  }
  return spaces;
}

Result<UserUsagePage> ShardQueries::MeasureSpace(const ScanUserUsageRequest& request) {
  ROWAN_ASSIGN_OR_RETURN(LiveVolume * volume, shard_.FindVolume(request.volume));
  const Version snapshot = std::max(volume->header.backup.visible_snapshot, volume->header.map.branches.merge_snapshot);
  const RecordPage page =
      volume->map.history().List({RecordKind::kInode, request.first_inode}, {RecordKind::kInode, InodeId(kMaxInteger)},
                                 snapshot, shard_.options.page_record_count);
  UserUsagePage result{.next_inode = page.next_key ? page.next_key->inode : InodeId()};
  for (const Record& record : page.records) {
    // A cached live record may be newer than the stored one.
    const Inode* cached =
        snapshot ? nullptr : shard_.cache.Peek<Inode>(volume->MakeKey(VolumeTable::kLive, record.key));
    const Inode inode = cached != nullptr ? *cached : DecodeStored<Inode>(shard_.store, record.payload);
    if (IsLinked(&inode)) {
      UserUsage& usage = result.users[inode.attributes.user_id];
      usage.used_bytes += inode.attributes.allocated_bytes;
      ++usage.inode_count;
    }
  }
  return result;
}

Result<UserQuotaPage> ShardQueries::MeasureSpace(const ListUserQuotasRequest& request) {
  shard_.cache.Trim();
  ROWAN_ASSIGN_OR_RETURN(LiveVolume * volume, shard_.FindVolume(request.volume));
  return ListUserQuotas(*volume, request.first_user_id, shard_.options.page_record_count);
}

std::vector<InodeId> ShardQueries::ListBlockingAllowances(const Mutation& mutation, WallTime time) {
  const Result<LiveVolume*> found = shard_.FindVolume(mutation.volume);
  if (!found.ok()) return {};
  return volume::ListBlockingAllowances(**found, mutation.operation, time, shard_.allowance_scans);
}

std::vector<std::pair<VolumeId, InodeId>> ShardQueries::ListFilesWithEstimatedAllocation() {
  std::vector<std::pair<VolumeId, InodeId>> files;
  for (const auto& [id, volume] : shard_.volumes) {
    for (const InodeId inode : volume.header.files_with_estimated_allocation) files.emplace_back(id, inode);
  }
  return files;
}

}  // namespace rowan::volume
