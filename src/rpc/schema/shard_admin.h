// What the catalog, sites, stores and administrators ask of a shard's leader. All of it is safe to retry, and a delayed
// duplicate undoes no later command: an administrator's requests carry a RequestId, and the catalog's are ordered.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "rpc/schema/group_status.h"
#include "rpc/schema/query.h"
#include "rpc/schema/request_id.h"

namespace rowan {

// Succeeds without effect if the volume exists, or has moved to another shard.
struct CreateShardVolumeRequest {
  static constexpr Method kMethod{310, "CreateShardVolume", Role::kServer};
  using Response = Empty;

  GroupId group;
  VolumeId volume;
  uint64_t block_size_bytes = 0;  // The size of a block volume; 0 for a file volume.
  uint64_t quota_bytes = 0;
  uint32_t root_user_id = 0;
  uint32_t root_group_id = 0;

  static constexpr size_t kBaseFieldCount = 6;
  VolumeId mirror_source;  // If set, the volume is a mirror of that volume of another cluster (mirror.h).
};

// The volume is gone at once; its records and objects are reclaimed in the background. While it has clones, it stays,
// and gives up only what they do not inherit.
struct DeleteShardVolumeRequest {
  static constexpr Method kMethod{311, "DeleteShardVolume", Role::kServer};
  using Response = Empty;

  GroupId group;
  VolumeId volume;
};

struct ResizeShardVolumeRequest {
  static constexpr Method kMethod{312, "ResizeShardVolume", Role::kServer};
  using Response = Empty;

  GroupId group;
  VolumeId volume;
  std::optional<uint64_t> block_size_bytes;  // Only grows.
  std::optional<uint64_t> quota_bytes;
  RequestId request_id;
};

// Stops the volume's mutations until ResumeVolumeRequest or `timeout`. kBusy while another hold lasts, or while a file
// or import is unfinished; the message then names path and host. kConflict once this or a higher `hold_id` has ended.
struct HoldVolumeRequest {
  static constexpr Method kMethod{313, "HoldVolume", Role::kServer};
  using Response = Empty;

  GroupId group;
  VolumeId volume;
  uint64_t hold_id = 0;  // Increases from one hold to the next.
  Duration timeout{};

  static constexpr size_t kBaseFieldCount = 4;
  bool allows_unfinished_files = false;  // For a partial release, which checks its own paths. Feature version 5.
  // If set: kNotPermitted, with paths, if the volume has changed outside a transaction or an import since the newest of
  // these snapshots, or for a partial release since its base. Feature version 6.
  std::vector<Version> released_snapshots;
};

// Ends the hold `hold_id`, if it still lasts, and keeps it from beginning later.
struct ResumeVolumeRequest {
  static constexpr Method kMethod{314, "ResumeVolume", Role::kServer};
  using Response = Empty;

  GroupId group;
  VolumeId volume;
  uint64_t hold_id = 0;
};

// Several names may share one version, which lasts until the last is deleted. Names that contain '/' belong to
// releases and mirrors.
struct CreateSnapshotRequest {
  static constexpr Method kMethod{315, "CreateSnapshot", Role::kServer};
  using Response = SnapshotInfo;

  GroupId group;
  VolumeId volume;
  std::string name;
  RequestId request_id;
  uint64_t hold_id = 0;     // If set, kConflict unless that hold still lasts.
  Version source_snapshot;  // If set, names that snapshot instead of the live volume.
  // For a release's snapshot, instead of `request_id`: the publish attempt. An existing name is then a success.
  // kConflict once a snapshot of this or a later attempt has been deleted.
  LogIndex attempt;

  static constexpr size_t kBaseFieldCount = 7;
  std::string client_name;  // Set by a gateway that acts for a client, which then owns the snapshot.
};

struct DeleteSnapshotRequest {
  static constexpr Method kMethod{316, "DeleteSnapshot", Role::kServer};
  using Response = Empty;

  GroupId group;
  VolumeId volume;
  std::string name;
  RequestId request_id;
  LogIndex attempt;  // As in CreateSnapshotRequest. It counts even if the name does not exist yet.
};

// Deletes a snapshot so that it can be restored, or restores it. An earlier deleted one of that name is renamed, or,
// before feature version 4, purged.
struct SetSnapshotDeletedRequest {
  static constexpr Method kMethod{322, "SetSnapshotDeleted", Role::kServer};
  using Response = Empty;

  GroupId group;
  VolumeId volume;
  std::string name;
  RequestId request_id;
  bool is_deleted = false;

