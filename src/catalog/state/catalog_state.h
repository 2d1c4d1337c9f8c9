// Everything that the catalog replicates. These structs are a disk format: append only.
#pragma once

#include <algorithm>
#include <map>
#include <ranges>
#include <set>
#include <string>
#include <vector>

#include "rpc/schema/catalog_admin.h"
#include "rpc/schema/release_admin.h"
#include "rpc/schema/s3.h"

namespace rowan {

enum class VolumePhase : uint8_t {
  kCreating,  // It has its name, but may not exist on its shard yet.
  kActive,
  kDeleted,  // It can be restored.
  kPurging,
};

// The parameters of a CreateVolumeCommand.
struct VolumeCreation {
  using Format = StoredRecordFormat;
  RequestId request_id;
  std::string name;
  uint64_t block_size_bytes = 0;
  uint64_t quota_bytes = 0;
  uint32_t root_user_id = 0;
  uint32_t root_group_id = 0;

  static constexpr size_t kBaseFieldCount = 6;
  std::optional<Redundancy> redundancy;
  VolumeId mirror_source;
};

// What a clone began as. The fields other than `source` are those of CreateShardCloneRequest.
struct CloneOrigin {
  using Format = StoredRecordFormat;
  VolumeId source;  // Its record stays, on the same shard, for as long as that of the clone.
  std::string snapshot_name;
  Version snapshot;
};

struct VolumeRecord {
  using Format = StoredRecordFormat;
  VolumeInfo info;
  VolumePhase phase = VolumePhase::kCreating;
  VolumeCreation creation;
  WallTime creation_time{};
  WallTime deletion_time{};
  LogIndex deletion_index;
  // Set while the volume moves from `info.group`.
  GroupId move_target;
  LogIndex move_id;

  static constexpr size_t kBaseFieldCount = 8;
  // The move is to be cancelled, unless its source has committed it. Feature version 4.
  bool is_cancelling_move = false;
  std::optional<CloneOrigin> origin;  // Feature version 5.
};

// The partial copy of a cancelled move, which is to be deleted.
struct MoveCleanup {
  using Format = StoredRecordFormat;
  VolumeId volume;
  GroupId target;
};

// One try at the snapshots of a publish, named by the log entry that began it. Each has its own snapshot name, so that
// a delayed message of one attempt cannot affect the snapshots of another.
using AttemptId = LogIndex;

struct ReleaseRecord {
  using Format = StoredRecordFormat;
  Release release;
  AttemptId attempt;
  ReleaseState state = ReleaseState::kStaging;
  // In kRetiring: the channel version from which hosts are told so.
  LogIndex retiring_version;
  std::string publisher;
  ReleaseNumber rollback_source;
  std::set<std::string> holds;

  static constexpr size_t kBaseFieldCount = 7;
  // The release that was activated last before this one. Set from feature version 4 on.
  ReleaseNumber previous_number;
  std::map<std::string, std::string> hold_owners;  // Of the `holds` that a client has added. Feature version 5.
  bool is_candidate = false;                       // Until an ActivateCandidateCommand. Feature version 5.
  ReleaseNumber base_number;                       // Of a partial release. Feature version 5.
};

// Never erased, so that release numbers never repeat (I10).
struct ChannelRecord {
  using Format = StoredRecordFormat;
  LogIndex version;
  ReleaseNumber last_number;
  ReleaseNumber last_activated_number;
  ReleaseNumber last_deleted_number;  // `last_number` when the channel was last deleted.
  uint32_t retention_count = 5;
  std::map<ReleaseNumber, ReleaseRecord> releases;

  static constexpr size_t kBaseFieldCount = 6;
  // Feature version 4.
  std::map<ReleaseNumber, WallTime> history;  // As in ChannelState.
  Term history_term;                          // Of the leader that has added the last entry.
  ReleaseNumber last_withdrawn_number;        // `last_number` when candidates were last cancelled. Feature version 5.

