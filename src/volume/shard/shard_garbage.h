// Finds what a shard can reclaim or compact. It changes no replicated state: the leader proposes commands for that.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "rpc/schema/recoding.h"
#include "rpc/schema/shard_admin.h"
#include "rpc/schema/topology.h"
#include "volume/backup/lost_ranges.h"

namespace rowan {

struct DeadObject {
  using Format = StoredRecordFormat;
  ObjectId object;
  uint32_t size = 0;
  WallTime death_time{};
};

enum class CompactionMode : uint8_t {
  // For `rowan gc`. A pass empties every sparse object that no snapshot holds.
  kBackground,
  // For full stores. A pass empties a small share of the objects, those with more garbage than the volume's mean, so
  // that its copies fit into the stores' reserve.
  kUrgent,
};

// Periodic compaction is lazy up to the first fill of the stores, and runs at its full speed from the second.
inline constexpr double kLazyStoreFill = 0.6;
inline constexpr double kEagerStoreFill = 0.85;

struct CompactionPolicy {
  double store_fill = 0;
  // False for the additional passes above kLazyStoreFill, which examine only what has changed since the last pass.
  bool is_regular_pass = true;
  // Whether extents that frozen snapshots hold may be relocated. Requires feature version 3.
  bool may_duplicate = false;
  Generation own_generation;  // Of the objects that relocations write.
};

// Extents of one inode that are worth rewriting together: at most kMaxObjectBytes.
struct CompactionCandidate {
  InodeId inode;
  std::vector<Extent> extents;
  bool is_history = false;  // Only snapshots have the extents, which may then overlap.
};

// The objects that no later commit could name at one time.
struct SealPoint {
  // The objects of `generation` with a lower sequence were sealed.
  uint64_t GetWatermark(Generation generation) const;
  bool IsSealed(const ObjectId& object) const { return object.sequence < GetWatermark(object.generation); }

  // The generations that the shard had yet to issue.
  Generation first_future_generation;
  Generation end_generation;
  std::map<Generation, uint64_t> watermarks;  // Of the attachments.
};

// The bytes on the stores for each byte of an object. A copied object has a `data_fragment_count` of 1.
inline double GetStorageOverhead(uint32_t data_fragment_count) {
  return static_cast<double>(data_fragment_count + kParityFragmentCount) / data_fragment_count;
}

struct ForwardTotals {
  uint64_t target_bytes = 0;
  uint64_t garbage_bytes = 0;  // The part of the targets that no forward names.
};

namespace volume {

struct LiveShard;

class ShardGarbage {
 public:
  explicit ShardGarbage(LiveShard& shard) : shard_(shard) {}

  // Returns up to `max_count` inodes of the volume `id` that have no link and have not been freed, oldest first.
  std::vector<InodeId> ListUnlinkedInodes(VolumeId id, size_t max_count);
  // Returns true while a ReclaimRecords command would have work.
  bool HasReclaimableRecords();
  // Reads the records that the next ReclaimRecords command will probably need, and returns their number.
  size_t TouchReclaimableRecords(uint32_t command_budget = 0);
  // The volumes for which a CountDirectoriesCommand would have work.
  std::vector<VolumeId> ListUncountedVolumes();
  // Reads the records that it will need for the next `inode_count` inodes of the volume `id`.
  void TouchUncountedInodes(VolumeId id, uint32_t inode_count);
  // Returns true while an unreferenced object waits for its gateway's watermark (I13).
  bool HasObjectsAboveWatermark();
  ObjectState GetObjectState(const ObjectId& object);
  std::vector<ObjectState> GetObjectStates(const std::vector<ObjectId>& objects);
  // As in lost_ranges.h.
  PlaceholderPage ListReplacedPlaceholders(VolumeId id, size_t first_range_index);
  Result<std::vector<ObjectUsage>> ListObjects(const ListVolumeObjectsRequest& request, size_t max_count = 4096);
  // Nothing unless `object` is referenced.
  std::optional<ObjectUsage> FindObject(const ObjectId& object);
  Result<std::vector<ObjectForward>> FindForwards(const FindForwardsRequest& request);
  ForwardTotals GetForwardTotals(VolumeId id);
  SealPoint GetSealPoint() const;
  // Returns up to `max_count` objects that were referenced and are now dead, oldest first. ForgetObjects removes them.
  std::vector<DeadObject> ListDeadObjects(size_t max_count);
  // Returns live extents of mostly dead objects, and badly fragmented ranges. Successive calls continue through the
  // shard, each with bounded work. The call that ends a pass returns nullopt. One in which a read misses
  // (WriteBehindStore::RunWithoutDisk) does not advance.
  std::optional<std::vector<CompactionCandidate>> FindCompactionCandidates(CompactionMode mode);
  // The same, with work in proportion to the changes, and with limits on garbage that follow `policy`.
  std::optional<std::vector<CompactionCandidate>> FindPeriodicCandidates(CompactionPolicy policy);

 private:
  LiveShard& shard_;
};

}  // namespace volume
}  // namespace rowan
