// Asks the stores which copies or fragments they have of given objects. `rowan fsck` and the shards' audits share it.
#pragma once

#include <bitset>
#include <map>
#include <string>
#include <vector>

#include "rpc/rpc_client.h"
#include "rpc/schema/shard_admin.h"
#include "rpc/schema/topology.h"
#include "runtime/synchronization.h"

namespace rowan {

// Writes, repair and collection continue during an inspection, so one that is suspect proves nothing by itself.
struct Inspection {
  ObjectUsage usage;
  uint32_t expected_count = 0;
  uint32_t required_count = 1;
  uint32_t damaged_count = 0;
  // By fragment index, or for a copied object by holder.
  std::bitset<kMaxMemberCount> intact;
  std::bitset<kMaxMemberCount> unanswered;
  std::vector<ByteRange> damaged_ranges;  // Of an object in a bucket, if the rest of it is readable.

  bool IsComplete() const { return intact.count() >= expected_count; }
  bool IsReadable() const { return intact.count() >= required_count; }
  bool MayBeReadable() const { return (intact | unanswered).count() >= required_count; }
  bool IsSuspect() const { return (intact | unanswered).count() < expected_count || !IsReadable(); }
};

class ObjectInspector {
 public:
  ObjectInspector(RpcClient& rpc_client, bool verifies_checksums, Duration silence_timeout)
      : rpc_client_(rpc_client), verifies_checksums_(verifies_checksums), silence_timeout_(silence_timeout) {}

  // Replaces the counts of each of `inspections`. It uses `topology` only until it first suspends.
  Task<> InspectObjects(const Topology& topology, std::vector<Inspection>& inspections);

  // Likewise for those of `inspections` that are in a bucket, which InspectObjects counts as readable. It is separate
  // because a bucket charges for each request. Call it afterwards.
  Task<> InspectBucketObjects(const Topology& topology, std::vector<Inspection>& inspections);

  // By store name, or for a bucket by its description. Such a store is not asked again.
  const std::map<std::string, Status>& store_failures() const { return store_failures_; }

 private:
  // One store's part of an inspection.
  struct Item {
    Inspection* inspection;
    size_t index;  // In its bit sets.
  };

  Task<> InspectStore(NodeInfo store, std::vector<Item> items);
  Task<> InspectInBucket(std::string description, std::vector<NodeInfo> stores, Inspection& inspection,
                         Semaphore& permits);

  RpcClient& rpc_client_;
  const bool verifies_checksums_;
  const Duration silence_timeout_;
  std::map<std::string, Status> store_failures_;
};

}  // namespace rowan
