#include "meta/reclamation/class_mover.h"

#include "meta/reclamation/object_lookup.h"
#include "payload/storage_classes.h"

namespace rowan {
namespace {

// Bounds the time for which one entry occupies the shard's loop.
constexpr size_t kMaxObjectsPerEntry = 1024;
constexpr size_t kMaxStoreBatchObjects = 2048;
constexpr size_t kMaxBucketBatchObjects = 64 * 1024;

// The most batches in flight. A store rewrites this many at once: while it writes one, it reads or verifies the others.
constexpr size_t kMaxBatchesPerStore = 4;
constexpr size_t kMaxBatchCount = 128;
// Half of these are uploaded while the others are read back (store_client/s3_proxy.cc).
constexpr size_t kBucketBatchCount = 8;

// In reads and writes per second. Below this, such as under a health check, moves run at full speed.
constexpr uint64_t kMinBusyRequestRate = 20;
constexpr Duration kLoadRefreshInterval = 250ms;
constexpr Duration kCatalogTimeout = 1s;
// A recall counts as ended after this long without a move.
constexpr Duration kMaxRecallPause = 5s;

}  // namespace

bool ClassMover::AddToBatch(const ObjectUsage& object, MoveBatch& batch) const {
  if (batch.objects.empty()) batch.is_for_bucket = IsBucketClass(context_.cluster.topology(), batch.storage_class);
  const size_t byte_count = batch.byte_count + object.size;
  if (byte_count > (batch.is_for_bucket ? kMaxBucketObjectBytes : kMaxObjectBytes) ||
      batch.objects.size() == (batch.is_for_bucket ? kMaxBucketBatchObjects : kMaxStoreBatchObjects)) {
    return false;
  }
  batch.objects.emplace_back(object.object, 0, object.size);
  batch.byte_count = byte_count;
  return true;
}

Task<> ClassMover::RefreshLoad() {
  if (context_.runtime.Now() < load_.expiry_time) co_return;
  const Result<StoreFills> fills =
      co_await context_.cluster.GetGroupClient(kCatalogGroup).Call(GetStoreFillsRequest{}, kCatalogTimeout);
  load_.expiry_time = context_.runtime.Now() + kLoadRefreshInterval;
  load_.are_hosts_busy = !fills.ok() || fills->host_request_rate >= kMinBusyRequestRate;
  if (!fills.ok()) co_return;
  load_.shard_count = std::max<size_t>(fills->archiving_shard_count, 1);
  load_.store_count = std::max<size_t>(fills->stores.size(), 1);
}

size_t ClassMover::GetMaxBatchCount(const std::string& storage_class) const {
  const size_t store_count = std::ranges::count_if(context_.cluster.topology().nodes, [&](const auto& entry) {
    return IsStoreOfClass(entry.second, storage_class) && entry.second.is_live;
  });
  return std::clamp(store_count * kMaxBatchesPerStore, kMaxBatchesPerStore, kMaxBatchCount);
}

Task<Semaphore::Permit> ClassMover::WaitForTurn(const MoveBatch& batch) {
  MoveWindow& window = windows_[batch.storage_class];
  Semaphore::Permit permit = co_await (batch.is_for_bucket ? window.AcquireShare(kBucketBatchCount)
                                                           : window.Acquire(GetMaxBatchCount(batch.storage_class)));
  Runtime& runtime = context_.runtime;
  const Semaphore::Permit lock = co_await start_mutex_.Acquire();
  for (co_await RefreshLoad(); load_.are_hosts_busy && runtime.Now() < next_start_time_; co_await RefreshLoad()) {
    co_await runtime.Sleep(std::min(next_start_time_ - runtime.Now(), kLoadRefreshInterval));
  }
  const double seconds = static_cast<double>(batch.byte_count * load_.shard_count) /
                         static_cast<double>(busy_bytes_per_second_ * load_.store_count);
  next_start_time_ = runtime.Now() + std::chrono::duration_cast<Duration>(std::chrono::duration<double>(seconds));
  co_return permit;
}

void ClassMover::RecordRecall(const MoveBatch& batch) {
  if (!batch.storage_class.empty() || batch.objects.empty()) return;
  const TimePoint now = context_.runtime.Now();
  std::erase_if(recall_end_times_, [&](const auto& entry) { return entry.second <= now; });
  recall_end_times_[batch.objects.front().object.volume] = now + kMaxRecallPause;
}

bool ClassMover::IsRecalling(VolumeId volume) const {
  const auto found = recall_end_times_.find(volume);
  return found != recall_end_times_.end() && context_.runtime.Now() < found->second;
}

Task<Status> ClassMover::Move(MoveBatch batch) {
  // While the class cannot take the batch, its sources are neither read nor inspected.
  ROWAN_CO_RETURN_IF_ERROR(ChoosePlacement(batch));
  const TimePoint start_time = context_.runtime.Now();
  RecordRecall(batch);
  const Status status = co_await ForwardToNewObject(batch);
  RecordRecall(batch);
  windows_[batch.storage_class].RecordBatch(context_.runtime.Now() - start_time, status.ok());
  if (status.ok() || status.code == ErrorCode::kNoSpace || batch.objects.size() == 1) co_return status;
  std::vector<ObjectRange> readable_objects = co_await ListReadableObjects(context_, shard_, batch.objects);
  if (readable_objects.empty() || readable_objects.size() == batch.objects.size()) co_return status;
  batch.byte_count = SumLengths(readable_objects);
  batch.objects = std::move(readable_objects);
  ROWAN_CO_RETURN_IF_ERROR(co_await ForwardToNewObject(batch));
  co_return status;
}

Result<PlacementChoice> ClassMover::ChoosePlacement(const MoveBatch& batch) {
  const Topology& topology = context_.cluster.topology();
  const std::optional<StorageClassId> id = FindStorageClassId(topology, batch.storage_class);
  if (!id) return MakeError(ErrorCode::kUnavailable, "the class has no placement groups yet");
  if (IsBucketGroup(topology, *id)) return PlacementChoice{*id};
  const bool is_coded =
      batch.redundancy == Redundancy::kAuto && GetCurrentDataFragmentCount(topology, batch.storage_class) > 1;
  PayloadClient& payload = rewriter_.payload();
  const Result<PlacementChoice> choice =
      payload.ChoosePlacement(batch.byte_count, is_coded ? Coding::kRequired : Coding::kNever, batch.storage_class);
  if (choice.ok() && payload.AreAllMembersReady(choice->placement.group())) return choice;
  if (choice.ok() ? std::ranges::any_of(payload.ListMemberSpace(choice->placement.group()), &StoreSpace::is_full)
                  : choice.code() == ErrorCode::kNoSpace) {
    return MakeError(ErrorCode::kNoSpace, "its stores are full");
  }
  return MakeError(ErrorCode::kUnavailable, "each of its placement groups has a store that is down or unresponsive");
}

Task<Status> ClassMover::ForwardToNewObject(const MoveBatch& batch) {
  // Forwards take space on the shard.
  if (shard_.group().IsSpaceLow()) {
    co_return MakeError(ErrorCode::kNoSpace, "the disk of the leader of shard {} is nearly full", shard_.group().id());
  }
  ROWAN_CO_ASSIGN_OR_RETURN(const std::vector<ObjectUsage> usages, co_await FindObjects(shard_, batch.objects));
  // Objects may have died since they were listed, and then their bytes may be gone.
  MoveBatch live_batch{batch.storage_class, batch.redundancy};
  std::vector<ObjectRange> sources;
  for (const ObjectUsage& usage : usages) {
    live_batch.objects.emplace_back(usage.object, 0, usage.size);
    sources.push_back(usage.forward.value_or(live_batch.objects.back()));
    live_batch.byte_count += usage.size;
  }
  if (sources.empty()) co_return {};
  ROWAN_CO_ASSIGN_OR_RETURN(const PlacementChoice choice, ChoosePlacement(live_batch));
  const StorageClassId id = *FindStorageClassId(context_.cluster.topology(), batch.storage_class);
  // A rewrite that frees space in its class must also work in a full one.
  const bool may_grow = std::ranges::any_of(sources, [&](const ObjectRange& source) {
    return GetStorageClass(context_.cluster.topology(), source.object.placement.group()) != batch.storage_class ||
           source.object.placement.data_fragment_count() > choice.placement.data_fragment_count();
  });
  const PutOptions options{.needs_all_fragments = true, .uses_reserve = !may_grow, .leaves_headroom = may_grow};
  ROWAN_CO_ASSIGN_OR_RETURN(const Attachment::ObjectReservation target,
                            co_await rewriter_.Rewrite(std::move(sources), choice, options,
                                                       /*verifies_target=*/true));
  ForwardObjects command{.node = context_.cluster.self().id,
                         .target = *target,
                         .storage_class = id,
                         .policy_revision = batch.policy_revision,
                         .is_recall = batch.storage_class.empty(),
                         .target_size = static_cast<uint32_t>(live_batch.byte_count)};
  for (std::span<const ObjectRange> objects = live_batch.objects; !objects.empty();) {
    const std::span<const ObjectRange> part = objects.first(std::min(objects.size(), kMaxObjectsPerEntry));
    objects = objects.subspan(part.size());
    command.objects.assign(part.begin(), part.end());
    ROWAN_CO_ASSIGN_OR_RETURN(const uint64_t byte_count, co_await shard_.Propose(command));
    context_.runtime.metrics().GetValue(command.is_recall ? "shard_recalled_bytes_total"
                                                          : "shard_archived_bytes_total") += byte_count;
    command.target_offset += SumLengths(part);
  }
  co_return {};
}

}  // namespace rowan
