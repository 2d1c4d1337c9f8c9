// What the parts of a store share.
#pragma once

#include "cluster/cluster_view.h"
#include "payload/block_checksums.h"
#include "payload/placement.h"
#include "rpc/schema/repair_read.h"
#include "runtime/synchronization.h"
#include "store/change_tracker.h"
#include "store/read_scheduler.h"
#include "store/store_options.h"

namespace rowan {

// True if a read has failed with `code` because of the stored bytes, so other blocks of the object may be intact.
inline bool IsDamage(ErrorCode code) { return code == ErrorCode::kCorrupt || code == ErrorCode::kIoError; }

// Such a store reports its disk as unwritable, and is not filled with a further group.
inline bool IsNearlyFull(uint64_t live_bytes, uint64_t capacity_bytes) {
  return live_bytes >= capacity_bytes - capacity_bytes / 20;
}

struct StoreContext : NodeContext {
  static constexpr Duration kPeerTimeout = 20s;
  static constexpr Duration kPeerSilenceTimeout = 1s;

  NodeId GetSelf() const { return cluster.self().id; }
  // Null for an unknown group. Valid until the next co_await.
  const PlacementGroup* FindGroup(PlacementGroupId id) const { return FindPlacementGroup(cluster.topology(), id); }
  // True if this store is a current or previous member.
  bool HoldsGroup(PlacementGroupId id) const {
    const PlacementGroup* group = FindGroup(id);
    return group != nullptr && ContainsStore(ListHolders(*group), GetSelf());
  }
  // True if this store is the member that keeps the stored objects with `placement`. A store that has left a coded
  // group and joined it again may still have fragments with its former index.
  bool HoldsPartition(Placement placement) const {
    const PlacementGroupId id = placement.group();
    return HoldsGroup(id) && placement.GetPartition() == GetPartition(id, *FindGroup(id), GetSelf());
  }
  bool IsLive(NodeId store) const {
    const NodeInfo* node = FindStore(cluster.topology(), store);
    return node != nullptr && node->is_live;
  }
  size_t CountDownHolders(PlacementGroupId id) const {
    const PlacementGroup* group = FindGroup(id);
    return group ? std::ranges::count_if(ListHolders(*group), [this](NodeId store) { return !IsLive(store); }) : 0;
  }

  template <typename Request>
  Task<Result<typename Request::Response>> CallPeer(NodeId peer, Request request) const {
    const NodeInfo* node = FindStore(cluster.topology(), peer);
    if (node == nullptr) co_return MakeError(ErrorCode::kUnavailable, "store {} is not in the topology", peer);
    co_return co_await rpc_client.Call(node->address, request, kPeerTimeout, kPeerSilenceTimeout);
  }

  Task<Result<Buffer>> ReadForRepair(NodeId peer, ReadBlocksRequest request) const {
    if (!cluster.topology().HasFeatureVersion(kFeatureVersion5)) return CallPeer(peer, request);
    const bool is_urgent = CountDownHolders(request.object.placement.group()) >= kParityFragmentCount;
    return CallPeer(peer, ReadForRepairRequest{request, is_urgent});
  }

  // As ObjectLog::ListObjects, without the sizes.
  Task<Result<std::vector<ObjectId>>> ListObjectIds(std::optional<ObjectId> after, size_t limit) const {
    ROWAN_CO_ASSIGN_OR_RETURN(const std::vector<StoredObject> page, co_await log.ListObjects(after, limit));
    std::vector<ObjectId> objects;
    objects.reserve(page.size());
    for (const StoredObject& stored : page) objects.push_back(stored.object);
    co_return objects;
  }

  const StoreOptions& options;
  ObjectLog& log;
  ChangeTracker& changes;
  ReadScheduler& reads;
};

}  // namespace rowan
