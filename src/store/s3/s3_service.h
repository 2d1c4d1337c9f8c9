// A store's work for the classes that are S3 buckets: the handlers of rpc/schema/s3.h and the background tasks. It
// keeps nothing on disk, so any store can do any of it, and the secrets are only in its memory.
#pragma once

#include <map>
#include <set>

#include "store/s3/s3_collector.h"
#include "store/s3/s3_read_cache.h"
#include "store/store_options.h"

namespace rowan {

class S3Service {
 public:
  // Registers the handlers. `reader` reads the sources of puts.
  S3Service(NodeContext context, const StoreOptions& options, RangeReader& reader);

  void FillReport(NodeReport& report);

 private:
  struct Class {
    Class(S3Service& service, PlacementGroupId group, S3Class settings);

    S3Bucket bucket;
    S3Ownership ownership;
    S3Collector collector;
  };

  std::unique_ptr<BucketClient> CreateClient() const;
  Task<> FollowCatalog();
  Task<Status> RefreshClasses();
  // The pointer stays valid.
  Task<Result<Class*>> FindClass(PlacementGroupId group);
  // This store's index among the live ones. The first rotates the owner tokens and sweeps, and the next few rotate
  // them if it does not. It does no harm if several have one index.
  std::optional<size_t> FindMaintainerIndex() const;
  Task<> AcquireProof(Class& storage_class);
  Task<> MaintainMarker(Class& storage_class);
  Task<> SweepPeriodically(Class& storage_class);

  Task<Result<ReadS3ObjectResponse>> HandleRead(const PeerIdentity& peer, ReadS3ObjectRequest request);
  Task<Result<PutS3ObjectResponse>> HandlePut(const PeerIdentity& peer, PutS3ObjectRequest request);
  // Returns the digest.
  Task<Result<uint64_t>> PutObject(Class& storage_class, PutS3ObjectRequest request);
  Task<Result<Empty>> HandleDelete(const PeerIdentity& peer, DeleteS3ObjectsRequest request);
  Task<Result<InspectS3ObjectResponse>> HandleInspect(const PeerIdentity& peer, InspectS3ObjectRequest request);
  Task<Result<uint64_t>> HandleProbe(const PeerIdentity& peer, ProbeS3ClassRequest request);
  Task<Result<bool>> HandleProbeAccess(const PeerIdentity& peer, ProbeS3AccessRequest request);
  Task<Result<bool>> HandleHasProof(const PeerIdentity& peer, HasOwnershipProofRequest request);
  Task<Result<S3SweepReport>> HandleSweep(const PeerIdentity& peer, SweepS3ClassRequest request);

  NodeContext context_;
  const StoreOptions& options_;
  RangeReader& reader_;
  // The S3Class::directory_id of each class whose first marker this process has written.
  std::set<uint64_t> created_directory_ids_;
  std::map<PlacementGroupId, Class> classes_;
  Semaphore refresh_mutex_{1};
  Semaphore put_buffer_space_;
  S3ReadCache cache_{context_.runtime};
  TaskGroup tasks_;
};

}  // namespace rowan
