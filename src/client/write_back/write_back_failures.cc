// The buffered changes that a client could not save, and those that its predecessor has left unconfirmed.
#include "base/log.h"
#include "client/write_back/write_back_cache.h"

namespace rowan {

void WriteBackCache::InheritUnsavedChanges() {
  std::vector<UnsavedChanges> inherited;
  for (RetainedRecord& record : TakeInheritedRecords(keeper_.retained_memory(), RecordKind::kBufferedFile)) {
    inherited.push_back(record.Load<UnsavedChanges>());
    recoveries_.Spawn(RecoverChanges(std::move(record)));
  }
  // Abandons the pieces in flight, which belong to no request, so that none applies after its probe (I4).
  if (!inherited.empty()) keeper_.mutation_journal().FinishRequest(/*request_id=*/0);
  // Each return waits for `recoveries_`, and keeps its file in `files_` meanwhile.
  for (const UnsavedChanges& changes : inherited) StartReturn(changes.inode, changes.epoch);
  for (RetainedRecord& record : TakeInheritedRecords(keeper_.retained_memory(), RecordKind::kWriteLease)) {
    returns_.Spawn(ReturnInheritedLease(std::move(record)));
  }
}

// Otherwise the shard would break it as that of a silent host, and keep other hosts from renaming the file.
Task<> WriteBackCache::ReturnInheritedLease(RetainedRecord record) {
  const auto lease = record.Load<ReturnWriteLease>();
  co_await RunReturn(lease.inode, /*lease=*/nullptr, lease.epoch);
}

Task<> WriteBackCache::RecoverChanges(RetainedRecord record) {
  const auto changes = record.Load<WriteBackCache::RetainedFile>();
  if (co_await HasCommitted(changes)) co_return;
  RecordLoss(
      files_[changes.inode], changes,
      MakeError(ErrorCode::kIoError, "the mount's process ended with unsaved writes to inode {}", changes.inode));
}

// The predecessor may have missed only the replies. An empty change after its last one applies if all of them have, and
// is otherwise queued, which leaves the content version alone.
Task<bool> WriteBackCache::HasCommitted(UnsavedChanges changes) {
  if (changes.end_index == 0) co_return false;
  const CommitAttributes probe{changes.inode,
                               {.epoch = changes.epoch, .index = changes.end_index, .change_time = WallTime{}}};
  const Result<MutationResult> result = co_await keeper_.Commit(probe, {}, {});
  co_return result.ok() && result->attributes && result->attributes->content_version == result->version;
}

void WriteBackCache::RecordLoss(File& file, UnsavedChanges changes, const Status& error) {
  if (!file.error.ok()) return;
  LogError("lost buffered writes to inode {}: {}", changes.inode, error);
  file.error = error;
  file.has_lost_attributes = changes.has_attributes;
  changes.end_index = 0;
  file.record = RetainedRecord(keeper_.retained_memory(), RecordKind::kBufferedFile);
  file.record.Store(changes);
  if (on_loss_) on_loss_(changes.inode);
}

void WriteBackCache::ClearLoss(File& file) {
  file.error = {};
  file.has_lost_attributes = false;
  file.record.Erase();
}

void WriteBackCache::SetLossHandler(std::function<void(InodeId)> on_loss) {
  on_loss_ = std::move(on_loss);
  for (const auto& [inode, file] : files_) {
    if (on_loss_ && !file.error.ok()) on_loss_(inode);
  }
}

}  // namespace rowan
