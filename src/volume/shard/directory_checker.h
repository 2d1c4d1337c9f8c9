// Checks a volume's directory accounts against its inodes and allowances, in bounded memory.
//
// Each account adds its totals to one balance with its own weight, and subtracts them with that of its parent. Each
// inode and allowance subtracts what it adds to its account. So the balance is 0 modulo 2^64 if every account is the
// sum of its parts, and almost certainly is not otherwise (as in map_balance.h).
#pragma once

#include "volume/map/live_volume.h"

namespace rowan::volume {

class DirectoryChecker {
 public:
  // `store` must not change. An error of a read is left in its status.
  DirectoryChecker(WriteBehindStore& store, VolumeId volume);

  // Call it for every record of the volume.
  void AddRecord(std::string_view key, std::string_view value);
  // Adds a page of the live inodes, which a clone does not all store itself. Returns false after the last.
  bool AddNextInodes();
  bool AreTotalsCorrect() const;

 private:
  void AddInode(const Inode& inode);
  // Whether `file` counts in the directory of a removed link, although a recount would find another.
  bool HasStaleParent(const Inode& file);
  void AddTotals(InodeId account, const DirectoryTotals& totals, uint64_t factor);

  WriteBehindStore& store_;
  const VolumeId volume_;
  VolumeHeader header_;
  RecordHistory history_{store_, volume_, header_.map.history};
  RecordKey cursor_{RecordKind::kInode};
  uint64_t balance_ = 0;
  uint64_t quota_count_ = 0;
  bool has_wrong_account_ = false;
};

}  // namespace rowan::volume
