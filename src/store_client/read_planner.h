// Turns an extent map into permits with which a host reads the bytes from the stores (rpc/schema/direct_path.h). A plan
// has only what needs no decoding and no hedge; everything else stays with the gateway's own read path.
#pragma once

#include <map>

#include "base/lru_cache.h"
#include "rpc/schema/direct_path.h"
#include "store_client/replica_reader.h"

namespace rowan {

class ReadPlanner {
 public:
  ReadPlanner(NodeContext context, const PayloadOptions& options, StoreHealth& health, ReplicaReader& reader)
      : context_(context), options_(options), health_(health), reader_(reader) {}

  // As PayloadClient::PlanRead.
  std::optional<DirectReadPlan> PlanRead(const std::string& client_name, const ExtentMap& map, ByteRange range);

 private:
  static constexpr size_t kMaxRecentReadCount = 16 * 1024;

  struct CachedKey {
    std::optional<PermitKey> key;
    TimePoint fetch_time;
    bool is_fetching = false;
  };

  // Returns false if a part of `source` has no usable store.
  bool AddRange(ObjectRange source, uint32_t target_offset, std::map<NodeId, StoreRead>& reads);
  // Null until a key has arrived. It is fetched in the background.
  const PermitKey* FindKey(NodeId store);
  // Without it, a cold stream would pass the gateway at its first read from each store.
  void FetchAllKeys();
  Task<> FetchKey(NodeId store, Address address);

  NodeContext context_;
  const PayloadOptions& options_;
  StoreHealth& health_;
  ReplicaReader& reader_;
  std::map<NodeId, CachedKey> keys_;
  // The object and the offset with which each recent plan began.
  LruCache<std::pair<ObjectId, uint32_t>, Empty> recent_reads_{kMaxRecentReadCount};
  TimePoint next_full_fetch_time_ = TimePoint::min();
  TaskGroup fetches_;
};

}  // namespace rowan
