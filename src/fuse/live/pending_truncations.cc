#include "fuse/live/pending_truncations.h"

namespace rowan {

PendingTruncations::PendingTruncations(RetainedMemory& memory) : memory_(memory) {
  for (RetainedRecord& record : memory.TakeInheritedRecords(RecordKind::kPendingTruncation)) {
    const auto truncation = record.Load<Truncation>();
    truncations_[truncation.handle] = {truncation, std::move(record)};
  }
}

void PendingTruncations::Add(pid_t thread_id, InodeId inode, uint64_t handle) {
  const Truncation truncation{thread_id, inode, handle};
  RetainedRecord record(&memory_, RecordKind::kPendingTruncation);
  record.Store(truncation);
  truncations_[handle] = {truncation, std::move(record)};
}

std::optional<uint64_t> PendingTruncations::FindHandle(pid_t thread_id, InodeId inode) const {
  for (const auto& [handle, entry] : truncations_) {
    if (entry.first.thread_id == thread_id && entry.first.inode == inode) {
      return handle;
    }
  }
  return std::nullopt;
}

void PendingTruncations::Remove(uint64_t handle) { truncations_.erase(handle); }

}  // namespace rowan
