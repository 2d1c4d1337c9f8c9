// Moving a volume between shards while it serves. The source's leader copies the volume's records to the target, then
// those that changed meanwhile; freezes the volume; copies the rest; and activates it on the target. At most one shard
// serves the volume at any time, and payload stays where it is. All of it is safe to retry.
#pragma once

#include "rpc/schema/shard_admin.h"

namespace rowan {

// From the catalog to the source. Starts or continues the move. Returns true once the source shard no longer owns the
// volume.
struct MoveShardVolumeRequest {
  static constexpr Method kMethod{340, "MoveShardVolume", Role::kServer};
  using Response = bool;

  GroupId group;
  VolumeId volume;
  GroupId target;
  LogIndex move_id;  // Increases from one move of a volume to the next.

  static constexpr size_t kBaseFieldCount = 4;
  // Cancels the move without the target, unless the source has committed it. Feature version 4.
  bool is_cancelling = false;
};

// One try at the copy. A later attempt supersedes every earlier one on the target.
struct MoveAttempt {
  using Format = FrozenValueFormat;
  LogIndex move_id;
  Term source_term;
  uint64_t number = 0;

  auto operator<=>(const MoveAttempt&) const = default;
};

enum class ArrivalState : uint8_t {
  kClearing,  // Records of an earlier attempt or stay remain: repeat page 0.
  kReceiving,
  kActivated,  // By this or an earlier attempt of the move.
};

// From the source to the target. Page 0 is empty and begins the attempt. kConflict if the attempt is superseded.
struct ReceiveVolumeRequest {
  static constexpr Method kMethod{341, "ReceiveVolume", Role::kServer};
  using Response = ArrivalState;

  GroupId group;
  VolumeId volume;
  MoveAttempt attempt;
  uint64_t page_number = 0;
  std::vector<RecordChange> changes;
  bool is_last = false;  // Activates the volume.

  static constexpr size_t kBaseFieldCount = 6;
  bool keeps_records = false;  // The attempt continues the copy of an earlier one of the move. Feature version 5.
};

}  // namespace rowan
