#include "store/s3/s3_service.h"

#include <algorithm>

#include "base/log.h"
#include "payload/storage_classes.h"
#include "s3/object_format.h"
#include "s3/s3_client.h"
#include "store/dead_objects.h"
#include "store_client/range_rewrite.h"

namespace rowan {
namespace {

constexpr Duration kCatalogTimeout = 1s;
constexpr Duration kRefreshRetryDelay = 1s;
constexpr Duration kMarkerPollInterval = 2s;
// Bounds the cost of the listings. A bucket with 2 PB is swept every two days.
constexpr Duration kSweepPausePerObject = 5ms;
constexpr size_t kMaxConcurrentPutCount = 4;
constexpr size_t kMaxMaintainerCount = 3;
// A store without the proof of ownership asks this many random stores each time.
constexpr size_t kPolledStoreCount = 8;
constexpr Duration kMinProofPollInterval = 100ms;
constexpr Duration kMissingProofNoticeDelay = 10s;

// Callers would take kNoSpace for full stores, and most other codes for a final answer about the file.
Status DescribeFailure(const S3Bucket& bucket, const Status& error) {
  if (error.ok()) return {};
  return MakeError(ErrorCode::kUnavailable, "the bucket of class {}: {}", bucket.settings().name, error);
}

// For the probe's object, which no volume has.
class ZeroReader final : public RangeReader {
 public:
  Task<Result<BufferList>> ReadRange(ObjectRange range) override {
    co_return BufferList(Buffer::AllocateZeroed(range.length));
  }
};

// Returns whether `reading_bucket` has the bytes that were put through `bucket`. Their nonce is random.
Task<Result<bool>> ProbeChanges(S3Bucket& bucket, S3Bucket& reading_bucket) {
  ZeroReader reader;
  const ObjectId object;
  ROWAN_CO_ASSIGN_OR_RETURN(const Buffer encrypted, co_await bucket.EncryptObject(object, reader, {{object, 0, 1}}));
  ROWAN_CO_RETURN_IF_ERROR(co_await bucket.PutObject(object, encrypted));
  const Result<SegmentRun> run = co_await reading_bucket.ReadSegments(object, 0, 1);
  ROWAN_CO_RETURN_IF_ERROR(co_await bucket.DeleteObject(object));
  if (run.code() == ErrorCode::kNotFound && &reading_bucket != &bucket) co_return false;
  ROWAN_CO_RETURN_IF_ERROR(run);
  co_return run->digest == ComputeTagDigest(encrypted.view());
}

}  // namespace

S3Service::Class::Class(S3Service& service, PlacementGroupId group, S3Class settings)
    : bucket(service.context_.runtime, service.CreateClient(), std::move(settings)),
      ownership(service.context_, group, bucket, std::bind_front(&S3Service::RefreshClasses, &service)),
      collector(service.context_, group, bucket, ownership) {}

S3Service::S3Service(NodeContext context, const StoreOptions& options, RangeReader& reader)
    : context_(context),
      options_(options),
      reader_(reader),
      put_buffer_space_(kMaxConcurrentPutCount * kMaxBucketObjectBytes) {
  RpcServer& server = context_.rpc_server;
  server.Register(this, &S3Service::HandleRead);
  server.Register(this, &S3Service::HandlePut);
  server.Register(this, &S3Service::HandleDelete);
  server.Register(this, &S3Service::HandleInspect);
  server.Register(this, &S3Service::HandleProbe);
  server.Register(this, &S3Service::HandleProbeAccess);
  server.Register(this, &S3Service::HandleHasProof);
  server.Register(this, &S3Service::HandleSweep);
  tasks_.Spawn(FollowCatalog());
}

std::unique_ptr<BucketClient> S3Service::CreateClient() const {
  return options_.create_bucket_client ? options_.create_bucket_client(context_.runtime)
                                       : CreateS3Client(context_.runtime);
}

void S3Service::FillReport(NodeReport& report) {
  for (auto& [group, storage_class] : classes_) {
    const S3Class& settings = storage_class.bucket.settings();
    if (!settings.is_removed) storage_class.bucket.health().AddProblems(settings.name, report);
  }
}

// Every change of a class other than that of its owner token also gives the topology a new version.
Task<> S3Service::FollowCatalog() {
  ClusterView& cluster = context_.cluster;
  while (!cluster.is_topology_confirmed()) co_await cluster.topology_changed().Wait();
  for (LogIndex refreshed_version;;) {
    while (cluster.topology().version == refreshed_version) co_await cluster.topology_changed().Wait();
    const LogIndex version = cluster.topology().version;
    const bool has_buckets = std::ranges::any_of(cluster.topology().placement_groups, &PlacementGroup::is_bucket);
    if (!has_buckets || (co_await RefreshClasses()).ok()) {
      refreshed_version = version;
    } else {
      co_await context_.runtime.Sleep(kRefreshRetryDelay);
    }
  }
}

Task<Status> S3Service::RefreshClasses() {
  // An older answer must not replace a newer one.
  const Semaphore::Permit lock = co_await refresh_mutex_.Acquire();
  ROWAN_CO_ASSIGN_OR_RETURN(
      S3Classes classes,
      co_await context_.cluster.GetGroupClient(kCatalogGroup).Call(GetS3ClassesRequest(), kCatalogTimeout));
  for (const auto& [group, settings] : classes) {
    const auto [entry, is_inserted] = classes_.try_emplace(group, *this, group, settings);
    entry->second.bucket.SetSettings(settings);
    if (!is_inserted) continue;
    if (created_directory_ids_.erase(settings.directory_id) > 0) entry->second.ownership.RecordProof();
    tasks_.Spawn(AcquireProof(entry->second));
    tasks_.Spawn(MaintainMarker(entry->second));
    tasks_.Spawn(SweepPeriodically(entry->second));
  }
  co_return Status();
}

Task<Result<S3Service::Class*>> S3Service::FindClass(PlacementGroupId group) {
  Status status;
  if (!classes_.contains(group)) status = co_await RunWithTimeout(context_.runtime, kCatalogTimeout, RefreshClasses());
  if (const auto found = classes_.find(group); found != classes_.end()) co_return &found->second;
  co_return MakeError(ErrorCode::kUnavailable, "{} lacks the bucket of placement group {}: {}",
                      context_.cluster.self().name, group, status.ok() ? "the catalog has none" : status.ToString());
}

std::optional<size_t> S3Service::FindMaintainerIndex() const {
  size_t index = 0;
  for (const auto& [id, node] : context_.cluster.topology().nodes) {
    if (node.kind != NodeKind::kStore || node.state != NodeState::kActive || !node.is_live) continue;
    if (id == context_.cluster.self().id) return index;
    if (++index == kMaxMaintainerCount) break;
  }
  return std::nullopt;
}

Task<> S3Service::AcquireProof(Class& storage_class) {
  Runtime& runtime = context_.runtime;
  const TimePoint notice_time = runtime.Now() + kMissingProofNoticeDelay;
  S3Ownership& ownership = storage_class.ownership;
  for (Backoff backoff(runtime, kMinProofPollInterval, kMarkerPollInterval);
       !ownership.has_proof() && !storage_class.bucket.settings().is_removed; co_await backoff.Wait()) {
    storage_class.bucket.health().RecordMissingProof(runtime.Now() >= notice_time);
    co_await ownership.FetchProof(kPolledStoreCount);
  }
}

Task<> S3Service::MaintainMarker(Class& storage_class) {
  Runtime& runtime = context_.runtime;
  S3Bucket& bucket = storage_class.bucket;
  S3Ownership& ownership = storage_class.ownership;
  // Starts the delay of the first put.
  if (!bucket.settings().is_removed) std::ignore = co_await ownership.CheckMarker();
  uint64_t previous_token = 0;
  for (TimePoint check_time = runtime.Now(); !bucket.settings().is_removed;
       co_await runtime.Sleep(kMarkerPollInterval)) {
    const TimePoint start_time = runtime.Now();
    const std::optional<size_t> index = FindMaintainerIndex();
    const bool is_due = index && start_time >= check_time;
    if (!is_due && !bucket.health().NeedsPolling()) continue;
    const Result<uint64_t> token = co_await ownership.CheckMarker();
    if (!is_due || !token.ok()) continue;
    const bool is_unchanged = std::exchange(previous_token, *token) == *token;
    if (ownership.has_proof() && (index == 0 || is_unchanged) && !(co_await ownership.RotateToken(*token)).ok()) {
      continue;
    }
    check_time = start_time + kOwnerTokenInterval + (index == 0 ? -kMarkerPollInterval / 2 : kMarkerPollInterval);
  }
}

Task<> S3Service::SweepPeriodically(Class& storage_class) {
  Runtime& runtime = context_.runtime;
  for (Duration pause = options_.sweep_interval; !storage_class.bucket.settings().is_removed;) {
    co_await runtime.Sleep(std::exchange(pause, options_.sweep_interval));
    if (FindMaintainerIndex() != 0 || storage_class.bucket.settings().is_removed) continue;
    const Result<S3SweepReport> report = co_await storage_class.collector.Sweep();
    if (report.ok()) {
      pause = std::max(pause, kSweepPausePerObject * static_cast<int64_t>(report->remaining_object_count));
    } else {
      LogInfo("cannot sweep {}", DescribeFailure(storage_class.bucket, report.status()));
    }
  }
}

Task<Result<ReadS3ObjectResponse>> S3Service::HandleRead(const PeerIdentity& /*peer*/, ReadS3ObjectRequest request) {
  const ObjectRange range = request.range;
  if (range.length > kMaxObjectBytes || uint64_t{range.offset} + range.length > kMaxBucketObjectBytes) {
    co_return MakeError(ErrorCode::kInvalidArgument, "cannot read {} bytes at offset {} of an object in a bucket",
                        range.length, range.offset);
  }
  const Result<Class*> storage_class = co_await FindClass(range.object.placement.group());
  if (!storage_class.ok()) co_return ReadS3ObjectResponse{storage_class.status()};
  S3Bucket& bucket = (*storage_class)->bucket;
  const Result<Buffer> data = co_await cache_.ReadRange(bucket, request);
  if (data.ok()) co_return ReadS3ObjectResponse{{}, *data};
  // The reader's forward may be outdated, so only the shard can say that the object should exist.
  if (data.code() == ErrorCode::kNotFound &&
      !(co_await CheckObjects(context_.cluster, {range.object})).referenced.empty()) {
    bucket.health().RecordLoss(MakeError(ErrorCode::kNotFound, "{}", FormatS3Key(bucket.settings(), range.object)));
  }
  Status error = DescribeFailure(bucket, data.status());
  if (IsObjectDamage(data.code()) || data.code() == ErrorCode::kWouldBlock) error.code = data.code();
  co_return ReadS3ObjectResponse{std::move(error)};
}

Task<Result<PutS3ObjectResponse>> S3Service::HandlePut(const PeerIdentity& /*peer*/, PutS3ObjectRequest request) {
  const size_t size = SumLengths(request.sources);
  if (size == 0 || size > kMaxBucketObjectBytes) {
    co_return MakeError(ErrorCode::kInvalidArgument, "an object in a bucket has 1 to {} bytes, not {}",
                        kMaxBucketObjectBytes, size);
  }
  const Result<Class*> storage_class = co_await FindClass(request.target.placement.group());
  if (!storage_class.ok()) co_return PutS3ObjectResponse{storage_class.status()};
  const Semaphore::Permit space = co_await put_buffer_space_.Acquire(size);
  const Result<uint64_t> digest = co_await PutObject(**storage_class, std::move(request));
  co_return PutS3ObjectResponse{digest.status(), digest.ok() ? *digest : 0};
}

Task<Result<uint64_t>> S3Service::PutObject(Class& storage_class, PutS3ObjectRequest request) {
  S3Bucket& bucket = storage_class.bucket;
  ROWAN_CO_RETURN_IF_ERROR(DescribeFailure(bucket, co_await storage_class.ownership.CheckMayPut()));
  ROWAN_CO_ASSIGN_OR_RETURN(Buffer encrypted,
                            co_await bucket.EncryptObject(request.target, reader_, std::move(request.sources)));
  ROWAN_CO_RETURN_IF_ERROR(DescribeFailure(bucket, co_await bucket.PutObject(request.target, encrypted)));
  co_return ComputeTagDigest(encrypted.view());
}

Task<Result<Empty>> S3Service::HandleDelete(const PeerIdentity& /*peer*/, DeleteS3ObjectsRequest request) {
  for (const ObjectId& object : request.objects) {
    const auto found = classes_.find(object.placement.group());
    if (found != classes_.end()) found->second.collector.QueueDeletion(object);
  }
  co_return Empty();
}

Task<Result<InspectS3ObjectResponse>> S3Service::HandleInspect(const PeerIdentity& /*peer*/,
                                                               InspectS3ObjectRequest request) {
  const Result<Class*> storage_class = co_await FindClass(request.object.placement.group());
  if (!storage_class.ok()) co_return InspectS3ObjectResponse{storage_class.status()};
  S3Bucket& bucket = (*storage_class)->bucket;
  InspectS3ObjectResponse response = co_await bucket.InspectObject(request.object, request.verifies_content);
  response.status = DescribeFailure(bucket, response.status);
  co_return response;
}

Task<Result<uint64_t>> S3Service::HandleProbe(const PeerIdentity& /*peer*/, ProbeS3ClassRequest request) {
  if (request.storage_class.owner_tokens.empty()) {
    co_return MakeError(ErrorCode::kInvalidArgument, "owner_tokens is empty");
  }
  S3Bucket bucket(context_.runtime, CreateClient(), std::move(request.storage_class));
  ROWAN_CO_RETURN_IF_ERROR(co_await bucket.ListObjects({}));
  const uint64_t directory_id = bucket.settings().directory_id;
  if (request.is_new) {
    ROWAN_CO_RETURN_IF_ERROR(co_await ProbeChanges(bucket, bucket));
    ROWAN_CO_RETURN_IF_ERROR(co_await bucket.WriteOwnerToken(bucket.settings().owner_tokens.back()));
    created_directory_ids_.insert(directory_id);
  } else if (request.takes_ownership) {
    ROWAN_CO_RETURN_IF_ERROR(co_await RefreshClasses());
    const auto found = std::ranges::find(classes_, directory_id,
                                         [](const auto& entry) { return entry.second.bucket.settings().directory_id; });
    if (found == classes_.end()) {
      co_return MakeError(ErrorCode::kNotFound, "the catalog has no class {:?}", bucket.settings().name);
    }
    ROWAN_CO_RETURN_IF_ERROR(co_await found->second.ownership.TakeOver(bucket));
  }
  ROWAN_CO_ASSIGN_OR_RETURN(const uint64_t token, co_await bucket.ReadOwnerToken());
  if (token == 0) co_return MakeError(ErrorCode::kNotFound, "the class's owner marker is not there");
  co_return token;
}

Task<Result<bool>> S3Service::HandleProbeAccess(const PeerIdentity& /*peer*/, ProbeS3AccessRequest request) {
  ROWAN_CO_ASSIGN_OR_RETURN(Class* const storage_class, co_await FindClass(request.placement_group));
  S3Bucket present(context_.runtime, CreateClient(), storage_class->bucket.settings());
  S3Class settings = present.settings();
  settings.access = std::move(request.access);
  S3Bucket changed(context_.runtime, CreateClient(), std::move(settings));
  for (const ObjectId& object : request.required_objects) {
    const InspectS3ObjectResponse response = co_await changed.InspectObject(object, /*verifies_content=*/false);
    ROWAN_CO_RETURN_IF_ERROR(response.status);
    if (response.copy.state == CopyState::kMissing) {
      co_return MakeError(ErrorCode::kConflict, "it lacks the object {}", FormatS3Key(changed.settings(), object));
    }
  }
  ROWAN_CO_ASSIGN_OR_RETURN(const bool is_found,
                            co_await ProbeChanges(changed, request.compares_buckets ? present : changed));
  co_return request.compares_buckets&& is_found;
}

Task<Result<bool>> S3Service::HandleHasProof(const PeerIdentity& /*peer*/, HasOwnershipProofRequest request) {
  ROWAN_CO_ASSIGN_OR_RETURN(Class* const storage_class, co_await FindClass(request.placement_group));
  co_return storage_class->ownership.has_proof();
}

Task<Result<S3SweepReport>> S3Service::HandleSweep(const PeerIdentity& /*peer*/, SweepS3ClassRequest request) {
  ROWAN_CO_ASSIGN_OR_RETURN(Class* const storage_class, co_await FindClass(request.placement_group));
  const Result<S3SweepReport> report = co_await storage_class->collector.Sweep();
  co_return report.ok() ? report : DescribeFailure(storage_class->bucket, report.status());
}

}  // namespace rowan
