// Checks of a shard's records, and the comparison of its replicas.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "rpc/schema/shard_admin.h"

namespace rowan {

struct MapSummary {
  uint64_t record_count = 0;
  // Equal for equal records.
  uint64_t digest = 0;
  // The totals that disagree with the records that they count. It grows with the damage.
  uint64_t defect_count = 0;
  // Only of a single volume: the first affected paths, each with what it lacks. Also has the files whose data the
  // source of a mirror had lost, which are no defects.
  std::vector<std::string> damaged_files;

  static constexpr size_t kBaseFieldCount = 4;
  // Only of a single volume. It is no defect, because the totals can be computed again from the other records.
  bool has_wrong_directory_totals = false;
};

// Starts the check `check_id` of the leader's records of `volume` unless it has begun, and waits for a bounded time.
// The response is empty until the check has ended.
struct CheckVolumeMapRequest {
  static constexpr Method kMethod{780, "CheckVolumeMap", Role::kServer};
  using Response = std::optional<MapSummary>;

  GroupId group;
  VolumeId volume;
  uint64_t check_id = 0;
  // The volume is being moved to this shard, which does not serve it yet.
  bool is_arriving = false;

  static constexpr size_t kBaseFieldCount = 4;
  // If the directory totals are wrong, the shard counts them again. Feature version 5.
  bool repairs_totals = false;
};

// To any member: the summary of all its records at the log entry of `comparison_id`, or nothing while it is being
// computed. kNotFound if the member has not applied that entry.
struct GetReplicaSummaryRequest {
  static constexpr Method kMethod{781, "GetReplicaSummary", Role::kServer};
  using Response = std::optional<MapSummary>;

  GroupId group;
  uint64_t comparison_id = 0;
};

// Makes a member replace its store with a Raft snapshot, if that store has taken part in `comparison_id`.
struct DiscardReplicaRequest {
  static constexpr Method kMethod{782, "DiscardReplica", Role::kServer};
  using Response = Empty;

  GroupId group;
  uint64_t comparison_id = 0;
};

// As `difference`, but kUnavailable from a replica that a more complete one may replace.
struct ReadComparedDifferenceRequest {
  static constexpr Method kMethod{783, "ReadComparedDifference", Role::kServer};
  using Response = DifferencePage;

  ReadDifferenceRequest difference;
};

}  // namespace rowan
