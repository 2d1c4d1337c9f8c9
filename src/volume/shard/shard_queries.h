// Reads of a shard's applied state. They are fresh only if the caller has confirmed its leadership (I5).
#pragma once

#include <map>
#include <optional>
#include <set>
#include <span>
#include <vector>

#include "rpc/schema/audit.h"
#include "rpc/schema/user_quota.h"
#include "rpc/schema/volume_space.h"
#include "volume/operations/cut_effects.h"
#include "volume/shard/shard_commands.h"

namespace rowan {

struct VolumeHold {
  using Format = StoredRecordFormat;
  uint64_t hold_id = 0;
  Duration timeout{};
};

struct VolumeSummary {
  Version version;
  std::optional<VolumeHold> hold;  // While it lasts, mutations of files fail with kVolumeHeld.
  bool has_unlinked_inodes = false;
  bool has_deleted_snapshots = false;
  LogIndex last_move_id;  // Of the move that brought the volume to this shard, if any.
  // Of its objects. Shared extents count once for each reference.
  uint64_t stored_bytes = 0;
  uint64_t referenced_bytes = 0;
  LogIndex last_deletion_index;
};

// A write lease or a lock delegation.
struct HeldLease {
  SessionId holder;
  Version epoch;
};

namespace volume {

struct HistoryState;
struct LiveShard;

// For a volume that the shard does not serve, a Result has the error of LiveShard::FindVolume, and a list is empty.
class ShardQueries {
 public:
  explicit ShardQueries(LiveShard& shard) : shard_(shard) {}

  // Starts to load what `queries` need into the CPU's cache, which makes the AnswerQuery calls for them faster.
  void PrefetchAnswers(std::span<const ViewQuery> queries);
  void PrefetchNames(std::span<const Mutation> mutations);
  // Reads the records that `mutation` will probably need when it applies (StateMachine::TouchRecords).
  void TouchRecords(const Mutation& mutation);
  void TouchRecords(const CommitCommand& commit);
  VersionedAnswer AnswerQuery(const ViewQuery& query);
  // From `directory` itself up to the root. Empty if it is no directory.
  std::vector<InodeId> ListAncestors(VolumeId id, InodeId directory);
  // As in FindDirectoryPathsRequest.
  std::string FindDirectoryPath(View view, InodeId inode);
  // The inode that a LookupQuery of the live volume would find, or InodeId().
  InodeId FindChild(VolumeId volume, InodeId directory, std::string_view name);
  // The page examines at most `max_count` records.
  Result<DifferencePage> ReadDifference(const ReadDifferenceRequest& request, size_t max_count = SIZE_MAX);
  // Returns the state of the volume's history, if that has the snapshots of `request`.
  Result<const HistoryState*> FindDifferenceHistory(const ReadDifferenceRequest& request);
  Result<AuditPage> ListAuditRecords(const ListAuditRecordsRequest& request);
  // Whether an ExpireAuditRecords command for the volume `id` would drop a record at `time`.
  bool HasExpiredAuditRecords(VolumeId id, WallTime time);
  // In space_queries.cc.
  Result<std::map<VolumeId, VolumeSpace>> MeasureSpace(const ListVolumeSpaceRequest& request);
  Result<UserUsagePage> MeasureSpace(const ScanUserUsageRequest& request);
  Result<UserQuotaPage> MeasureSpace(const ListUserQuotasRequest& request);
  // As in quotas.h.
  std::vector<InodeId> ListBlockingAllowances(const Mutation& mutation, WallTime time);
  // Returns the files whose allocated bytes a ReclaimRecords command may change.
  std::vector<std::pair<VolumeId, InodeId>> ListFilesWithEstimatedAllocation();

  const std::map<NodeId, Generation>& GetAttachments();
  const std::set<NodeId>& GetFencedNodes();
  std::vector<VolumeId> ListVolumes();
  // Reads only memory, so it is cheap enough for every commit.
  Result<VolumeSummary> GetVolumeSummary(VolumeId id);
  // Returns each open session, with the version at which it was opened.
  std::map<SessionId, Version> ListSessions(VolumeId id);
  bool HasSession(VolumeId id, SessionId session, PrincipalId principal = {});
  // Returns RecallNotice::last_break_version, or kSessionExpired unless `principal` has opened `session`.
  Result<Version> GetLastBreakVersion(VolumeId id, SessionId session, PrincipalId principal);
  // Returns true for an inode of a file volume that every writer has closed in good order.
  bool IsFinished(VolumeId id, InodeId inode);
  std::optional<HeldLease> FindLease(VolumeId id, InodeId inode, LeaseKind kind);
  // These two are as in cut_effects.h.
  bool MayExecute(const Mutation& mutation);
  DrainEffect GetDrainEffect(const Mutation& mutation);
  // Whether a command with `id` has applied, so that another only gets the recorded outcome.
  bool HasOutcome(RequestId id);
  // As in GetShardRevisionRequest.
  Result<uint64_t> GetRevision(VolumeId volume);

 private:
  LiveShard& shard_;
};

}  // namespace volume
}  // namespace rowan
