// The entry points of the requests that change a file through a writable handle. Each runs its whole handler in
// OpenFile::RunChange, so that no error path and no cancellation can omit the file's mark (I17).
#include <cerrno>

#include "fuse/live/live_file_system.h"

namespace rowan {
namespace {

// The kernel shortens a write or a copy at the caller's RLIMIT_FSIZE, and fails the next one without a request.
Task<Status> RunWriteAtSizeLimit(std::shared_ptr<OpenFile> file, Task<Status> handler) {
  file->RecordFailure(UnfinishedCause::kWriteFailed);
  co_return co_await handler;
}

Task<Status> FailChange(Status error) { co_return error; }

}  // namespace

Task<Status> LiveFileSystem::RunChange(fuse_ino_t node, pid_t thread_id, uint64_t handle, DataChangeKind kind,
                                       Task<Status> handler) {
  const auto file = FindOpenFile(node);
  co_return co_await watcher_.RunChange(InodeId(node), file->RunChange(thread_id, handle, kind, std::move(handler)));
}

Task<Status> LiveFileSystem::RunWrite(fuse_req_t request, fuse_ino_t node, Buffer data, off_t offset,
                                      fuse_file_info file) {
  const CallPart part{
      fuse_req_ctx(request)->pid, InodeId(node), file.fh, {static_cast<uint64_t>(offset), data.size()}, file.flags};
  Task<Status> handler = Write(request, node, std::move(data), offset, file);
  if (file.writepage) return RunChange(node, /*thread_id=*/0, file.fh, DataChangeKind::kWrite, std::move(handler));
  if (Status status = CheckPidNamespace(request); !status.ok()) handler = FailChange(std::move(status));
  if (part.range.offset + part.range.length == inspector().FindFileSizeLimit(part.thread_id)) {
    handler = RunWriteAtSizeLimit(FindOpenFile(node), std::move(handler));
  }
  const DataChangeKind kind = (file.flags & O_DSYNC) != 0 ? DataChangeKind::kSyncedWrite : DataChangeKind::kWrite;
  const bool may_be_at_end = FindOpenFile(node)->MayContinueAppend(part.range.offset) ||
                             page_cache_.MayBeKernelSize(part.inode, part.range.offset);
  return append_parts_.RunWrite(part, may_be_at_end,
                                RunChange(node, part.thread_id, file.fh, kind,
                                          write_pauses_.RunWrite(part.inode, part.thread_id, std::move(handler))));
}

Task<Status> LiveFileSystem::RunAllocation(fuse_req_t request, fuse_ino_t node, int mode, off_t offset, off_t length,
                                           fuse_file_info file) {
  return RunChange(node, fuse_req_ctx(request)->pid, file.fh, DataChangeKind::kAllocation,
                   Allocate(request, node, mode, offset, length, file));
}

Task<Status> LiveFileSystem::RunCopy(fuse_req_t request, fuse_ino_t source, off_t source_offset,
                                     fuse_file_info source_file, fuse_ino_t target, off_t target_offset,
                                     fuse_file_info target_file, size_t length, int flags) {
  const pid_t thread_id = fuse_req_ctx(request)->pid;
  Task<Status> handler =
      CopyFileRange(request, source, source_offset, source_file, target, target_offset, target_file, length, flags);
  if (Status status = CheckPidNamespace(request); !status.ok()) handler = FailChange(std::move(status));
  if (target_offset + length == inspector().FindFileSizeLimit(thread_id)) {
    handler = RunWriteAtSizeLimit(FindOpenFile(target), std::move(handler));
  }
  return RunChange(target, thread_id, target_file.fh, DataChangeKind::kCopy, std::move(handler));
}

Task<Status> LiveFileSystem::RunAttributeChange(fuse_req_t request, fuse_ino_t node, struct stat values, int mask,
                                                fuse_file_info file) {
  Task<Status> handler = ChangeAttributes(request, node, values, mask, file);
  if ((mask & FUSE_SET_ATTR_SIZE) == 0 || file.fh == 0 || !IsOpenForWriting(InodeId(node))) {
    co_return co_await watcher_.RunChange(InodeId(node), std::move(handler));
  }
  const Status status = co_await CheckSambaTruncation(node, fuse_req_ctx(request)->pid, values.st_size);
  if (status.code == ErrorCode::kWouldBlock) co_return ReplyError(request, ETXTBSY);  // A sharing violation in SMB.
  ROWAN_CO_RETURN_IF_ERROR(status);
  FindOpenFile(node)->RecordTruncation(file.fh, values.st_size);
  co_return co_await RunChange(node, fuse_req_ctx(request)->pid, file.fh, DataChangeKind::kTruncation,
                               std::move(handler));
}

// To overwrite a file, smbd empties it, and only then refuses the writes that conflict with a lock.
Task<Status> LiveFileSystem::CheckSambaTruncation(fuse_ino_t node, pid_t thread_id, uint64_t size) {
  const auto file = FindOpenFile(node);
  const pid_t process_id = inspector().FindProcess(thread_id);
  if (process_id == 0 || !inspector().ListSambaSockets(process_id) ||
      file->ListLockingProcesses().contains(process_id) || client_.mutation_journal().HasInheritedMutation()) {
    co_return Status{};
  }
  ROWAN_CO_ASSIGN_OR_RETURN(const Attributes attributes, co_await FetchAttributes(file->inode()));
  if (attributes.size <= size) co_return Status{};
  const FileLock removed_range{.type = LockType::kExclusive, .first_offset = size, .last_offset = attributes.size - 1};
  ROWAN_CO_ASSIGN_OR_RETURN(const FileLock conflict, co_await file->TestLock(removed_range));
  co_return conflict.type == LockType::kUnlocked ? Status{} : MakeError(ErrorCode::kWouldBlock);
}

}  // namespace rowan
