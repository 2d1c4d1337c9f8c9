// Reads all stored records of one volume while they change, for a move to another shard: first a scan, then the keys
// that were updated behind it. Once updates have stopped and the backlog is empty, the pages add up to an exact copy.
#pragma once

#include <absl/container/btree_set.h>

#include "rpc/schema/shard_admin.h"
#include "volume/map/stored_value.h"

namespace rowan::volume {

class VolumeExporter {
 public:
  // A store has one exporter at a time.
  VolumeExporter(WriteBehindStore& store, VolumeId volume);
  VolumeExporter(const VolumeExporter&) = delete;
  VolumeExporter& operator=(const VolumeExporter&) = delete;
  ~VolumeExporter();

  // Has no effect if a read misses (WriteBehindStore::RunWithoutDisk).
  std::vector<RecordChange> ReadPage(size_t max_count);
  bool is_scanning() const { return is_scanning_; }
  size_t GetBacklogCount() const { return updated_keys_.size(); }

 private:
  WriteBehindStore& store_;
  const Key prefix_;
  std::string cursor_;
  bool is_scanning_ = true;
  absl::btree_set<std::string> updated_keys_;
};

}  // namespace rowan::volume
