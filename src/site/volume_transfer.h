// One attempt to stage one snapshot: first the map difference, then the pending objects. Each comes from the first
// planned peer that delivers, and otherwise from the shard and the stores. A cancelled or failed attempt loses only the
// work in flight.
#pragma once

#include <deque>
#include <map>

#include "site/map_store.h"
#include "site/plan_follower.h"
#include "site/rate_limiter.h"
#include "site/site_payload.h"

namespace rowan {

// What the transfers of one site share.
struct StagingContext {
  NodeContext node;
  const SiteOptions& options;
  MapStore& maps;
  SitePayload& payload;
  PlanFollower& follower;
  // Notified when a map grows or is complete, and when an object ceases to be pending.
  WaitQueue& transfer_advanced;

  RateLimiter rate_limiter{node.runtime, options.staging_bytes_per_second};
  Semaphore window{options.staging_window_bytes};
  // A volume has one partial snapshot and one set of pending objects, whichever channels contain it.
  std::map<VolumeId, Semaphore> volume_mutexes;
};

class VolumeTransfer {
 public:
  // Adds to `progress`.
  VolumeTransfer(StagingContext& context, View view, const std::vector<NodeId>& sources, StagingProgress& progress);

  // Succeeds once the map is complete and each object is durable or does not fit. The maps are not yet flushed.
  Task<Status> Run();

 private:
  // Drops peers until the first can send the map, and returns the identity of its maps; nullopt if none is left.
  Task<std::optional<CursorSource>> WaitForPeer();
  void DropPeer(const Address& peer, const Status& error);
  Task<Status> LockAndPullMap();

  Version ChooseBase();
  // From the shard if `peer` is empty.
  Task<Status> PullMap(Address peer, CursorSource source);
  Task<Result<DifferencePage>> ReadPage(const Address& peer, CursorSource source, const ReadDifferenceRequest& request);
  Status ApplyPage(const DifferencePage& page, CursorSource source);

  bool IsNeeded(const PendingObject& pending);
  Task<Status> PullObjects();
  // Deletes objects that only earlier snapshots name, until `byte_count` more bytes fit or none is left.
  Task<Status> EvictObjects(uint64_t byte_count);
  Task<> RunObjectTask(PendingObject pending, Semaphore::Permit window_permit);
  Task<Status> PullObject(PendingObject pending);
  Task<Result<Buffer>> FetchBlocks(ObjectId object, BlockSet blocks);

  StagingContext& context_;
  SnapshotReplica& replica_;
  Metrics& metrics_;
  const View view_;
  StagingProgress& progress_;
  std::deque<Address> peers_;  // Those that have not failed, best first.
  // The peers with a lower node id. Any other is a source because it had reported the release as staged; if it has lost
  // its disk since, it may be waiting for this site.
  std::set<Address> awaitable_peers_;
  Semaphore::Permit volume_lock_;
  Status object_error_;
};

}  // namespace rowan
