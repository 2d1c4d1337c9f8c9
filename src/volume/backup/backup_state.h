// The part of a volume's header for reverts, mirrors and scheduled snapshots (feature version 2).
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>

#include "base/formats.h"
#include "base/ids.h"
#include "base/units.h"
#include "rpc/schema/mirror.h"

namespace rowan::volume {

enum class RevertPhase : uint8_t {
  kRecallingLeases,   // The volume still takes changes, but grants no write lease.
  kRelinkingInodes,   // The inodes that the target has leave the table kUnlinkedInodes.
  kRestoringRecords,  // The difference from `source` to `target` is applied to the live records.
  kFinishing,         // The next step makes the result visible.
};

struct MirrorRound {
  using Format = StoredRecordFormat;
  Version source_version;
  WallTime source_time{};
  SessionId session;
  uint64_t last_page_number = 0;
  std::string cursor;
  uint64_t copied_bytes = 0;

  static constexpr size_t kBaseFieldCount = 6;
  // As in BeginMirrorRound.
  Version min_finish_version;
  Version staged_version;
  bool has_lost_range = false;  // Whether a MarkLostRange has applied in this round.
  // Of a round that has gone back: the source's version there, and the round's reference to a snapshot of that content.
  Version passed_source_version;
  Version passed_snapshot;
};

// The fields without a comment are those of MirrorStatus.
struct Mirror {
  using Format = StoredRecordFormat;
  VolumeId source_volume;
  Version source_version;
  WallTime source_time{};
  uint64_t epoch = 0;
  std::optional<MirrorRound> round;
  bool is_promoted = false;

  static constexpr size_t kBaseFieldCount = 6;
  InodeId first_own_inode;
  std::map<InodeId, uint64_t> lost_offsets;
  std::vector<FileRange> lost_ranges;
  // The latest that have left `lost_ranges`, which older snapshots still lack. Feature version 5.
  std::vector<FileRange> recovered_ranges;
  bool has_all_inode_fields = false;
};

// It holds a reference to each of its two snapshots.
struct Revert {
  using Format = StoredRecordFormat;
  Version target;
  std::string backup_name;
  RevertPhase phase = RevertPhase::kRecallingLeases;
  Version source;  // The live records after kRecallingLeases.
  std::string cursor;

  static constexpr size_t kBaseFieldCount = 5;
  // A demotion is a revert to the volume's own content, because that saves the buffered writes and stops later ones.
  bool is_demotion = false;
  std::optional<Mirror> next_mirror;  // What the volume becomes after a resync.
};

struct SnapshotSchedule {
  using Format = StoredRecordFormat;
  // Not "later", so that one leader whose clock was far ahead cannot stop the schedule.
  bool IsDue(WallTime time) const { return !last_time || time / interval != *last_time / interval; }

  Duration interval{};
  uint32_t keep_count = 0;
  std::optional<WallTime> last_time;
};

struct BackupState {
  using Format = StoredRecordFormat;
  bool IsMirror() const { return mirror && !mirror->is_promoted; }

  // Set while a revert or a mirror round changes the live records: see staged_changes.h.
  Version visible_snapshot;
  // Extent maps from before it are void, because a revert restores chunks with their old versions.
  Version last_revert_version;
  std::optional<Revert> revert;
  std::optional<Mirror> mirror;
  std::optional<SnapshotSchedule> schedule;

  static constexpr size_t kBaseFieldCount = 5;
  bool is_demoted = false;
  // Each MirrorRound::passed_snapshot from `first_tracked_version` on. They have old content under a new version, and
  // were never visible. The set may include deleted snapshots. Feature version 6.
  std::set<Version> passed_snapshots;
  Version first_tracked_version;
};

}  // namespace rowan::volume
