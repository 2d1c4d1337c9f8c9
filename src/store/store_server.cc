#include "store/store_server.h"

#include <absl/cleanup/cleanup.h>
#include <absl/container/flat_hash_map.h>

#include "cluster/worker_group.h"
#include "payload/erasure_code.h"
#include "rpc/schema/maintenance.h"
#include "runtime/space_reserve.h"
#include "store/bucket_comparison.h"
#include "store/garbage_sweeper.h"
#include "store/host_service.h"
#include "store/partition_dropper.h"
#include "store/replicator.h"
#include "store/s3/s3_service.h"
#include "store/scrubber.h"
#include "store_client/range_rewrite.h"

namespace rowan {
namespace {

constexpr char kLogDirectory[] = "objects";
// Opening the index writes a few small files, and a store must serve reads even if another program has filled its disk.
constexpr uint64_t kReserveBytes = 512 * kKiB;
// How long a put waits for this store to learn its epoch.
constexpr Duration kTopologyTimeout = 1s;

Status CheckListSize(const std::vector<ObjectId>& objects) {
  if (objects.size() <= kMaxStoreListSize) return {};
  return MakeError(ErrorCode::kTooLarge, "the request names {} objects; the limit is {}", objects.size(),
                   kMaxStoreListSize);
}

// The request handlers, and the background work on an open log.
class StoreService {
 public:
  explicit StoreService(StoreContext context) : context_(context) {}

  Task<Status> Start() {
    ROWAN_CO_RETURN_IF_ERROR(co_await replicator_.Start());
    tasks_.Spawn(ScrubPeriodically(context_, repairer_));
    RegisterHandlers(&StoreService::PutObject, &StoreService::ReadBlocks, &StoreService::DeleteObjects,
                     &StoreService::InspectObjects, &StoreService::GetReplicaStates, &StoreService::ListBuckets,
                     &StoreService::ListBucketObjects, &StoreService::PullObjects, &StoreService::CollectGarbage,
                     &StoreService::GetStoreStatus, &StoreService::HandleRewrite,
                     &StoreService::HandleListRecentBuckets, &StoreService::ReadForRepair,
                     &StoreService::CountIncompleteGroups);
    context_.cluster.SetReportFiller([this](NodeReport& report) { FillReport(report); });
    co_return Status();
  }

  ~StoreService() { context_.cluster.SetReportFiller({}); }

 private:
  template <typename... Handlers>
  void RegisterHandlers(Handlers... handlers) {
    (context_.rpc_server.Register(this, handlers), ...);
  }

  void FillReport(NodeReport& report) {
    const ObjectLogUsage usage = context_.log.GetUsage();
    report.capacity_bytes = usage.capacity_bytes;
    report.used_bytes = usage.live_bytes;
    context_.runtime.metrics().GetValue("store_used_bytes") = usage.live_bytes;
    report.nominal_capacity_bytes = usage.nominal_capacity_bytes;
    const Status status = context_.log.status();
    const bool is_full = IsNearlyFull(usage.live_bytes, usage.capacity_bytes);
    report.is_disk_unwritable = is_full || !status.ok();
    if (!status.ok()) report.problems.push_back(status.ToString());
    if (is_full) report.problems.push_back("the store is more than 95% full; delete data or add a store");
    if (context_.log.IsCompactionBehind()) {
      report.problems.push_back("delays writes because compaction cannot keep up; delete data or add a store");
    }
    if (const size_t count = repairer_.CountIrreparableObjects(); count > 0) {
      report.AddProblem(
          Severity::kDataAtRisk,
          fmt::format("{} objects have no intact copy; run `rowan fsck` to list the affected files", count));
    }
    if (const size_t count = repairer_.GetCorruptObjectCount(); count > 0) {
      report.problems.push_back(
          fmt::format("{} objects are corrupt and wait for an intact copy; check the disk", count));
    }
    replicator_.FillReport(report);
    s3_.FillReport(report);
  }

