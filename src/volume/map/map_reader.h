// Answers the queries that depend only on versioned records, for a snapshot or for the live volume.
#pragma once

#include "rpc/schema/query.h"
#include "volume/map/volume_map.h"

namespace rowan::volume {

Status ValidateName(std::string_view name);
Status ValidateRange(const ByteRange& range);
Status ValidateRegularFile(const Inode& inode);
// As ValidateRegularFile, for an operation that reads the content.
Status ValidateReadableFile(const Inode& inode);
Status ValidateDirectory(const Inode& inode);
Status MakeStaleInodeError(InodeId inode);
Status MakeStaleSnapshotError(const View& view);

class MapReader {
 public:
  // `snapshot` is one of map.history(), or Version() for the live records. `version` is the volume's version there.
  // Extents that were cached before `min_cached_version` never count as unchanged.
  MapReader(VolumeMap& map, Version snapshot, Version version, Version min_cached_version = {})
      : map_(map), snapshot_(snapshot), version_(version), min_cached_version_(min_cached_version) {}

  // Answers as for a volume without locks, sessions or named snapshots.
  Result<Answer> AnswerQuery(const Query& query);

  // The extents of a valid range, clipped to it, with contiguous ones merged.
  std::vector<Extent> ListExtents(const Inode& file, const ByteRange& range);

 private:
  Version GetSnapshot(InodeId inode) { return snapshot_ ? snapshot_ : map_.GetHidingSnapshot(inode); }
  template <typename T>
  const T* FindRecord(InodeId inode, uint64_t index = 0) {
    return map_.Find<T>(GetSnapshot(inode), inode, index);
  }

  Result<const Inode*> FindInode(InodeId id);
  Result<const Inode*> FindEntryTarget(const Entry& entry);
  const Chunk* FindChunk(const Inode& file, uint64_t index);
  size_t CountExtents(const Inode& file, const ByteRange& range);
  bool IsRangeUnchanged(const Inode& file, const ByteRange& range, Version cached_version);

  Result<Answer> AnswerTyped(const GetAttributesQuery& query);
  Result<Answer> AnswerTyped(const LookupQuery& query);
  Result<Answer> AnswerTyped(const ReadDirectoryQuery& query);
  Result<Answer> AnswerTyped(const ReadSymlinkQuery& query);
  Result<Answer> AnswerTyped(const GetXattrQuery& query);
  Result<Answer> AnswerTyped(const ListXattrsQuery& query);
  Result<Answer> AnswerTyped(const GetExtentsQuery& query);
  Result<Answer> AnswerTyped(const FindDataQuery& query);
  Result<Answer> AnswerTyped(const TestLockQuery& query);
  Result<Answer> AnswerTyped(const GetUsageQuery& query);
  Result<Answer> AnswerTyped(const ListSnapshotsQuery& query);
  Result<Answer> AnswerTyped(const ListUnfinishedQuery& query);
  static Result<Answer> AnswerTyped(const ListTransactionsQuery&) { return Answer(TransactionList()); }
  static Result<Answer> AnswerTyped(const GetDirectoryUsageQuery&) {
    return MakeError(ErrorCode::kNotSupported, "the directories of a snapshot have no totals; use `du`, or a clone");
  }
  static Result<Answer> AnswerTyped(const GetTreeJobQuery&) { return MakeError(ErrorCode::kNotFound); }
  static Result<Answer> AnswerTyped(const ListChangesQuery&) { return MakeError(ErrorCode::kNotFound); }
  Result<Answer> AnswerTyped(const WatchInodeQuery& query) { return AnswerTyped(GetAttributesQuery{query.inode}); }

  VolumeMap& map_;
  Version snapshot_;
  Version version_;
  Version min_cached_version_;
};

}  // namespace rowan::volume
