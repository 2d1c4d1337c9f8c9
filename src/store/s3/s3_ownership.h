// Keeps two copies of one cluster, such as the original and a restored backup, from changing each other's objects.
//
// Both have the same disks, so nothing on a disk and no silence tells them apart. A store therefore deletes only with a
// *proof of ownership*, which exists only in memory: `storage-class add` and `set --take-over` give it to one store,
// and the others get it from a running store. No backup contains it, and it is lost when all stores stop.
//
// Stores with the proof replace the random token in the bucket's *owner marker* every kOwnerTokenInterval, after they
// have committed it to their catalog. No store changes the bucket while the marker has a token that its catalog lacks.
// A store without the proof may put, because no other copy uses its keys (I1), but never writes the marker.
#pragma once

#include <functional>

#include "cluster/cluster_view.h"
#include "store/s3/s3_bucket.h"

namespace rowan {

class S3Ownership {
 public:
  // Gives the bucket its settings from a fresh read of the catalog.
  using Refresher = std::function<Task<Status>()>;

  S3Ownership(NodeContext context, PlacementGroupId group, S3Bucket& bucket, Refresher refresh_settings)
      : context_(context), group_(group), bucket_(bucket), refresh_settings_(std::move(refresh_settings)) {}

  bool has_proof() const { return has_proof_; }
  void RecordProof();
  // Asks up to `max_store_count` other stores for the proof, unless this one has it.
  Task<> FetchProof(size_t max_store_count);

  // Reads the marker, and returns its token. kNotPermitted if that is not this cluster's.
  Task<Result<uint64_t>> CheckMarker();
  // Call these directly before the change. They fail with kNotPermitted if it is not allowed.
  Task<Status> CheckMayPut();
  Task<Status> CheckMayDelete();
  // Requires the proof. `token` is the marker's, from CheckMarker.
  Task<Status> RotateToken(uint64_t token);
  // Writes a token that no other copy of the cluster has, whatever the marker was, and records the proof. `bucket` may
  // have other credentials than the class's.
  Task<Status> TakeOver(S3Bucket& bucket);

 private:
  bool IsOwnToken(uint64_t token) const;
  Task<Result<uint64_t>> CommitNextToken(uint64_t token);

  NodeContext context_;
  const PlacementGroupId group_;
  S3Bucket& bucket_;
  const Refresher refresh_settings_;
  std::optional<TimePoint> first_check_time_;
  bool has_proof_ = false;
};

}  // namespace rowan
