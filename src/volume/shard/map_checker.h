// Summarizes the records of a shard or of one volume at one moment: a digest for comparisons, and the defects that a
// VolumeChecker finds. Any thread may use it, one at a time.
#pragma once

#include <memory>

#include "rpc/schema/map_check.h"
#include "volume/shard/directory_checker.h"
#include "volume/shard/volume_checker.h"

namespace rowan::volume {

class MapChecker {
 public:
  // `snapshot` is from WriteBehindStore::CreateSnapshot. With VolumeId(), it checks the whole shard.
  MapChecker(std::unique_ptr<WriteBehindStore> snapshot, VolumeId volume);

  // Does bounded work. Requires that it has not finished.
  Status CheckNextPage();
  bool is_finished() const { return is_finished_; }
  const MapSummary& summary() const { return summary_; }
  // Only of a single volume. See VolumeChecker::ListIncompleteInodes.
  std::vector<InodeId> TakeIncompleteInodes() { return std::move(incomplete_inodes_); }

 private:
  void AddRecord(std::string_view key, std::string_view value);
  void BeginVolume(VolumeId volume);
  void FinishPass();

  const std::unique_ptr<WriteBehindStore> store_;
  const VolumeId only_volume_;
  const Key prefix_;
  std::string cursor_;
  VolumeId current_volume_;
  // Null for a volume whose records are arriving or being deleted.
  std::unique_ptr<VolumeChecker> volume_checker_;
  std::unique_ptr<DirectoryChecker> directory_checker_;  // Only for a single volume.
  std::set<VolumeId> unchecked_volumes_;
  // Those that may have records without being whole.
  std::set<VolumeId> clearing_volumes_;
  bool is_naming_files_ = false;
  bool is_finished_ = false;
  MapSummary summary_;
  std::vector<InodeId> incomplete_inodes_;
};

}  // namespace rowan::volume