  // The seal: the topology only advances, and a restarted store confirms it with the catalog, where each epoch is
  // durable. Returns kWouldBlock if this store's topology may be behind the request's.
  Status CheckEpoch(const PutObjectRequest& request) const {
    const PlacementGroupId id = request.object.placement.group();
    const PlacementGroup* group = context_.FindGroup(id);
    if (group != nullptr && group->epoch > request.epoch) {
      return MakeError(ErrorCode::kStaleEpoch, "placement group {} has epoch {}, not {}", id, group->epoch,
                       request.epoch);
    }
    if (group == nullptr || group->epoch < request.epoch || !context_.cluster.is_topology_confirmed()) {
      return MakeError(ErrorCode::kWouldBlock);
    }
    if (group->is_closed) return MakeError(ErrorCode::kReadOnly, "placement group {} is closed", id);
    if (ContainsStore(group->stores, context_.GetSelf()) && context_.HoldsPartition(request.object.placement)) {
      return {};
    }
    return MakeError(ErrorCode::kInvalidArgument, "object {} does not belong on {}", request.object,
                     context_.cluster.self().name);
  }

  // False for a parity fragment or a standby copy, which is read only if another store fails.
  bool IsReadFirst(const ObjectId& object) const {
    const PlacementGroup& group = *context_.FindGroup(object.placement.group());
    const size_t index = GetMemberIndex(group, context_.GetSelf());
    return group.is_coded() ? index < group.data_fragment_count : index == GetPreferredStoreIndex(object, kCopyCount);
  }

  Task<Result<PutObjectResponse>> PutObject(const PeerIdentity&, PutObjectRequest request) {
    std::optional<uint64_t> fragment_digest;
    if (!request.uploader.empty()) {
      ROWAN_CO_ASSIGN_OR_RETURN(request.blocks, co_await hosts_.ClaimUpload(request.uploader, request.object));
      fragment_digest = ComputeFragmentDigest(request.object, request.blocks.view());
    }
    Status epoch_status = CheckEpoch(request);
    for (const TimePoint start_time = context_.runtime.Now(); epoch_status.code == ErrorCode::kWouldBlock;) {
      context_.cluster.RequestHeartbeat();
      if (!co_await WaitUntil(context_.runtime, context_.cluster.topology_changed(), start_time + kTopologyTimeout)) {
        co_return MakeError(ErrorCode::kUnavailable, "{} cannot confirm epoch {} of placement group {}",
                            context_.cluster.self().name, request.epoch, request.object.placement.group());
      }
      epoch_status = CheckEpoch(request);
    }
    ROWAN_CO_RETURN_IF_ERROR(epoch_status);
    PutKind kind = IsReadFirst(request.object) ? PutKind::kNew : PutKind::kStandby;
    if (request.uses_reserve) kind = PutKind::kRelocation;
    if (request.leaves_headroom) kind = PutKind::kConversion;
    pending_puts_.emplace(request.object, request.blocks);
    const absl::Cleanup erase_pending_put = [&] { pending_puts_.erase(request.object); };
    const Status status = co_await context_.log.PutBlocks(request.object, std::move(request.blocks), kind);
    if (status.code == ErrorCode::kNoSpace) {
      sweeper_.RequestSweep();
    }
    ROWAN_CO_RETURN_IF_ERROR(status);
    // The epoch may have been sealed, and this store's objects listed, during the write.
    ROWAN_CO_RETURN_IF_ERROR(CheckEpoch(request));
    ++put_count_;
    const ObjectLogUsage usage = context_.log.GetUsage();
    const double fill = static_cast<double>(usage.live_bytes) / static_cast<double>(usage.capacity_bytes + 1);
    co_return PutObjectResponse{static_cast<uint32_t>(std::min(fill, 2.0) * 1e6), fragment_digest};
  }

  // The other members often complete a put's quorum first, and a hot block is read right after its commit. The reader
  // verifies the checksums. Empty if no put in progress has the blocks.
  Buffer FindPendingBlocks(const ReadBlocksRequest& request) const {
    const auto found = pending_puts_.find(request.object);
    const size_t offset = request.first_block * kEncodedBlockBytes;
    if (found == pending_puts_.end() || offset >= found->second.size()) return {};
    const Buffer& blocks = found->second;
    return blocks.Slice(offset, std::min(blocks.size() - offset, request.block_count * kEncodedBlockBytes));
  }

  Task<Result<Buffer>> ReadBlocks(const PeerIdentity&, ReadBlocksRequest request) {
    return ReadAtPriority(request, std::nullopt);
  }

  Task<Result<Buffer>> ReadForRepair(const PeerIdentity&, ReadForRepairRequest request) {
    return ReadAtPriority(request.read, request.is_urgent ? BackgroundPriority::kUrgent : BackgroundPriority::kRepair);
  }

