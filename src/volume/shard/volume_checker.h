// Checks the stored records of one volume against the totals that other records keep of them, for the live map and all
// snapshots in one pass and in bounded memory. A second pass finds the affected inodes, in memory that grows with
// the damage.
#pragma once

#include <map>

#include "volume/map/live_volume.h"

namespace rowan::volume {

class VolumeChecker {
 public:
  // `store` must not change. An error of a read is left in its status.
  VolumeChecker(WriteBehindStore& store, VolumeId volume);

  VolumeId volume() const { return volume_; }
  // Each pass calls it for every record of the volume, in key order.
  void AddRecord(std::string_view key, std::string_view value);
  // Ends the first pass, and returns the number of totals that are wrong.
  uint64_t CountDefects();
  // Ends the second pass, or the first if that found no defect.
  std::vector<std::string> ListDamagedFiles();
  // After the second pass: all inodes that lack a record, and the directories that name a lost inode.
  std::vector<InodeId> ListIncompleteInodes();

 private:
  struct Balance {
    bool IsZero() const { return live == 0 && snapshots == 0; }

    uint64_t live = 0;
    // Each term is multiplied by the weights of the snapshots that see its record.
    uint64_t snapshots = 0;
  };

  // False while changes are staged or partly merged.
  bool HasWholeLiveRecords() const { return !header_.backup.visible_snapshot && !header_.map.branches.merge_snapshot; }
  // `end_stamp` is Version() for a live record.
  void AddVersion(const RecordKey& key, Version end_stamp, std::string_view stamped_value);
  void AddTerm(InodeId inode, const Balance& term);
  void AddChunk(const RecordKey& key, Version end_stamp, Chunk chunk);
  // Counts the references of `previous_version_`, but not those that it shares with `next`, which may be null.
  void FinishPreviousVersion(const Chunk* next);
  void AddReference(const ObjectId& object, uint64_t byte_count);
  uint64_t SumWeightsBefore(Version snapshot) const;
  std::string FindPath(InodeId inode);

  WriteBehindStore& store_;
  const VolumeId volume_;
  const bool has_header_;
  VolumeHeader header_;
  RecordHistory history_{store_, volume_, header_.map.history};
  // For each snapshot, the sum of the weights of the earlier ones.
  std::map<Version, uint64_t> weight_sums_;

  // By the inode modulo their number. InodeId() has `inode_count_balance_`.
  std::vector<Balance> buckets_;
  Balance inode_count_balance_;
  uint64_t reference_balance_ = 0;
  uint64_t history_index_balance_ = 0;
  std::map<VolumeTable, uint64_t> record_counts_;
  std::optional<ChunkVersion> previous_version_;
  std::set<InodeId> files_with_lost_data_;
  std::map<Version, uint64_t> composite_balances_;  // What the overrides of each add to the balance of its base.

  // The state of the second pass.
  bool is_naming_files_ = false;
  std::set<size_t> damaged_buckets_;
  std::map<InodeId, Balance> inode_balances_;
  std::set<std::pair<InodeId, InodeId>> directories_by_entry_target_;  // For the targets in `damaged_buckets_`.
  std::set<InodeId> files_with_unknown_objects_;
};

}  // namespace rowan::volume
