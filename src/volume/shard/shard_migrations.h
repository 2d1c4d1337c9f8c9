// Both ends of a volume's move from one shard to another (rpc/schema/volume_move.h).
#pragma once

#include <vector>

#include "volume/shard/shard_commands.h"

namespace rowan {

struct ExportPage {
  std::vector<RecordChange> changes;
  bool is_scanning = false;
  size_t backlog_count = 0;  // Records that have changed since they were exported.
};

namespace volume {

struct LiveShard;

class ShardMigrations {
 public:
  explicit ShardMigrations(LiveShard& shard) : shard_(shard) {}

  // Returns false once the move `move_id` has taken the volume `id` away from this shard.
  bool IsMovePending(VolumeId id, LogIndex move_id);
  // Whether the volume `id` is frozen, but its target cannot have been activated.
  bool IsPrepared(VolumeId id);

  // The source's leader copies one volume at a time, with ReadExportPage between the other two. The progress of that
  // copy is no part of the replicated state.
  void BeginExport(VolumeId id);
  ExportPage ReadExportPage();
  void EndExport();

  // These apply log entries, so only ApplyCommand may call them.
  Empty Execute(const AdvanceMigration& command);
  Result<ArrivalState> Execute(const ReceiveVolumeCommand& command);

 private:
  Status ApplyArrivingPage(const ReceiveVolumeCommand& command);

  LiveShard& shard_;
};

}  // namespace volume
}  // namespace rowan
