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

Task<Status> ProbeChanges(S3Bucket& bucket) {
  ZeroReader reader;
  const ObjectId object;
  ROWAN_CO_ASSIGN_OR_RETURN(Buffer encrypted, co_await bucket.EncryptObject(object, reader, {{object, 0, 1}}));
  ROWAN_CO_RETURN_IF_ERROR(co_await bucket.PutObject(object, std::move(encrypted)));
  const Result<SegmentRun> run = co_await bucket.ReadSegments(object, 0, 1);
  ROWAN_CO_RETURN_IF_ERROR(co_await bucket.DeleteObject(object));
  co_return run.status();
}

}  // namespace

S3Service::Class::Class(S3Service& service, PlacementGroupId group, S3Class settings, bool is_new)
    : bucket(service.context_.runtime, service.CreateClient(), std::move(settings)),
      ownership(service.context_, group, bucket, std::bind_front(&S3Service::RefreshClasses, &service), is_new),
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
  initial_group_count_ = cluster.topology().placement_groups.size();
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
    const bool is_new = initial_group_count_ && group.value() > *initial_group_count_;
    const auto [entry, is_inserted] = classes_.try_emplace(group, *this, group, settings, is_new);
    entry->second.bucket.SetSettings(settings);
    if (!is_inserted) continue;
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

bool S3Service::IsMaintainer() const {
  const auto& nodes = context_.cluster.topology().nodes;
  const auto first = std::ranges::find_if(nodes, [](const auto& entry) {
    return entry.second.kind == NodeKind::kStore && entry.second.state == NodeState::kActive && entry.second.is_live;
  });
  return first != nodes.end() && first->first == context_.cluster.self().id;
}

Task<> S3Service::MaintainMarker(Class& storage_class) {
  Runtime& runtime = context_.runtime;
  S3Bucket& bucket = storage_class.bucket;
  // Starts the wait of a store that has just started.
  if (!bucket.settings().is_removed) std::ignore = co_await storage_class.ownership.CheckMarker();
  for (TimePoint rotation_time = runtime.Now(); !bucket.settings().is_removed;
       co_await runtime.Sleep(kMarkerPollInterval)) {
    if (IsMaintainer() && runtime.Now() >= rotation_time) {
      const TimePoint start_time = runtime.Now();
      const Status status = co_await storage_class.ownership.RotateToken();
      if (status.ok()) rotation_time = start_time + kOwnerTokenInterval - kMarkerPollInterval / 2;
    } else if (bucket.health().NeedsPolling()) {
      std::ignore = co_await storage_class.ownership.CheckMarker();
    }
  }
}

Task<> S3Service::SweepPeriodically(Class& storage_class) {
  Runtime& runtime = context_.runtime;
  for (Duration pause = options_.sweep_interval; !storage_class.bucket.settings().is_removed;) {
    co_await runtime.Sleep(std::exchange(pause, options_.sweep_interval));
    if (!IsMaintainer() || storage_class.bucket.settings().is_removed) continue;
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
  ROWAN_CO_RETURN_IF_ERROR(DescribeFailure(bucket, co_await storage_class.ownership.ConfirmOwnership()));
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
  if (request.is_new) ROWAN_CO_RETURN_IF_ERROR(co_await ProbeChanges(bucket));
  if (request.is_new || request.takes_ownership) {
    ROWAN_CO_RETURN_IF_ERROR(co_await bucket.WriteOwnerToken(bucket.settings().owner_tokens.back()));
  }
  ROWAN_CO_ASSIGN_OR_RETURN(const uint64_t token, co_await bucket.ReadOwnerToken());
  if (token == 0) co_return MakeError(ErrorCode::kNotFound, "the class's owner marker is not there");
  co_return token;
}

Task<Result<S3SweepReport>> S3Service::HandleSweep(const PeerIdentity& /*peer*/, SweepS3ClassRequest request) {
  ROWAN_CO_ASSIGN_OR_RETURN(Class* const storage_class, co_await FindClass(request.placement_group));
  const Result<S3SweepReport> report = co_await storage_class->collector.Sweep();
  co_return report.ok() ? report : DescribeFailure(storage_class->bucket, report.status());
}

}  // namespace rowan
