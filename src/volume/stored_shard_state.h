// The implementation of ShardState. shard_state.cc finds volumes and answers queries, shard_execution.cc applies log
// entries, and shard_volume_move.cc has both ends of a volume's move.
#pragma once

#include "volume/chunk_prefetcher.h"
#include "volume/compaction_scanner.h"
#include "volume/object_lifecycle.h"
#include "volume/operations.h"
#include "volume/shard_state.h"
#include "volume/volume_exporter.h"

namespace rowan::volume {

struct ShardHeader {
  LifecycleState lifecycle;
  uint64_t session_counter = 0;
  // The deleted volumes that still have records, each with the key at which their deletion continues.
  std::map<VolumeId, std::string> deletion_cursors;
  // Where ReclaimRecords last stopped, so that one volume's backlog does not starve the others.
  VolumeId last_reclaimed_volume;
  std::set<VolumeId> frozen_volumes;
  RequestHistory<std::string> requests;  // Each outcome is an encoded Result.
};

class StoredShardState final : public ShardState {
 public:
  StoredShardState(GroupId group, WriteBehindStore& store, const ShardStateOptions& options);
  std::any Apply(const ShardCommand& command) override;
  void FlushCaches() override;
  bool FlushCachesPartly() override;
  void PrefetchAnswers(std::span<const ViewQuery> queries) override;
  VersionedAnswer AnswerQuery(const ViewQuery& query) override;
  Result<DifferencePage> ReadDifference(const ReadDifferenceRequest& request) override;
  const std::map<NodeId, Generation>& GetAttachments() override { return header_.lifecycle.generations; }
  const std::set<NodeId>& GetFencedNodes() override { return header_.lifecycle.fenced_nodes; }
  std::vector<VolumeId> ListVolumes() override;
  Result<VolumeSummary> GetVolumeSummary(VolumeId id) override;
  std::map<SessionId, Version> ListSessions(VolumeId id) override;
  bool HasSession(VolumeId id, SessionId session, PrincipalId principal) override;
  Result<Version> GetLastBreakVersion(VolumeId id, SessionId session, PrincipalId principal) override;
  std::optional<HeldLease> FindLease(VolumeId id, InodeId inode, LeaseKind kind) override;
  bool IsMovePending(VolumeId id, LogIndex move_id) override;
  void BeginExport(VolumeId id) override { exporter_.emplace(store_, id); }
  void EndExport() override { exporter_.reset(); }
  ExportPage ReadExportPage() override;
  std::vector<InodeId> ListUnlinkedInodes(VolumeId id, size_t max_count) override;
  bool HasReclaimableRecords() override { return !header_.deletion_cursors.empty() || FindReclaimableVolume(); }
  ObjectState GetObjectState(const ObjectId& object) override;
  Result<std::vector<ObjectUsage>> ListObjects(const ListVolumeObjectsRequest& request) override;
  std::vector<DeadObject> ListDeadObjects(size_t max_count) override { return lifecycle_.ListDeadObjects(max_count); }
  std::optional<std::vector<CompactionCandidate>> FindCompactionCandidates(CompactionMode mode) override;

 private:
  VolumeHeader ReadVolumeHeader(VolumeId id);
  LiveVolume& LoadVolume(VolumeId id);
  LiveVolume& StartServing(VolumeId id);
  // Returns false if the volume is not served here. Afterwards the store has all of its records.
  bool StopServing(VolumeId id);
  void BeginRecordDeletion(VolumeId id) { header_.deletion_cursors[id] = Key(Table::kVolumeData, id).view(); }
  Result<LiveVolume*> FindVolume(VolumeId id);
  Result<LiveVolume*> FindVolumeForUpdate(VolumeId id);
  LiveVolume* FindReclaimableVolume();

  template <typename T>
  Result<typename T::Response> ExecuteOnce(const T& operation);
  Result<CommitResponse> Execute(const CommitRequest& request);
  OperationResult ExecuteMutation(const Mutation& mutation, const CommitRequest& request, Status admission);
  Status ExecuteRelocation(const Relocation& relocation, Generation generation);
  Result<AttachResponse> Execute(const AttachRequest& request);
  Empty Execute(const SetFenceRequest& request);
  Empty Execute(const ExpireAttachment& command);
  Result<Empty> Execute(const CreateShardVolumeRequest& request);
  Empty Execute(const DeleteShardVolumeRequest& request);
  Result<Empty> Execute(const ResizeShardVolumeRequest& request);
  Result<Empty> Execute(const HoldVolumeRequest& request);
  Result<Empty> Execute(const ResumeVolumeRequest& request);
  Result<SnapshotInfo> Execute(const CreateSnapshotRequest& request);
  Result<Empty> Execute(const DeleteSnapshotRequest& request);
  Result<Empty> Execute(const SetSnapshotDeletedRequest& request);
  Result<Empty> Execute(const PurgeDeletedSnapshots& command);
  Result<Empty> Execute(const AcceptUnfinishedRequest& request);
  Result<Empty> Execute(const BreakWriteLeaseCommand& command);
  Result<Empty> Execute(const ExpireSessions& command);
  Result<Empty> Execute(const ReleaseUnlinkedInodes& command);
  Empty Execute(const ReclaimRecords&);
  Empty Execute(const ForgetObjects& command);
  void DeleteVolumeRecords(VolumeId id);

  Empty Execute(const ChangeDeparture& command);
  Result<ArrivalState> Execute(const ReceiveVolumeRequest& request);
  Status ApplyArrivingPage(const ReceiveVolumeRequest& request);

  GroupId group_;
  WriteBehindStore& store_;
  ShardStateOptions options_;
  RecordCache cache_;
  ChunkPrefetcher prefetcher_{cache_};
  ShardHeader header_;
  bool is_header_dirty_ = false;
  ObjectLifecycle lifecycle_;
  LiveVolumes volumes_;
  CompactionScanner background_scanner_;
  CompactionScanner urgent_scanner_;
  std::optional<VolumeExporter> exporter_;
  // Of the entry that is being applied.
  WallTime time_{};
  FeatureVersion feature_version_;
};

}  // namespace rowan::volume