  // Without `priority`, it is a host's read.
  Task<Result<Buffer>> ReadAtPriority(ReadBlocksRequest request, std::optional<BackgroundPriority> priority) {
    ++read_count_;
    if (auto recent = context_.log.FindRecentBlocks(request.object, request.first_block, request.block_count)) {
      co_return *std::move(recent);
    }
    if (Buffer pending = FindPendingBlocks(request); !pending.empty()) co_return pending;
    Task<Result<Buffer>> read = repairer_.ReadBlocks(request.object, request.first_block, request.block_count);
    Task<Result<Buffer>> scheduled_read = priority ? context_.reads.RunBackgroundRead(*priority, std::move(read))
                                                   : context_.reads.RunHostRead(std::move(read));
    Result<Buffer> blocks = co_await scheduled_read;
    if (blocks.code() == ErrorCode::kNotFound) {
      const PlacementGroup* group = context_.FindGroup(request.object.placement.group());
      if (group != nullptr && group->epoch > request.epoch) co_return MakeError(ErrorCode::kStaleEpoch);
    }
    co_return blocks;
  }

  Task<Result<Empty>> DeleteObjects(const PeerIdentity&, DeleteObjectsRequest request) {
    ROWAN_CO_RETURN_IF_ERROR(CheckListSize(request.objects));
    ROWAN_CO_RETURN_IF_ERROR(co_await context_.log.DeleteObjects(std::move(request.objects)));
    co_return Empty();
  }

  Task<Result<std::vector<CopyInfo>>> InspectObjects(const PeerIdentity&, InspectObjectsRequest request) {
    // An empty request is the probe of a client that suspects this store, and that should keep avoiding it.
    if (request.objects.empty() && context_.log.HasDiskStalledRecently()) {
      co_return MakeError(ErrorCode::kUnavailable, "the disk of {} is stalled", context_.cluster.self().name);
    }
    ROWAN_CO_RETURN_IF_ERROR(CheckListSize(request.objects));
    ROWAN_CO_ASSIGN_OR_RETURN(const std::vector<uint32_t> sizes, co_await context_.log.GetObjectSizes(request.objects));
    std::vector<CopyInfo> copies(sizes.size());
    for (size_t index = 0; index < sizes.size(); ++index) {
      if (sizes[index] == 0) continue;
      Status status;
      if (request.verifies_checksums) {
        // An administrator waits for the answer.
        status = (co_await context_.reads.RunBackgroundRead(
                      BackgroundPriority::kUrgent, repairer_.ReadBlocks(request.objects[index], 0, kMaxObjectBlocks)))
                     .status();
      }
      if (status.code == ErrorCode::kUnavailable || status.code == ErrorCode::kOverloaded) co_return status;
      if (status.code == ErrorCode::kNotFound) continue;
      copies[index] = {status.ok() ? CopyState::kPresent : CopyState::kCorrupt, sizes[index]};
    }
    co_return copies;
  }

  Task<Result<ReplicaStates>> GetReplicaStates(const PeerIdentity&, GetReplicaStatesRequest request) {
    co_return replicator_.GetReplicaStates(request);
  }

  Task<Result<uint64_t>> CountIncompleteGroups(const PeerIdentity&, CountIncompleteGroupsRequest) {
    co_return replicator_.CountIncompleteGroups();
  }

  Task<Result<std::vector<BucketDigest>>> ListBuckets(const PeerIdentity&, ListBucketsRequest request) {
    ROWAN_CO_RETURN_IF_ERROR(replicator_.CheckIncarnation(request.incarnation));
    co_return co_await context_.log.ListBuckets(request.first, kMaxStoreListSize);
  }

  Task<Result<std::vector<ObjectId>>> ListBucketObjects(const PeerIdentity&, ListBucketObjectsRequest request) {
    ROWAN_CO_RETURN_IF_ERROR(replicator_.CheckIncarnation(request.incarnation));
    co_return co_await context_.log.ListBucketObjects(request.bucket);
  }

  Task<Result<RecentBuckets>> HandleListRecentBuckets(const PeerIdentity&, ListRecentBucketsRequest request) {
    ROWAN_CO_RETURN_IF_ERROR(replicator_.CheckIncarnation(request.incarnation));
    co_return co_await ListRecentBuckets(context_, std::move(request));
  }

