#include "store/garbage_sweeper.h"

#include "store/dead_objects.h"

namespace rowan {
namespace {

constexpr size_t kPageSize = 1024;
// The pause after a sweep of all objects or all volumes, as a multiple of its duration.
constexpr int kPausePerSweepDuration = 50;
// However often those sweeps are requested, they are this many times sweep_page_interval apart.
constexpr int kMinPausePerPageInterval = 10;
// A scan that asks no shard goes this many times as fast as a sweep.
constexpr int kLocalScanSpeedup = 25;

}  // namespace

GarbageSweeper::GarbageSweeper(const StoreContext& context) : context_(context) {
  tasks_.Spawn(SweepAllPeriodically());
  tasks_.Spawn(SweepChangesPeriodically());
  tasks_.Spawn(SweepPurgedVolumesPeriodically());
}

Task<Result<StoreGarbageReport>> GarbageSweeper::CollectNow() {
  const uint64_t initial_disk_bytes = context_.log.GetUsage().disk_bytes;
  const Result<uint64_t> deleted_count = co_await SweepAll(Duration::zero());
  ROWAN_CO_RETURN_IF_ERROR(co_await context_.log.Compact());
  ROWAN_CO_RETURN_IF_ERROR(deleted_count);
  const uint64_t disk_bytes = context_.log.GetUsage().disk_bytes;
  co_return StoreGarbageReport{*deleted_count, initial_disk_bytes - std::min(initial_disk_bytes, disk_bytes)};
}

Task<> GarbageSweeper::WaitForRequest(Duration interval) {
  Runtime& runtime = context_.runtime;
  co_await WaitUntil(runtime, sweep_requested_, runtime.Now() + interval / 2 + runtime.GetRandomDuration(interval / 2));
}

Duration GarbageSweeper::GetPause(TimePoint start_time) const {
  return std::min(kPausePerSweepDuration * (context_.runtime.Now() - start_time), context_.options.sweep_interval);
}

Task<Status> GarbageSweeper::ScanObjects(Duration page_interval, PageHandler handle_page) {
  Status last_error;
  for (std::optional<ObjectId> cursor;; co_await context_.runtime.Sleep(page_interval)) {
    ROWAN_CO_ASSIGN_OR_RETURN(std::vector<ObjectId> objects, co_await context_.ListObjectIds(cursor, kPageSize));
    const bool is_last_page = objects.size() < kPageSize;
    if (!is_last_page) cursor = objects.back();
    if (Status status = co_await handle_page(std::move(objects)); !status.ok()) last_error = std::move(status);
    if (is_last_page) co_return last_error;
  }
}

Task<Status> GarbageSweeper::SweepObjects(std::vector<ObjectId> objects, uint64_t& deleted_count) {
  context_.runtime.metrics().GetValue("store_sweep_checks_total") += objects.size();
  const ObjectVerdicts verdicts = co_await CheckObjects(context_.cluster, std::move(objects));
  for (const ObjectId& object : verdicts.not_proven_dead) {
    volumes_.insert(object.volume);
    if (verdicts.referenced.contains(object)) continue;
    context_.changes.MarkUnswept(GetBucket(object));
    // The shard that a volume has left calls all its objects undecided.
    context_.cluster.ForgetVolume(object.volume);
  }
  ROWAN_CO_RETURN_IF_ERROR(co_await context_.log.DeleteObjects(verdicts.dead));
  deleted_count += verdicts.dead.size();
  context_.runtime.metrics().GetValue("store_swept_objects_total") += verdicts.dead.size();
  co_return verdicts.status;
}

Task<> GarbageSweeper::SweepAllPeriodically() {
  const StoreOptions& options = context_.options;
  // Opening the index may undo deletions, and an overflow loses puts.
  const auto count_losses = [this] { return context_.log.index_open_count() + context_.changes.overflow_count(); };
  uint64_t swept_loss_count = 0;
  for (TimePoint earliest_time;;) {
    const uint64_t loss_count = count_losses();
    const bool is_required = loss_count != swept_loss_count;
    co_await WaitForRequest(is_required ? options.sweep_interval / 10 : options.sweep_interval);
    const TimePoint start_time = context_.runtime.Now();
    if (!is_required && start_time < earliest_time) continue;
    // What it cannot check becomes unswept, and a failure of the log counts as a loss.
    std::ignore = co_await SweepAll(options.sweep_page_interval);
    swept_loss_count = loss_count;
    earliest_time = start_time + kPausePerSweepDuration * (context_.runtime.Now() - start_time);
    co_await context_.runtime.Sleep(kMinPausePerPageInterval * options.sweep_page_interval);
  }
}

Task<Result<uint64_t>> GarbageSweeper::SweepAll(Duration page_interval) {
  uint64_t deleted_count = 0;
  std::set<VolumeId> seen_volumes;
  const auto sweep_page = [&](std::vector<ObjectId> objects) {
    for (const ObjectId& object : objects) {
      // The volume may have moved, or have been purged.
      if (seen_volumes.insert(object.volume).second) context_.cluster.ForgetVolume(object.volume);
    }
    return SweepObjects(std::move(objects), deleted_count);
  };
  ROWAN_CO_RETURN_IF_ERROR(co_await ScanObjects(page_interval, sweep_page));
  co_return deleted_count;
}

Task<> GarbageSweeper::SweepChangesPeriodically() {
  const StoreOptions& options = context_.options;
  for (bool has_failed = false;;) {
    co_await WaitForRequest(has_failed ? options.sweep_interval / 10 : options.sweep_interval);
    const TimePoint start_time = context_.runtime.Now();
    const Result<uint64_t> deleted_count = co_await SweepChanges();
    has_failed = !deleted_count.ok();
    // A full store requests sweeps all the time, and its objects may stay undecided.
    const bool was_useless = deleted_count.ok() && *deleted_count == 0;
    co_await context_.runtime.Sleep(options.sweep_page_interval +
                                    (was_useless ? GetPause(start_time) / 10 : Duration()));
  }
}

Task<Result<uint64_t>> GarbageSweeper::SweepChanges() {
  uint64_t deleted_count = 0;
  Status last_error;
  for (std::optional<BucketId> bucket = BucketId();;
       co_await context_.runtime.Sleep(context_.options.sweep_page_interval)) {
    std::vector<ObjectId> objects;
    while (objects.size() < kPageSize && (bucket = context_.changes.TakeUnsweptBucket(*bucket))) {
      ROWAN_CO_ASSIGN_OR_RETURN(const std::vector<ObjectId> listed, co_await context_.log.ListBucketObjects(*bucket));
      objects.insert(objects.end(), listed.begin(), listed.end());
      co_await context_.runtime.Yield();
    }
    if (Status status = co_await SweepObjects(std::move(objects), deleted_count); !status.ok()) {
      last_error = std::move(status);
    }
    if (!bucket) break;
  }
  ROWAN_CO_RETURN_IF_ERROR(last_error);
  co_return deleted_count;
}

Task<> GarbageSweeper::SweepPurgedVolumesPeriodically() {
  const StoreOptions& options = context_.options;
  while (true) {
    co_await WaitForRequest(options.sweep_interval);
    const TimePoint start_time = context_.runtime.Now();
    const std::set<VolumeId> purged_volumes = co_await FindPurgedVolumes(context_.cluster, volumes_);
    const Duration pause = GetPause(start_time);
    const auto delete_page = [&](std::vector<ObjectId> objects) {
      std::erase_if(objects, [&](const ObjectId& object) { return !purged_volumes.contains(object.volume); });
      context_.runtime.metrics().GetValue("store_swept_objects_total") += objects.size();
      return context_.log.DeleteObjects(std::move(objects));
    };
    if (!purged_volumes.empty() &&
        (co_await ScanObjects(options.sweep_page_interval / kLocalScanSpeedup, delete_page)).ok()) {
      for (const VolumeId volume : purged_volumes) volumes_.erase(volume);
    }
    co_await context_.runtime.Sleep(pause + kMinPausePerPageInterval * options.sweep_page_interval);
  }
}

}  // namespace rowan
