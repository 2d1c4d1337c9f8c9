// The checks of one replica's store, which run beside its log off the event loop. They end with that store.
#pragma once

#include <map>

#include "rpc/schema/map_check.h"
#include "volume/shard/shard_state.h"

namespace rowan {

class MapChecks {
 public:
  MapChecks(WriteBehindStore& store, ShardState& state) : store_(store), state_(state) {}

  // Starts to check the present records of `volume`, unless `check_id` is known. kUnavailable if too many are running.
  Status StartVolumeCheck(uint64_t check_id, VolumeId volume);
  // Starts to check all present records, and cancels the previous such check.
  void StartShardCheck(uint64_t check_id);
  // Empty while the check is running. kNotFound if it is unknown.
  Result<std::optional<MapSummary>> GetSummary(uint64_t check_id) const;
  // Of a volume's check that has ended. kNotFound if it is unknown.
  Result<std::vector<InodeId>> GetIncompleteInodes(uint64_t check_id) const;

  bool has_shard_check() const { return checks_.contains(shard_check_id_); }
  // Of the last check of all records that has ended.
  std::optional<uint64_t> defect_count() const { return defect_count_; }
  // Makes the member wait for a Raft snapshot. It deletes its store only once it has that.
  void DiscardStore();

 private:
  struct Check {
    std::optional<MapSummary> summary;
    std::vector<InodeId> incomplete_inodes;
    TaskGroup task;
  };

  void StartCheck(uint64_t check_id, VolumeId volume);

  WriteBehindStore& store_;
  ShardState& state_;
  uint64_t shard_check_id_ = 0;
  std::optional<uint64_t> defect_count_;
  std::map<uint64_t, Check> checks_;
};

}  // namespace rowan