  Task<Result<Empty>> PullObjects(const PeerIdentity&, PullObjectsRequest request) {
    ROWAN_CO_RETURN_IF_ERROR(CheckListSize(request.objects));
    ROWAN_CO_RETURN_IF_ERROR(co_await repairer_.PullObjects(request.source, std::move(request.objects)));
    co_return Empty();
  }

  Task<Result<RewriteRangesResponse>> HandleRewrite(const PeerIdentity&, RewriteRangesRequest request) {
    const Semaphore::Permit space = co_await rewrite_buffer_space_.Acquire(SumLengths(request.sources));
    const PlacementGroupId group = request.target.placement.group();
    Status status = co_await RewriteRanges(payload_, std::move(request));
    co_return RewriteRangesResponse{std::move(status), payload_.ListMemberSpace(group)};
  }

  Task<Result<StoreGarbageReport>> CollectGarbage(const PeerIdentity&, CollectStoreGarbageRequest) {
    return sweeper_.CollectNow();
  }

  Task<Result<StoreStatus>> GetStoreStatus(const PeerIdentity&, GetStoreStatusRequest) {
    const ObjectLogUsage usage = context_.log.GetUsage();
    StoreStatus status{.object_count = usage.object_count,
                       .live_bytes = usage.live_bytes,
                       .disk_bytes = usage.disk_bytes,
                       .capacity_bytes = usage.capacity_bytes,
                       .corrupt_object_count = repairer_.GetCorruptObjectCount()};
    ROWAN_CO_RETURN_IF_ERROR(co_await replicator_.MeasureReplication(status));
    co_return status;
  }

  const StoreContext context_;
  uint64_t& put_count_ = context_.runtime.metrics().GetValue("store_puts_total");
  uint64_t& read_count_ = context_.runtime.metrics().GetValue("store_reads_total");
  absl::flat_hash_map<ObjectId, Buffer> pending_puts_;
  ObjectRepairer repairer_{context_};
  GroupReplicator replicator_{context_, repairer_};
  GarbageSweeper sweeper_{context_};
  PartitionDropper dropper_{context_};
  HostService hosts_{context_};
  PayloadClient payload_{context_, kRewritePayloadOptions};
  Semaphore rewrite_buffer_space_{4 * kMaxObjectBytes};
  S3Service s3_{context_, context_.options, payload_};
  TaskGroup tasks_;
};

}  // namespace

struct StoreServer::State {
  NodeContext context;
  StoreOptions options;
  ChangeTracker changes;
  std::unique_ptr<ObjectLog> log;
  ReadScheduler reads{context.runtime};
  std::optional<StoreService> service;
  SpaceReserve reserve{context.runtime, kLogDirectory, kReserveBytes};
  std::optional<WorkerGroup> workers;
  TaskGroup tasks;
};

StoreServer::StoreServer(NodeContext context, StoreOptions options) : state_(new State{context, options}) {
  state_->options.log.capacity_bytes = options.capacity_bytes;
  state_->options.log.retains_recent_puts = true;
}

StoreServer::~StoreServer() = default;

Task<Status> StoreServer::Start() {
  State& state = *state_;
  const auto open_log = [&state] {
    return ObjectLog::Open(state.context.runtime, kLogDirectory, state.options.log,
                           std::bind_front(&ChangeTracker::RecordChange, &state.changes));
  };
  Result<std::unique_ptr<ObjectLog>> log = co_await open_log();
  if (log.code() == ErrorCode::kNoSpace) {
    co_await state.reserve.ReleaseForStartup();
    log = co_await open_log();
    // The program that has filled the disk would take this space, which the next start needs too.
    std::ignore = co_await state.reserve.RestoreStartupReserve();
  }
  ROWAN_CO_ASSIGN_OR_RETURN(state.log, std::move(log));
  state.tasks.Spawn(state.reserve.Maintain());
  ROWAN_CO_RETURN_IF_ERROR(
      co_await state.service.emplace(StoreContext{state.context, state.options, *state.log, state.changes, state.reads})
          .Start());
  // The log belongs to the main loop.
  state.workers.emplace(state.context, state.options.workers,
                        [](NodeContext, size_t) { return std::make_unique<ForwardingWorker>(); });
  co_return Status();
}

}  // namespace rowan
