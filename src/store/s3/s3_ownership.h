// Keeps two copies of one cluster, such as the original and a restored backup, from changing each other's objects.
//
// Both have the same keys and the same idea of what is dead, so only the bucket can tell them apart. Its *owner marker*
// holds a random token, which the cluster commits to its catalog, writes and replaces every kOwnerTokenInterval. A
// store puts and deletes only after it has read one of its catalog's tokens there. A copy lacks all tokens since its
// backup, so it only reads. A store that has just started also waits until the marker changes, or has had time to.
#pragma once

#include <functional>

#include "cluster/cluster_view.h"
#include "store/s3/s3_bucket.h"

namespace rowan {

class S3Ownership {
 public:
  // Gives the bucket its settings from a fresh read of the catalog.
  using Refresher = std::function<Task<Status>()>;

  // `is_new_class` says that the class has been added while this store ran, so no copy of the cluster precedes it.
  S3Ownership(NodeContext context, PlacementGroupId group, S3Bucket& bucket, Refresher refresh_settings,
              bool is_new_class)
      : context_(context),
        group_(group),
        bucket_(bucket),
        refresh_settings_(std::move(refresh_settings)),
        is_settled_(is_new_class) {}

  // Reads the marker, and returns its token. kNotPermitted if that is not this cluster's, and kWouldBlock while a
  // running copy may have yet to replace it.
  Task<Result<uint64_t>> CheckMarker();
  // Call it directly before a change. It waits instead of returning kWouldBlock.
  Task<Status> ConfirmOwnership();
  // One store of the cluster calls it periodically.
  Task<Status> RotateToken();

 private:
  struct Observation {
    uint64_t token = 0;
    TimePoint time;
  };

  bool IsOwnToken(uint64_t token) const;

  NodeContext context_;
  const PlacementGroupId group_;
  S3Bucket& bucket_;
  const Refresher refresh_settings_;
  std::optional<Observation> first_observation_;
  bool is_settled_;
};

}  // namespace rowan
