// The copying of a volume to another cluster (docs/backup.md). `rowan mirror` reads from the source's shard and
// gateways, and writes to the target's. All requests are safe to retry.
//
// A round turns the mirror from one snapshot of the source into a later one. Its changes stay invisible until it
// finishes, and may arrive in any order and more than once, so a round resumes from any cursor that it has saved.
//
// A round can also go back, to copy a snapshot whose version the mirror has passed. It keeps that version's content as
// a snapshot, and must go forward again before it finishes, so the mirror never shows an older version.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "rpc/method.h"
#include "rpc/schema/file_types.h"
#include "rpc/schema/mirrored_settings.h"
#include "rpc/schema/request_id.h"
#include "rpc/schema/unfinished.h"

namespace rowan {

struct FileRange {
  using Format = FrozenValueFormat;
  InodeId inode;
  ByteRange range;

  bool operator==(const FileRange&) const = default;
};

struct MirroredLink {
  using Format = FrozenValueFormat;
  InodeId parent;
  std::string name;
};

// A mirror uses the inode numbers of its source.
struct MirroredInode {
  using Format = FrozenValueFormat;
  Attributes attributes;  // A link_count of 0 removes the inode.
  InodeId parent;
  std::string name;
  std::string symlink_target;
  uint64_t entry_count = 0;
  std::map<std::string, std::string, std::less<>> xattrs;
  std::optional<UnfinishedFile> mark;

  static constexpr size_t kBaseFieldCount = 7;
  bool lacks_records = false;               // See volume/map/incomplete_inodes.h. Feature version 5.
  uint64_t quota_bytes = 0;                 // Of a directory. Feature version 5.
  std::vector<MirroredLink> earlier_links;  // See volume/operations/link_names.h. Feature version 6.
};

struct MirroredEntry {
  using Format = FrozenValueFormat;
  InodeId directory;
  std::string name;
  InodeId inode;  // InodeId() removes the entry.
};

struct MirrorChanges {
  using Format = FrozenValueFormat;
  std::vector<MirroredInode> inodes;
  std::vector<MirroredEntry> entries;
  std::vector<FileRange> holes;

  size_t CountChanges() const { return inodes.size() + entries.size() + holes.size(); }
};

struct MirrorPage {
  MirrorChanges changes;
  // To be copied after `changes` have applied: all of `data_ranges`, and what a FindDataQuery finds in `sparse_ranges`.
  std::vector<FileRange> data_ranges;
  std::vector<FileRange> sparse_ranges;
  std::string next_cursor;  // Empty after the last page.
};

// As ReadDifferenceRequest, but in terms of files, because the objects of one cluster mean nothing in another.
struct ReadMirrorPageRequest {
  static constexpr Method kMethod{375, "ReadMirrorPage", Role::kServer};
  using Response = MirrorPage;

  GroupId group;
  VolumeId volume;
  Version base_snapshot;
  Version target_snapshot;
  std::string cursor;

  static constexpr size_t kBaseFieldCount = 5;
  // In place of the difference: the inodes of `target_snapshot` that have a quota or earlier links, which a mirror did
  // not always get. Feature version 6.
  bool lists_extended_inodes = false;
};

// Begins a round, or takes over the unfinished one, whose version must be `source_version` or `staged_version`.
struct BeginMirrorRound {
  using Format = FrozenValueFormat;
  Version source_version;
  WallTime source_time{};
  SessionId session;  // A read-only session, whose WriteData operations bring the round's data.

  // These two need feature version 3. They let a round pass versions whose data the source has lost.
  static constexpr size_t kBaseFieldCount = 3;
  // The round takes its data from this later version, and so may not finish with an earlier one. It never decreases.
  Version min_finish_version;
  // All pages up to this version have applied, and the round goes on from it to `source_version` without showing it.
  Version staged_version;

  // Permits a `source_version` that the mirror has passed. Feature version 5.
  bool goes_back = false;
  std::vector<UnfinishedFile> unfinished_imports;  // Of that version.
};

struct ApplyMirrorChanges {
  using Format = FrozenValueFormat;
  uint64_t page_number = 0;  // From 1 in each epoch. A page that is not the newest has no effect.
  MirrorChanges changes;
};

// Records that all pages before `cursor` have applied, with their data.
struct SaveMirrorCursor {
  using Format = FrozenValueFormat;
  std::string cursor;
};

struct MirroredSnapshot {
  using Format = FrozenValueFormat;
  std::string name;
  Version source_version;
  WallTime creation_time{};
};

// Makes the round's changes visible, at once.
struct FinishMirrorRound {
  using Format = FrozenValueFormat;
  uint64_t quota_bytes = 0;
  std::vector<UnfinishedFile> unfinished_imports;
  // If `is_last_round`, all snapshots of the source, and the mirror deletes its copies of any others. Otherwise only
  // those of the round's version.
  std::vector<MirroredSnapshot> snapshots;
  bool is_last_round = false;
  std::vector<std::string> recovery_commands;  // Used if `is_last_round`, unless `settings` is set.