  // Whether a candidate with `number` can no longer be activated.
  bool IsObsolete(ReleaseNumber number) const {
    return number <= std::max({last_activated_number, last_deleted_number, last_withdrawn_number});
  }
  // Whether a release is about to become current.
  bool HasStagingRelease() const {
    return std::ranges::any_of(releases, [](const auto& entry) {
      return entry.second.state == ReleaseState::kStaging && !entry.second.is_candidate;
    });
  }
  // The release whose volumes a publish has by default. Null if there is none.
  const Release* FindLatestRelease() const {
    for (const auto& [number, record] : std::views::reverse(releases)) {
      if (!record.is_candidate) return &record.release;
    }
    return releases.empty() ? nullptr : &releases.rbegin()->second.release;
  }
  ReleaseNumber GetCurrentNumber() const {
    return last_activated_number > last_deleted_number ? last_activated_number : ReleaseNumber();
  }
};

// The live volume, unless `snapshot_name` or `snapshot` is set.
struct SnapshotSource {
  using Format = StoredRecordFormat;
  VolumeInfo volume;
  std::string snapshot_name;
  Version snapshot;

  static constexpr size_t kBaseFieldCount = 3;
  // If set, the release gets this snapshot with only `paths` of the live volume. Feature version 5.
  Version base_snapshot;
  std::vector<std::string> paths;

  bool is_live() const { return snapshot_name.empty() && !snapshot; }
};

// A publish that does not have its snapshots, or its number, yet.
struct PendingPublish {
  using Format = StoredRecordFormat;
  RequestId request_id;
  std::string channel;
  std::string publisher;
  std::vector<SnapshotSource> sources;  // Sorted by volume name.
  Duration unfinished_file_timeout{};
  ReleaseNumber rollback_source;
  AttemptId attempt;

  static constexpr size_t kBaseFieldCount = 7;
  bool allows_unfinished_snapshots = false;
  // The rest needs feature version 5.
  bool is_candidate = false;
  std::vector<PublishPath> only_paths;
  ReleaseNumber base_number;  // With `only_paths`: the release from which this attempt's `sources` derive.
  bool refuses_uncommitted_changes = false;  // Feature version 6.
};

// The snapshots of one attempt, which are to be deleted.
struct SnapshotCleanup {
  using Format = StoredRecordFormat;
  std::string channel;
  std::vector<VolumeId> volumes;
};

// The result of a command. For an administrative request it is kept, to answer retries.
struct Outcome {
  using Format = StoredRecordFormat;
  Status status;
  std::vector<NodeId> added_nodes;
  VolumeId volume;
  ReleaseKey release;  // Of a publish, once it has its number.
};

struct CatalogState {
  using Format = StoredRecordFormat;
  Topology topology;
  std::map<VolumeId, VolumeRecord> volumes;
  std::map<std::string, VolumeId> volume_names;  // Of those in kCreating or kActive.
  std::map<std::string, ChannelRecord> channels;
  std::map<LogIndex, PendingPublish> pending_publishes;  // In the order of arrival.
  std::map<AttemptId, SnapshotCleanup> snapshot_cleanups;
  RequestHistory<Outcome> requests;

  static constexpr size_t kBaseFieldCount = 7;
  // By move id. Like an AttemptId, that is a log index, so FinishCleanupCommand serves both. Feature version 4.
  std::map<LogIndex, MoveCleanup> move_cleanups;
  // No id up to this one is assigned again, because witnesses keep a removed group's term. Feature version 5.
  GroupId max_removed_group;
  // Feature version 5. A time in the past has no effect.
  std::map<NodeId, WallTime> maintenance_end_times;
  // Of the stores that have stopped cleanly, until their next heartbeat. Feature version 5.
  std::map<NodeId, WallTime> store_stop_times;
  S3Classes s3_classes;  // Feature version 5. It has secrets.
};

}  // namespace rowan
