// Both ends of a volume's move from one shard to another (rpc/schema/volume_move.h).
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "volume/shard/shard_commands.h"

namespace rowan {

struct ExportPage {
  std::vector<RecordChange> changes;
  bool is_scanning = false;
  size_t backlog_count = 0;  // Records that have changed since they were exported.
  std::optional<std::string>
      progress;  // The cursor of a MigrationStep::kRecordProgress after this page, if one is valid.
};

namespace volume {

struct LiveShard;
class VolumeExporter;

class ShardMigrations {
 public:
  explicit ShardMigrations(LiveShard& shard) : shard_(shard) {}

  // Returns false once the move `move_id` has taken the volume `id` away from this shard.
  bool IsMovePending(VolumeId id, LogIndex move_id);
  // Whether the volume `id` is frozen, but its target cannot have been activated.
  bool IsPrepared(VolumeId id);
  // Whether BeginExport would continue from a progress record of the move `move_id`.
  bool CanResumeExport(VolumeId id, LogIndex move_id);

  // The source's leader copies one volume at a time, with ReadExportPage between the other two. The progress of that
  // copy is only in the replicas' memory.
  void BeginExport(VolumeId id);
  ExportPage ReadExportPage();
  void EndExport();

  // These apply log entries, so only ApplyCommand may call them.
  Empty Execute(const AdvanceMigration& command);
  Result<ArrivalState> Execute(const ReceiveVolumeCommand& command);

 private:
  VolumeExporter& GetExporter(VolumeId id);
  Status ApplyArrivingPage(const ReceiveVolumeCommand& command);

  LiveShard& shard_;
};

}  // namespace volume
}  // namespace rowan