  static constexpr size_t kBaseFieldCount = 5;
  std::string client_name;  // If set, kPermissionDenied unless that client owns every snapshot that would change.
};

// Removes every mark of an unfinished file or import, so that releases may contain it as it is. A writer that still has
// the file open marks it again with its next change. kNotFound if there is no mark.
struct AcceptUnfinishedRequest {
  static constexpr Method kMethod{350, "AcceptUnfinished", Role::kAdmin};
  using Response = Empty;

  GroupId group;
  VolumeId volume;
  InodeId inode;
  std::string import_path;  // Used if `inode` is InodeId().
  RequestId request_id;
};

// A map record that differs between two snapshots; opaque outside src/volume.
struct RecordChange {
  using Format = FrozenValueFormat;
  std::string key;
  std::optional<std::string> value;
};

struct DifferencePage {
  std::vector<RecordChange> changes;
  std::string next_cursor;  // Empty after the last page.

  static constexpr size_t kBaseFieldCount = 2;
  std::vector<VolumeId> ancestors;  // Of a clone, whose extents name them by their index.
};

// Pages through what turns `base_snapshot` (Version() for an empty volume) into `target_snapshot`, in time proportional
// to the change. kStale if either is missing. A cursor is valid only at its source.
struct ReadDifferenceRequest {
  static constexpr Method kMethod{317, "ReadDifference", Role::kServer};
  using Response = DifferencePage;

  GroupId group;
  VolumeId volume;
  Version base_snapshot;
  Version target_snapshot;
  std::string cursor;
};

enum class ObjectState : uint8_t {
  kUndecided,   // A later commit may name it, or the volume is not on this shard.
  kReferenced,  // Named by the live map, a snapshot, a pin or a forward.
  kDead,        // Nothing names it and no later commit can (I13), or it has been forwarded.
};

struct CheckObjectsRequest {
  static constexpr Method kMethod{318, "CheckObjects", Role::kServer};
  using Response = std::vector<ObjectState>;

  GroupId group;
  std::vector<ObjectId> objects;
};

struct ObjectUsage {
  ObjectId object;
  uint32_t size = 0;
  uint64_t referenced_bytes = 0;

  static constexpr size_t kBaseFieldCount = 3;
  std::optional<ObjectRange> forward;  // Where its bytes are, if it has been recoded (recoding.h).
  bool is_forward_target = false;      // Only forwards reference it.
  // Of its first commit or its last recall, in seconds since the epoch; 0 if that preceded feature version 5.
  uint32_t age_origin = 0;
  LogIndex recall_revision;  // The ColdPolicy::revision of its last recall.
};

// Up to 4096 referenced objects of a volume that follow `after`; empty at the end.
struct ListVolumeObjectsRequest {
  static constexpr Method kMethod{319, "ListVolumeObjects", Role::kServer};
  using Response = std::vector<ObjectUsage>;

  GroupId group;
  VolumeId volume;
  std::optional<ObjectId> after;
};

struct SetFenceRequest {
  static constexpr Method kMethod{320, "SetFence", Role::kServer};
  using Response = Empty;

  GroupId group;
  NodeId node;
  bool is_fenced = false;
  RequestId request_id;
};

// How far a series of CollectGarbageRequests has come. It bounds the series while writes keep making garbage.
struct CollectionProgress {
  uint32_t compaction_pass_count = 0;
  std::optional<WallTime> compaction_end_time;
};

struct GarbageReport {
  uint64_t deleted_object_count = 0;
  uint64_t deleted_bytes = 0;
  uint64_t relocated_bytes = 0;
  bool has_more_work = false;

  static constexpr size_t kBaseFieldCount = 4;
  std::optional<CollectionProgress> progress;  // For the next request. Set if this request's was.
};

// Does a bounded amount of reclamation, compaction and deletion now, without the grace period. It also purges the
// deleted snapshots, unless `keeps_deleted_snapshots` is set.
struct CollectGarbageRequest {
  static constexpr Method kMethod{321, "CollectGarbage", Role::kAdmin};
  using Response = GarbageReport;

  GroupId group;

  static constexpr size_t kBaseFieldCount = 1;
  std::optional<CollectionProgress> progress;
  bool keeps_deleted_snapshots = false;
};

// Sent when a write finds the stores full. The response is true if the shard has freed space or is about to.
struct ReclaimSpaceRequest {
  static constexpr Method kMethod{329, "ReclaimSpace", Role::kServer};
  using Response = bool;

  GroupId group;
};

}  // namespace rowan
