// Puts objects on the stores and reads them back, through a cache that never needs invalidation (I1).
#pragma once

#include <memory>
#include <vector>

#include "cluster/cluster_view.h"
#include "payload/placement.h"
#include "payload/range_reader.h"
#include "rpc/schema/direct_path.h"
#include "rpc/schema/store.h"
#include "rpc/schema/store_fills.h"

namespace rowan {

class SharedBlockCache;

struct PayloadOptions {
  size_t cache_bytes = 256 * kMiB;
  // Whether a short read waits for a fetch of the same blocks, which may be that of another loop with a long queue.
  bool joins_short_fetches = true;
  // Of a whole put or read, and of the silence of one store during it.
  Duration timeout = 1800ms;
  static constexpr Duration kSilenceTimeout = 1s;
  // Puts prefer other groups once a store has sent nothing for this long, not even a reply to a ping.
  static constexpr Duration kPutSuspicionDelay = 200ms;
  // A read also asks the next store when the last one has sent nothing at all for the first delay, or has not answered
  // within the second. A budget keeps such reads to a few percent, unless the store stays silent for the second.
  Duration min_hedge_delay = 30ms;
  Duration max_hedge_delay = 150ms;
  // Per store: the bytes in flight of puts that have succeeded without it, above which it gets only what a put needs.
  size_t max_backlog_bytes = 64 * kMiB;
  // Either moves puts on to another placement group.
  uint64_t group_rotation_bytes = 2 * kMiB;
  Duration group_rotation_interval = 250ms;
  // Larger objects are bound by bandwidth, not by messages, so they spread over all stores.
  static constexpr size_t kMaxHomeObjectBytes = 128 * kKiB;
  // Smaller objects are copied, because their cost is in messages and flushes (journal/erasure-coding.md). Above
  // kMaxObjectBytes, every object is copied first and recoded later. That saves a gateway the coding and half of its
  // messages, but writes three times the bytes in all, so it suits only stores with few I/O operations per second.
  size_t min_coded_object_bytes = 128 * kKiB;
};

// When an object that is large enough is coded.
enum class Coding : uint8_t {
  kNever,
  kWithQuorum,        // If a write quorum of some coded group is available.
  kWithAllFragments,  // If all members of some coded group are.
  kRequired,          // As that, but whatever its size, and with an error instead of copies.
};

class PayloadClient : public RangeReader {
 public:
  // Without `cache`, it has one of its own of `options.cache_bytes`.
  PayloadClient(NodeContext context, PayloadOptions options, std::shared_ptr<SharedBlockCache> cache = nullptr);
  ~PayloadClient() override;

  // A group whose stores are responsive and have space: a coded one if `coding` and the size allow it, and otherwise
  // one with copies, where a gateway's small object goes to a home store (home_store.h). Errors: kUnavailable,
  // kNoSpace.
  Result<PlacementChoice> ChoosePlacement(size_t object_bytes, Coding coding, const std::string& storage_class = {});
  // False if a put with `needs_all_fragments` into the group is expected to fail.
  bool AreAllMembersReady(PlacementGroupId group);
  // Whether enough of the stores of `group` seem ready for a put to succeed.
  bool HasWriteQuorum(PlacementGroupId group);
  // Makes ChoosePlacement prefer groups without the stores that are unwritable.
  void RecordStoreFills(std::span<const StoreFill> fills);
  // Succeeds once a write quorum has made the object durable (I2); the last member continues in the background. After a
  // failure (within 2 s) the id is never used again. Errors: kUnavailable, kNoSpace.
  Task<Status> PutObject(ObjectId object, BufferList data, PutOptions options = {});
  // A coded group with all its stores available, for a host's uploads. In a large cluster it prefers `connected_group`.
  Result<PlacementGroupId> ChooseUploadGroup(PlacementGroupId connected_group);
  // As PutObject, for the whole coded object `range` whose fragments the client `uploader` sends to the stores.
  Task<Status> PutUploadedObject(ObjectRange range, std::string uploader);
  // Permits with which `client_name` reads `range` of a file from the stores. `map` covers the range. Nothing if
  // ReadRange should get the bytes, because they are read often or one of their stores is not usable.
  std::optional<DirectReadPlan> PlanRead(const std::string& client_name, const ExtentMap& map, ByteRange range);
  // Sends `request` to a member of its target's group.
  Task<Status> RewriteOnStore(RewriteRangesRequest request);
  // Succeeds if every member of its group has an intact part of `object`, and a read from them returns `data`.
  Task<Status> VerifyObject(ObjectId object, BufferList data);
  std::vector<StoreSpace> ListMemberSpace(PlacementGroupId id);
  // Copies an object that has been put into the cache.
  void CacheObject(const ObjectId& object, const BufferList& data);
  // Verifies checksums, hedges, and reports bad copies for repair (I9). It follows the forward of a recoded object.
  // kNotFound if the object is gone, and kUnavailable within 2 s if no good copy can be reached.
  Task<Result<BufferList>> ReadRange(ObjectRange range) override;
  // For objects that are proven dead (I13). It waits for all reachable stores, and returns kUnavailable unless at
  // least one holder of each object has deleted it. Repair passes the deletion on to the other holders. A failure
  // outside the default class is no error, so that it keeps no space there: the sweeps of that class find the object.
  Task<Status> DeleteObjects(std::vector<ObjectId> objects);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace rowan
