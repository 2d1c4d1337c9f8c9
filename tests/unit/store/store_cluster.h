// Real stores and a real PayloadClient in the simulator, around a catalog and a shard that the test controls.
#pragma once

#include <gtest/gtest.h>

#include <set>

#include "rpc/schema/catalog.h"
#include "rpc/schema/shard_admin.h"
#include "simulator/simulator.h"
#include "store/store_server.h"
#include "store_client/payload_client.h"
#include "unit/payload/test_objects.h"

namespace rowan {

// Stores have the ids 1 to `store_count_`. Every placement group starts on all but the last two, in that order.
class StoreCluster : public testing::TestWithParam<uint64_t> {
 protected:
  static constexpr uint64_t kGroupCount = 4;

  explicit StoreCluster(uint32_t data_fragment_count = 1);
  ~StoreCluster() override;

  void StartCluster();
  void StartStore(uint64_t store);
  SimulatedHost& GetStore(uint64_t store) { return simulator_.GetHost(fmt::format("store{}", store)); }
  void WipeStore(uint64_t store);
  void SetLinkToClientBlocked(uint64_t store, bool is_blocked);

  // The catalog ends a change when every member has reported it as filled.
  void ReplaceStore(uint64_t old_store, uint64_t new_store);
  bool IsChanging() const;
  NodeInfo& UpdateNode(uint64_t store);

  // Records the object in `sizes_` if the put succeeds.
  Task<Status> PutNext(size_t size);
  void PutObjects(size_t count, size_t size = 6000);
  // Replaces members under puts and random faults, and expects that every acknowledged object ends up complete.
  void RunChangesWithFaults(size_t max_object_bytes);
  void ExpectAllReadable();
  // How many of the objects in `sizes_` are in `state` on the store. Of a coded group, only a fragment with the
  // store's own index counts.
  size_t CountCopies(uint64_t store, CopyState state = CopyState::kPresent);
  uint64_t CountStoredObjects(uint64_t store) { return CallStore(store, GetStoreStatusRequest{})->object_count; }
  uint64_t GetMetric(uint64_t store, const std::string& name) {
    return GetStore(store).runtime().metrics().GetValue(name);
  }

  template <typename Request>
  Result<typename Request::Response> CallStore(uint64_t store, const Request& request) {
    return simulator_.Run(admin_client_.Call(topology_.nodes.at(NodeId(store)).address, request, 60s));
  }

  const uint64_t store_count_;
  Simulator simulator_{GetParam()};
  std::mt19937_64 random_{GetParam()};
  StoreOptions store_options_{.log = {.min_segment_bytes = 256 * kKiB, .zero_fill_bytes = 0}};
  PayloadOptions payload_options_{.cache_bytes = 0, .min_coded_object_bytes = 1};

  Topology topology_;
  std::map<NodeId, NodeReport> reports_;
  std::set<ObjectId> dead_objects_;
  bool is_volume_deleted_ = false;
  bool is_volume_purged_ = false;
  // Otherwise the shard calls every second object undecided.
  bool are_all_objects_referenced_ = false;
  bool is_shard_available_ = true;

  PayloadClient* client_ = nullptr;
  TaskGroup* client_tasks_ = nullptr;
  std::map<ObjectId, uint32_t> sizes_;
  uint64_t last_sequence_ = 0;

 private:
  Task<> PutForever(size_t max_size);
  void InjectRandomFault(uint64_t store);
  Task<> RunCatalog(Runtime& runtime);
  HeartbeatResponse HandleHeartbeat(const HeartbeatRequest& request);
  // A store, or the client if `self` is a gateway.
  Task<> RunNode(Runtime& runtime, NodeInfo self);

  RpcClient admin_client_{simulator_.runtime()};
};

}  // namespace rowan
