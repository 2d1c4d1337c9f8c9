#include "volume/tree/shard_tree_jobs.h"

#include "volume/shard/live_shard.h"
#include "volume/tree/copy_builder.h"
#include "volume/tree/hidden_trees.h"
#include "volume/tree/removal_checker.h"
#include "volume/tree/tree_jobs.h"

namespace rowan::volume {
namespace {

LiveVolume* FindServedVolume(LiveShard& shard, VolumeId id) {
  const auto found = shard.volumes.find(id);
  return found != shard.volumes.end() ? &found->second : nullptr;
}

TreeJob* FindJob(LiveVolume* volume, TreeJobId id) {
  if (volume == nullptr) return nullptr;
  const auto found = volume->header.map.tree_jobs.jobs.find(id);
  return found != volume->header.map.tree_jobs.jobs.end() ? &found->second : nullptr;
}

}  // namespace

std::vector<TreeJobId> ShardTreeJobs::ListJobs(VolumeId volume) {
  std::vector<TreeJobId> ids;
  if (const LiveVolume* live = FindServedVolume(shard_, volume)) {
    for (const auto& [id, job] : live->header.map.tree_jobs.jobs) ids.push_back(id);
  }
  return ids;
}

std::optional<NextTreeStep> ShardTreeJobs::FindNextStep(VolumeId volume, TreeJobId id) {
  LiveVolume* const live = FindServedVolume(shard_, volume);
  const TreeJob* const job = FindJob(live, id);
  if (job == nullptr) return std::nullopt;
  return NextTreeStep{job->phase, job->IsRunning() && !MayChangeTrees(live->header), job->IsCopy(),
                      job->status.directory, job->name};
}

bool ShardTreeJobs::HasUnlinkableInodes(VolumeId volume) {
  LiveVolume* const live = FindServedVolume(shard_, volume);
  return live != nullptr && HasHiddenGarbage(*live) && MayChangeTrees(live->header);
}

NextUnlinks ShardTreeJobs::PlanNextUnlinks(VolumeId volume, uint32_t budget) {
  shard_.cache.Trim();
  NextUnlinks next{{volume, budget}};
  if (!HasUnlinkableInodes(volume)) return next;
  LiveVolume& live = *FindServedVolume(shard_, volume);
  const UnlinkPlan plan = PlanUnlinks(live, budget);
  next.command.plan_checksum = plan.checksum;
  InodeId previous_directory;
  for (const auto& [directory, entry] : plan.unlinks) {
    live.map.Load<Entry>(directory, ComputeCookie(directory, entry.name));
    if (std::exchange(previous_directory, directory) != directory) next.inodes.push_back(directory);
    next.inodes.push_back(entry.inode);
  }
  return next;
}

void ShardTreeJobs::TouchRecords(const AdvanceTreeJobCommand& command) {
  shard_.cache.Trim();
  LiveVolume* const live = FindServedVolume(shard_, command.volume);
  const TreeJob* const found = FindJob(live, command.id);
  if (found == nullptr || found->phase != TreeJobPhase::kWalking) return;
  TreeJob job = *found;
  if (job.IsCopy()) {
    const OperationContext context{.volume = *live};
    CopyBuilder(context, command.id, job, command.budget).TouchRecords();
  } else {
    RemovalChecker(*live, command.id, job).TouchRecords(command.budget);
  }
}

}  // namespace rowan::volume
