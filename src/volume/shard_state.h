// The state machine of one shard: its volumes, their sessions and objects, and the gateways' attachments.
// It is deterministic and has no clock: the leader decides when something expires, and proposes a command.
#pragma once

#include <any>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "runtime/write_behind_store.h"
#include "volume/map_options.h"
#include "volume/shard_commands.h"

namespace rowan {

using ShardStateOptions = MapOptions;

struct VolumeHold {
  uint64_t hold_id = 0;
  Duration timeout{};
};

struct VolumeSummary {
  Version version;
  std::optional<VolumeHold> hold;  // While it lasts, mutations of files fail with kUnavailable.
  bool has_unlinked_inodes = false;
  bool has_deleted_snapshots = false;
  LogIndex last_move_id;  // Of the move that brought the volume to this shard, if any.
};

// A write lease or a lock delegation.
struct HeldLease {
  SessionId holder;
  Version epoch;
};

struct DeadObject {
  ObjectId object;
  uint32_t size = 0;
  WallTime death_time{};
};

enum class CompactionMode : uint8_t {
  kBackground,
  // As kBackground, except that a volume under heavy writes keeps more garbage, much of which is about to die.
  kPeriodic,
  // For full stores. A pass empties a small share of the objects, those with more garbage than the volume's mean, so
  // that its copies fit into the stores' reserve.
  kUrgent,
};

// Extents of one inode that are worth rewriting together: at most kMaxObjectBytes, and covered by no snapshot.
struct CompactionCandidate {
  InodeId inode;
  std::vector<Extent> extents;
};

struct ExportPage {
  std::vector<RecordChange> changes;
  bool is_scanning = false;
  size_t backlog_count = 0;  // Records that have changed since they were exported.
};

class ShardState {
 public:
  static std::unique_ptr<ShardState> Create(GroupId group, WriteBehindStore& store, ShardStateOptions options);
  virtual ~ShardState() = default;

  // A volume that this shard does not hold is kStale if it was deleted here, and otherwise kVolumeMoved.
  virtual std::any Apply(const ShardCommand& command) = 0;
  virtual void FlushCaches() = 0;
  // As StateMachine::FlushCachesPartly.
  virtual bool FlushCachesPartly() = 0;

  // Optional: makes the AnswerQuery calls that follow faster.
  virtual void PrefetchAnswers(std::span<const ViewQuery> queries) = 0;
  virtual VersionedAnswer AnswerQuery(const ViewQuery& query) = 0;
  virtual Result<DifferencePage> ReadDifference(const ReadDifferenceRequest& request) = 0;

  virtual const std::map<NodeId, Generation>& GetAttachments() = 0;
  virtual const std::set<NodeId>& GetFencedNodes() = 0;
  virtual std::vector<VolumeId> ListVolumes() = 0;
  // Cheap enough for every commit.
  virtual Result<VolumeSummary> GetVolumeSummary(VolumeId volume) = 0;
  // Each open session, with the version at which it was opened.
  virtual std::map<SessionId, Version> ListSessions(VolumeId volume) = 0;
  virtual bool HasSession(VolumeId volume, SessionId session, PrincipalId principal = {}) = 0;
  // As in RecallNotice. kSessionExpired unless HasSession.
  virtual Result<Version> GetLastBreakVersion(VolumeId volume, SessionId session, PrincipalId principal) = 0;
  virtual std::optional<HeldLease> FindLease(VolumeId volume, InodeId inode, LeaseKind kind) = 0;

  // False once the move `move_id` has taken the volume away from this shard.
  virtual bool IsMovePending(VolumeId volume, LogIndex move_id) = 0;
  // The source's copy of one volume at a time. It is no part of the replicated state.
  virtual void BeginExport(VolumeId volume) = 0;
  virtual ExportPage ReadExportPage() = 0;
  virtual void EndExport() = 0;

  // Up to `max_count` inodes that have no link and have not been released, oldest first.
  virtual std::vector<InodeId> ListUnlinkedInodes(VolumeId volume, size_t max_count) = 0;
  // True while ReclaimRecords has work.
  virtual bool HasReclaimableRecords() = 0;
  virtual ObjectState GetObjectState(const ObjectId& object) = 0;
  virtual Result<std::vector<ObjectUsage>> ListObjects(const ListVolumeObjectsRequest& request) = 0;
  // Objects that were referenced and are now ObjectState::kDead, oldest first, until ForgetObjects.
  virtual std::vector<DeadObject> ListDeadObjects(size_t max_count) = 0;
  // Live extents of mostly dead objects, and badly fragmented ranges. Successive calls continue through the shard, each
  // with bounded work; nullopt marks the end of one pass.
  virtual std::optional<std::vector<CompactionCandidate>> FindCompactionCandidates(CompactionMode mode) = 0;
};

}  // namespace rowan
