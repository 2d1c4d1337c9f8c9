// Reads all stored records of one volume while they change, for a move to another shard: first a scan, then the keys
// that were updated behind it. Once updates have stopped and the backlog is empty, the pages add up to an exact copy.
//
// It also knows from where a later attempt or leader can resume (journal/move-resumption.md). At each progress record,
// which every replica applies, the target has the records before the record's cursor, except those that were updated
// since the previous progress record.
#pragma once

#include <absl/container/btree_set.h>

#include <optional>
#include <string>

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

  VolumeId volume() const { return volume_; }
  // Requires that the caches are flushed. An empty `cursor` means that the target has no records.
  void RecordProgress(LogIndex move_id, const std::string& cursor);
  bool CanResume(LogIndex move_id) const { return resume_cursor_ && move_id_ == move_id; }

  // Only the leader calls the rest. It reads from the last progress record on, or from the start if there is none.
  void BeginReading();
  void EndReading();
  // Has no effect if a read misses (WriteBehindStore::RunWithoutDisk).
  std::vector<RecordChange> ReadPage(size_t max_count);
  bool is_scanning() const { return cursor_ < prefix_.GetPrefixEnd().view(); }
  size_t GetBacklogCount() const { return unread_.earlier.size() + unread_.recent.size(); }
  // The cursor for a progress record, once the target has all pages; nullopt if more must be read before one.
  std::optional<std::string> GetProgress() const;

 private:
  // The keys that were updated before and after the last progress record.
  struct UpdatedKeys {
    absl::btree_set<std::string> earlier;
    absl::btree_set<std::string> recent;
  };

  void RecordUpdate(std::string_view key);

  WriteBehindStore& store_;
  const VolumeId volume_;
  const Key prefix_;
  LogIndex move_id_;
  std::optional<std::string> resume_cursor_;
  bool is_tracking_ = false;  // `updated_.recent` is complete.
  UpdatedKeys updated_;
  bool is_reading_ = false;
  // The target may have records beyond `cursor_`, so the scan does not make up for an update there.
  bool is_resumed_ = false;
  std::string cursor_;
  UpdatedKeys unread_;
};

}  // namespace rowan::volume
