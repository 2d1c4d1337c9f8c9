#include "meta/reclamation/garbage_collector.h"

#include <absl/container/flat_hash_set.h>

#include "base/log.h"
#include "lease/lease_keys.h"
#include "meta/reclamation/directory_counter.h"

namespace rowan {
namespace {

// Records and extents, of which a small file has about four.
constexpr uint32_t kBudgetPerMillisecond = 128;
// Lets the dead objects of several steps share the calls to the stores.
constexpr size_t kStepsPerDeletion = 16;
constexpr size_t kMaxObjectsPerRound = 1024;
constexpr size_t kMaxListedInodes = 64 * 1024;
constexpr size_t kInodesPerYield = 256;
constexpr Duration kMaxRoundDuration = 3s;
constexpr Duration kWatermarkPollInterval = 100ms;

}  // namespace

GarbageCollector::GarbageCollector(Runtime& runtime, Shard& shard, LeaseAuthority& leases,
                                   ExpiryMonitor& expiry_monitor, PayloadClient& payload, ShardOptions options)
    : runtime_(runtime),
      shard_(shard),
      leases_(leases),
      expiry_monitor_(expiry_monitor),
      payload_(payload),
      options_(options) {
  tasks_.Spawn(Run());
  tasks_.Spawn(RunDirectoryCounts(runtime_, shard_, term_));
}

Task<> GarbageCollector::Run() {
  while (true) {
    co_await runtime_.Sleep(options_.collection_interval);
    const Result<GarbageReport> report = co_await Collect(options_.deletion_grace_period);
    if (!report.ok()) LogDebug("shard {}: collection failed: {}", shard_.group().id(), report.status());
  }
}

Task<Result<GarbageReport>> GarbageCollector::Collect(Duration grace_period, bool waits_for_watermarks) {
  for (const VolumeId volume : shard_.state().queries().ListVolumes()) {
    ROWAN_CO_RETURN_IF_ERROR(co_await FreeInodes(volume));
  }
  GarbageReport report;
  const TimePoint deadline = runtime_.Now() + kMaxRoundDuration;
  bool is_waiting = false;
  do {
    if (is_waiting) co_await runtime_.Sleep(kWatermarkPollInterval);
    report.has_more_work = false;
    for (size_t count = 0; count < kStepsPerDeletion && shard_.state().garbage().HasReclaimableRecords(); ++count) {
      const auto propose_step = [this](uint32_t budget) { return ProposeReclamation({budget}); };
      ROWAN_CO_RETURN_IF_ERROR(co_await shard_.RunBackgroundStep(kBudgetPerMillisecond, propose_step));
      report.has_more_work = true;
      if (runtime_.Now() >= deadline) break;
    }
    // Tested before the deletion, during which a watermark may arrive.
    const bool has_recent_objects = shard_.state().garbage().HasObjectsAboveWatermark();
    ROWAN_CO_RETURN_IF_ERROR(co_await DeleteDeadObjects(grace_period, report));
    is_waiting = waits_for_watermarks && has_recent_objects && !report.has_more_work;
  } while ((report.has_more_work || is_waiting) && runtime_.Now() < deadline);
  co_return report;
}

Task<Status> GarbageCollector::ProposeReclamation(ReclaimRecords command) {
  ROWAN_CO_RETURN_IF_ERROR(co_await shard_.TouchRecords(command));
  const auto list_keys = [this] {
    std::vector<LeaseKey> keys;
    for (const auto& [volume, inode] : shard_.state().queries().ListFilesWithEstimatedAllocation()) {
      keys.push_back(GetContentKey(volume, inode));
    }
    return keys;
  };
  co_return (co_await leases_.RunChange(list_keys, shard_.ProposeInTerm(term_, command))).status();
}

Task<Status> GarbageCollector::FreeInodes(VolumeId volume) {
  const Result<VolumeSummary> summary = shard_.state().queries().GetVolumeSummary(volume);
  if (!summary.ok() || !summary->has_unlinked_inodes) {
    last_proposals_.erase(volume);
    co_return {};
  }
  FreeUnlinkedInodes command = expiry_monitor_.CombineReports(volume, summary->version);
  // Few held inodes are unlinked, and only those belong in the log.
  // Asking the map about each of millions would take seconds, so the unlinked ones are listed unless there are more.
  const size_t max_listed_count = std::min(command.held_inodes.size(), kMaxListedInodes);
  const auto list_unlinked = [=](ShardState& state) {
    return state.garbage().ListUnlinkedInodes(volume, max_listed_count);
  };
  ROWAN_CO_ASSIGN_OR_RETURN(const std::vector<InodeId> listed, co_await shard_.RunScan(list_unlinked));
  if (listed.size() < max_listed_count) {
    const absl::flat_hash_set<InodeId> unlinked_inodes(listed.begin(), listed.end());
    std::erase_if(command.held_inodes, [&](InodeId inode) { return !unlinked_inodes.contains(inode); });
  }
  absl::flat_hash_set<InodeId> checked_inodes;
  for (const InodeId inode : std::exchange(command.held_inodes, {})) {
    if (!checked_inodes.insert(inode).second) continue;
    const auto test_unlinked = [=](ShardState& state) {
      const Result<Answer> answer =
          state.queries().AnswerQuery({.view = {volume}, .query = GetAttributesQuery{inode}}).answer;
      // After an error the inode stays in the list, which would otherwise let it be freed.
      return !answer.ok() || std::get<Attributes>(*answer).link_count == 0;
    };
    ROWAN_CO_ASSIGN_OR_RETURN(const bool is_unlinked, co_await shard_.RunScan(test_unlinked));
    if (is_unlinked) {
      command.held_inodes.push_back(inode);
    }
    if (checked_inodes.size() % kInodesPerYield == 0) co_await runtime_.Yield();
  }
  ROWAN_CO_RETURN_IF_ERROR(shard_.CheckStorage());
  std::pair proposal{command.as_of_version, command.held_inodes};
  if (last_proposals_[volume] == proposal) co_return {};
  ROWAN_CO_RETURN_IF_ERROR(co_await shard_.Propose(std::move(command)));
  last_proposals_[volume] = std::move(proposal);
  co_return {};
}

Task<Status> GarbageCollector::DeleteDeadObjects(Duration grace_period, GarbageReport& report) {
  const auto list_dead = [](ShardState& state) { return state.garbage().ListDeadObjects(kMaxObjectsPerRound); };
  ROWAN_CO_ASSIGN_OR_RETURN(const std::vector<DeadObject> dead_objects, co_await shard_.RunScan(list_dead));
  ForgetObjects command;
  uint64_t byte_count = 0;
  const WallTime now = runtime_.GetWallTime();
  for (const DeadObject& dead : dead_objects) {
    // A death time far in the future comes from another leader's clock, and must not stop collection.
    if (std::chrono::abs(now - dead.death_time) < grace_period) break;
    command.objects.push_back(dead.object);
    byte_count += dead.size;
  }
  const size_t object_count = command.objects.size();
  if (object_count == 0) co_return {};
  ROWAN_CO_RETURN_IF_ERROR(co_await payload_.DeleteObjects(command.objects));
  last_deletion_time_ = runtime_.Now();
  ROWAN_CO_RETURN_IF_ERROR(co_await shard_.Propose(std::move(command)));
  runtime_.metrics().GetValue("shard_deleted_objects_total") += object_count;
  report.deleted_object_count += object_count;
  report.deleted_bytes += byte_count;
  report.has_more_work |= object_count == kMaxObjectsPerRound;
  co_return {};
}

}  // namespace rowan