  static constexpr size_t kBaseFieldCount = 5;
  // The source's, beyond which a promotion must continue, even if those files are gone. Feature version 4.
  InodeId last_inode;
  // Those of MirrorStatus::lost_offsets that the round has copied in full, or that its version lacks. Feature
  // version 4.
  std::vector<InodeId> recovered_files;
  std::vector<FileRange> recovered_ranges;   // Likewise, of MirrorStatus::lost_ranges. Feature version 4.
  std::optional<MirroredSettings> settings;  // Used if `is_last_round`, and from feature version 6 always.
  bool has_all_inode_fields = false;         // As in MirrorStatus. Feature version 6.
  // For a round that has gone back and ends with the version that the mirror shows. In place of the changes up to that
  // version, a revert undoes the staged ones: see BackupStatus::is_reverting. Feature version 6.
  bool discards_changes = false;
};

// Records that the source has lost data of a file, which then need not arrive. Each round that finishes leaves that
// file unreadable and unfinished, until one has recovered it. kNoSpace for too many files. Feature version 4.
struct MarkLostData {
  using Format = FrozenValueFormat;
  InodeId inode;
  uint64_t offset = 0;  // Of the read that has failed.
};

// For a loss that MarkLostData cannot record. Maps `lost` to an object that no store has, so that it fails to read as
// in the source until it is overwritten. kNoSpace for too many ranges. Feature version 4.
struct MarkLostRange {
  using Format = FrozenValueFormat;
  FileRange lost;
  PlacementGroupId placement_group;  // Any group of copies.
};

using MirrorStep = std::variant<BeginMirrorRound, ApplyMirrorChanges, SaveMirrorCursor, FinishMirrorRound, MarkLostData,
                                MarkLostRange>;

// kNotPermitted unless the volume is a mirror that has not been promoted. kConflict if another process has begun a
// later epoch. The response to FinishMirrorRound names the snapshots that the mirror could not create.
struct UpdateMirrorRequest {
  static constexpr Method kMethod{376, "UpdateMirror", Role::kServer};
  using Response = std::vector<std::string>;

  GroupId group;
  VolumeId volume;
  uint64_t epoch = 0;  // BeginMirrorRound starts MirrorStatus::epoch + 1.
  MirrorStep step;
};

// Makes a mirror or a demoted volume writable. An unfinished round is undone by a revert: see
// BackupStatus::is_reverting.
struct PromoteMirrorRequest {
  static constexpr Method kMethod{377, "PromoteMirror", Role::kAdmin};
  using Response = Empty;

  GroupId group;
  VolumeId volume;
  RequestId request_id;
};

// Makes a volume read-only once its buffered writes are saved. Until then BackupStatus::is_reverting is set.
struct DemoteVolumeRequest {
  static constexpr Method kMethod{379, "DemoteVolume", Role::kAdmin};
  using Response = Empty;

  GroupId group;
  VolumeId volume;
  RequestId request_id;
};

// What a promoted mirror, the new source, shares with its former source, the new target.
struct CommonHistory {
  using Format = FrozenValueFormat;
  VolumeId source_volume;
  // Their newest snapshots with equal content, and the time of that content.
  Version source_version;
  Version target_version;
  WallTime time{};
  std::map<std::string, Version> snapshots;  // The named ones that both have, with the source's versions.
  InodeId last_inode;  // The source's, beyond which a later promotion of the target must continue.
};

// Reverts a demoted volume to `history.target_version`, as RevertVolumeRequest does, and then makes it a mirror.
struct ResyncVolumeRequest {
  static constexpr Method kMethod{380, "ResyncVolume", Role::kAdmin};
  using Response = Empty;

  GroupId group;
  VolumeId volume;
  CommonHistory history;
  std::string backup_name;
  RequestId request_id;
};

struct MirrorStatus {
  VolumeId source_volume;
  bool is_promoted = false;
  // The snapshot of the source that the mirror shows, and when that was taken. Before the first round has finished,
  // they are Version() and the mirror's creation time.
  Version source_version;
  WallTime source_time{};
  uint64_t epoch = 0;
  // Of the unfinished round, if `round_version` is set.
  Version round_version;
  std::string round_cursor;
  uint64_t round_copied_bytes = 0;

  static constexpr size_t kBaseFieldCount = 8;
  // As in BeginMirrorRound.
  Version round_min_finish_version;
  Version round_staged_version;
  // The files created since the promotion have numbers from this one on. Unset if Rowan 0.2 has promoted the mirror.
  InodeId first_own_inode;
  std::map<InodeId, uint64_t> lost_offsets;  // From MarkLostData.
  std::vector<FileRange> lost_ranges;        // From MarkLostRange.
  // False if a round before feature version 6 may have left an inode without its quota or its earlier links.
  bool has_all_inode_fields = false;

  Duration GetLag(WallTime now) const { return std::max(now - source_time, Duration::zero()); }
};

// The shard's mirrors that have not been promoted.
struct ListMirrorsRequest {
  static constexpr Method kMethod{378, "ListMirrors", Role::kAdmin};
  using Response = std::map<VolumeId, MirrorStatus>;

  GroupId group;
};

}  // namespace rowan
