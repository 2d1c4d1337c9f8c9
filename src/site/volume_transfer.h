// One attempt to stage one snapshot: first the map difference, then the pending objects. Each comes from the first
// planned peer that delivers, and otherwise from the shard and the stores. A cancelled or failed attempt loses only the
// work in flight.
//
// All sites fetch objects in one order, so that each can follow its source. Only if the payload may not fit, or may not
// arrive within SiteOptions::staging_timeout, does a site first fetch the objects that its own hosts will read.
#pragma once

#include <deque>
#include <functional>
#include <map>

#include "site/difference_relay.h"
#include "site/map_store.h"
#include "site/plan_follower.h"
#include "site/rate_limiter.h"
#include "site/read_advisor.h"
#include "site/site_payload.h"

namespace rowan {

// What the transfers of one site share.
struct StagingContext {
  NodeContext node;
  const SiteOptions& options;
  MapStore& maps;
  SitePayload& payload;
  PlanFollower& follower;
  const ReadAdvisor& advisor;
  // Notified when a map grows or is complete, and when an object ceases to be pending.
  WaitQueue& transfer_advanced;

  RateLimiter rate_limiter{node.runtime, options.staging_bytes_per_second};
  Semaphore window{options.staging_window_bytes};
  // A volume has one partial snapshot and one set of pending objects, whichever channels contain it.
  std::map<VolumeId, Semaphore> volume_mutexes;
  DifferenceRelay relay{node};
};

class VolumeTransfer {
 public:
  // Adds to `progress`. Once `should_defer_payload` returns true, the remaining objects stay pending.
  VolumeTransfer(StagingContext& context, View view, const std::vector<NodeId>& sources, StagingProgress& progress,
                 std::function<bool()> should_defer_payload);

  // Succeeds once the map is complete and each object is durable, does not fit or is in the volume's backlog. It does
  // not wait for an earlier backlog. The maps are not yet flushed.
  Task<Status> Run();
  // Copies the pending objects of all snapshots of the volume. `progress.total_bytes` must include them.
  Task<Status> CopyBacklog();

 private:
  // Drops peers until the first can send the map, and returns the identity of its maps; nullopt if none is left.
  // The identity is empty if that peer relays the pages of the shard.
  Task<std::optional<CursorSource>> WaitForPeer();
  void DropPeer(const Address& peer, const Status& error);
  Task<Status> LockAndPullMap();

  Version ChooseBase();
  // If `source` is a shard, its pages come through `peer`, unless that is empty.
  Task<Status> PullMap(Address peer, CursorSource source);
  Task<Result<DifferencePage>> ReadPage(const Address& peer, CursorSource source, const ReadDifferenceRequest& request);
  Status ApplyPage(const DifferencePage& page, CursorSource source);

  bool IsNeeded(const PendingObject& pending);
  // The page of this transfer's pending objects that follows `previous_page`, or the first if that is empty.
  std::vector<PendingObject> ListNextObjects(const std::vector<PendingObject>& previous_page);
  Task<Status> PullNewObjects();
  Task<Result<std::set<ChunkId>>> ListHotChunks();
  // Fetches the objects that `hot_chunks` name, or all if it is null.
  Task<Status> PullObjects(const std::set<ChunkId>* hot_chunks);
  // Deletes objects that only earlier snapshots name, until `payload_bytes` more fit or none is left.
  Task<Status> EvictObjects(uint64_t payload_bytes);
  Task<> RunObjectTask(PendingObject pending, Semaphore::Permit window_permit);
  Task<Status> PullObject(PendingObject pending);
  Task<Result<Buffer>> FetchBlocks(ObjectId object, BlockSet blocks);

  StagingContext& context_;
  SnapshotReplica& replica_;
  Metrics& metrics_;
  const View view_;
  StagingProgress& progress_;
  const std::function<bool()> should_defer_payload_;
  // Set if the volume has a backlog: the objects that this attempt's map has added.
  std::optional<std::set<ObjectId>> added_objects_;
  // Set once a difference has not fitted its base, which may be the damaged one.
  bool needs_whole_map_ = false;
  // False for objects that are fetched out of order, which a peer may reach much later.
  bool waits_for_peers_ = true;
  std::deque<Address> peers_;  // Those that have not failed, best first.
  // The peers with a lower node id. Any other is a source because it had reported the release as staged; if it has lost
  // its disk since, it may be waiting for this site.
  std::set<Address> awaitable_peers_;
  Semaphore::Permit volume_lock_;
  Status object_error_;
};

}  // namespace rowan
