// The handlers of LiveFileSystem that open files or act on open ones. The kernel sends RELEASE only after all other
// requests on a handle have ended, so FindOpenFile finds the file of any request that names a handle.
#include <linux/falloc.h>
#include <sys/file.h>

#include "fuse/caller.h"
#include "fuse/live_file_system.h"
#include "fuse/masked_write.h"
#include "fuse/replies.h"
#include "fuse/shared_mappings.h"

namespace rowan {
namespace {

// Each further attempt needs another host to have created and removed the name in between.
constexpr int kMaxCreateAttemptCount = 64;
// The reply to COPY_FILE_RANGE has a 32-bit size.
constexpr uint64_t kMaxCopyBytes = kGiB;
constexpr Duration kShutdownTimeout = 5s;

bool IsWritable(int flags) { return (flags & O_ACCMODE) != O_RDONLY; }

FileLock ConvertToFileLock(const struct flock& range, uint64_t owner) {
  const auto offset = static_cast<uint64_t>(range.l_start);
  return {.type = range.l_type == F_RDLCK   ? LockType::kShared
                  : range.l_type == F_WRLCK ? LockType::kExclusive
                                            : LockType::kUnlocked,
          .owner = owner,
          .first_offset = offset,
          .last_offset = range.l_len == 0 ? kMaxFileBytes : offset + range.l_len - 1,
          .process_id = static_cast<uint32_t>(range.l_pid)};
}

struct flock ConvertToFlock(const FileLock& lock) {
  if (lock.type == LockType::kUnlocked) return {.l_type = F_UNLCK};
  return {.l_type = static_cast<short>(lock.type == LockType::kShared ? F_RDLCK : F_WRLCK),
          .l_start = static_cast<off_t>(lock.first_offset),
          .l_len = static_cast<off_t>(lock.last_offset == kMaxFileBytes ? 0 : lock.last_offset - lock.first_offset + 1),
          .l_pid = static_cast<pid_t>(lock.process_id)};
}

}  // namespace

class LiveFileSystem::PendingHandle {
 public:
  PendingHandle(LiveFileSystem& owner, InodeId inode, int flags)
      : owner_(owner), inode_(inode), handle_(++owner.last_handle_) {
    std::shared_ptr<OpenFile>& file = owner.open_files_[inode];
    if (!file) file = std::make_shared<OpenFile>(owner.runtime(), owner.client_, inode, owner.write_back_memory_);
    file->AddHandle(handle_, IsWritable(flags));
    file_ = file.get();
  }
  PendingHandle(const PendingHandle&) = delete;
  PendingHandle& operator=(const PendingHandle&) = delete;
  ~PendingHandle() {
    if (handle_ != 0) owner_.handle_removals_.Spawn(owner_.RemoveHandle(inode_, handle_));
  }

  OpenFile& file() const { return *file_; }

  // The reply to CREATE has `entry_attributes`, and the reply to OPEN does not.
  Status Reply(fuse_req_t request, const std::optional<Attributes>& entry_attributes) {
    const fuse_entry_param entry = MakeEntry(entry_attributes.value_or(Attributes{}), inode_.value(), 0);
    owner_.session().ReplyWithDirectHandle(request, std::exchange(handle_, 0), entry_attributes ? &entry : nullptr);
    return {};
  }

 private:
  LiveFileSystem& owner_;
  InodeId inode_;
  uint64_t handle_;
  OpenFile* file_ = nullptr;
};

std::shared_ptr<OpenFile> LiveFileSystem::FindOpenFile(fuse_ino_t node) const {
  const auto found = open_files_.find(InodeId(node));
  return found != open_files_.end() ? found->second : nullptr;
}

Task<> LiveFileSystem::DrainWrites(fuse_ino_t node) {
  if (const auto file = FindOpenFile(node)) co_await file->DrainWrites();
}

Task<> LiveFileSystem::RecordExtension(fuse_ino_t node) {
  return baselines_.RecordExtension(InodeId(node), std::bind_front(&FuseSession::CountCachedBytes, &session(), node));
}

Task<Status> LiveFileSystem::Create(fuse_req_t request, fuse_ino_t directory, std::string name, mode_t mode,
                                    fuse_file_info file) {
  CreateInode creation = MakeCreation(request, directory, name, mode);
  creation.is_open_for_writing = IsWritable(file.flags);
  for (int attempt = 0; attempt < kMaxCreateAttemptCount; ++attempt) {
    const Result<Attributes> created = co_await MutateInode(request, creation);
    if (created.ok()) {
      PendingHandle handle(*this, created->inode, file.flags);
      if (creation.is_open_for_writing) handle.file().MarkUnfinished(fuse_req_ctx(request)->pid);
      co_return handle.Reply(request, *created);
    }
    if (created.code() != ErrorCode::kAlreadyExists || (file.flags & O_EXCL) != 0) co_return created.status();

    // Another host has created the name since the kernel's lookup.
    const auto existing = co_await client_.reader().Ask(LookupQuery{InodeId(directory), name});
    if (existing.code() == ErrorCode::kNotFound) continue;
    ROWAN_CO_RETURN_IF_ERROR(existing);
    // The kernel checks no permissions after CREATE. After ESTALE it repeats the path walk, with all its checks.
    if (!S_ISREG(existing->mode) || !IsOpenAllowedByMode(request, *existing, file.flags)) break;
    co_return co_await OpenExisting(request, existing->inode, file.flags, *existing);
  }
  co_return MakeError(ErrorCode::kStale);
}

// The kernel has just fetched the attributes for its permission check, so a plain open needs no round trip.
Task<Status> LiveFileSystem::Open(fuse_req_t request, fuse_ino_t node, fuse_file_info file) {
  return OpenExisting(request, InodeId(node), file.flags, std::nullopt);
}

Task<Status> LiveFileSystem::OpenExisting(fuse_req_t request, InodeId inode, int flags,
                                          std::optional<Attributes> entry_attributes) {
  if (IsSquashedRoot(request)) {
    ROWAN_CO_RETURN_IF_ERROR(co_await CheckNobodyAccess(inode.value(), GetRequiredBits(flags)));
  }
  PendingHandle handle(*this, inode, flags);
  if ((flags & O_TRUNC) != 0) {
    ROWAN_CO_RETURN_IF_ERROR(
        co_await handle.file().Truncate(fuse_req_ctx(request)->pid, IsWritable(flags), !IsCallerPrivileged(request)));
    if (entry_attributes) entry_attributes->size = 0;
  }
  co_return handle.Reply(request, entry_attributes);
}

Task<Status> LiveFileSystem::Read(fuse_req_t request, fuse_ino_t node, size_t size, off_t offset, fuse_file_info file) {
  // Only a direct read has a lock owner.
  if (file.lock_owner != 0) return FileSystem::Read(request, node, size, offset, file);
  if (const auto open_file = FindOpenFile(node)) open_file->RecordPageFault(fuse_req_ctx(request)->pid, file.fh);
  return ReadPages(request, node, size, offset);
}

Task<Status> LiveFileSystem::ReadPages(fuse_req_t request, fuse_ino_t node, size_t size, off_t offset) {
  const InodeId inode(node);
  const ByteRange range{static_cast<uint64_t>(offset), size};
  const auto open_file = FindOpenFile(node);
  if (open_file) {
    open_file->MarkPageCached();
    if (open_file->needs_mapping_lock() &&
        co_await MayHaveSharedWritableMapping(session().runtime(), fuse_req_ctx(request)->pid, inode)) {
      ROWAN_CO_RETURN_IF_ERROR(co_await open_file->AcquireMappingLock());
    }
    if (open_file->has_writable_handles()) {
      co_await baselines_.PrepareRead(inode, range);
    }
  }
  ROWAN_CO_ASSIGN_OR_RETURN(const BufferList data, co_await ReadFully(node, size, offset));
  // Each open empties the page cache, so no page that precedes the first writable handle can become dirty.
  if (open_file && open_file->has_writable_handles()) {
    baselines_.RecordRead(inode, range, data);
  }
  co_return ReplyData(request, data);
}

Task<Status> LiveFileSystem::WritePages(OpenFile& file, WriteData write, Buffer data) {
  const std::string mask = baselines_.ComputeChangeMask(write.inode, write.offset, data.view());
  co_await file.BeginChange(/*thread_id=*/0);
  Status status = co_await file.Flush();
  if (status.ok()) {
    status = co_await WriteMaskedBytes(client_, write, data, mask);
  }
  if (status.ok()) {
    baselines_.RecordWrite(write.inode, write.offset, data.view());
  } else {
    baselines_.RecordFailedWrite(write.inode, write.offset, mask);
    file.RecordFailure(UnfinishedCause::kWriteFailed);
  }
  co_return status;
}

Task<Status> LiveFileSystem::Write(fuse_req_t request, fuse_ino_t node, Buffer data, off_t offset,
                                   fuse_file_info file) {
  const size_t size = data.size();
  // `writepage` marks the pages of a shared mapping, which have their offsets whatever the handle's flags are.
  const WriteData write{.inode = InodeId(node),
                        .offset = static_cast<uint64_t>(offset),
                        .is_append = !file.writepage && (file.flags & O_APPEND) != 0,
                        .clears_privilege_bits = !IsCallerPrivileged(request)};
  const bool is_deferred = uses_write_back_ && (file.flags & (O_DSYNC | O_DIRECT)) == 0;
  const auto open_file = FindOpenFile(node);
  if (file.writepage) {
    ROWAN_CO_RETURN_IF_ERROR(co_await WritePages(*open_file, write, std::move(data)));
  } else {
    ROWAN_CO_RETURN_IF_ERROR(
        co_await open_file->Write(fuse_req_ctx(request)->pid, write, std::move(data), is_deferred));
  }
  fuse_reply_write(request, size);
  co_return Status{};
}

Task<Status> LiveFileSystem::Allocate(fuse_req_t request, fuse_ino_t node, int mode, off_t offset, off_t length,
                                      fuse_file_info) {
  constexpr int kZeroingModes = FALLOC_FL_PUNCH_HOLE | FALLOC_FL_ZERO_RANGE;
  if ((mode & ~(kZeroingModes | FALLOC_FL_KEEP_SIZE)) != 0) co_return MakeError(ErrorCode::kNotSupported);
  if ((mode & FALLOC_FL_KEEP_SIZE) == 0) co_await RecordExtension(node);
  const auto open_file = FindOpenFile(node);
  co_await open_file->DrainWrites();
  co_await open_file->BeginChange(fuse_req_ctx(request)->pid);
  const AllocateRange allocation{.inode = InodeId(node),
                                 .range = {static_cast<uint64_t>(offset), static_cast<uint64_t>(length)},
                                 .punches_hole = (mode & kZeroingModes) != 0,
                                 .extends_size = (mode & FALLOC_FL_KEEP_SIZE) == 0,
                                 .clears_privilege_bits = !IsCallerPrivileged(request)};
  ROWAN_CO_RETURN_IF_ERROR(co_await Mutate(request, allocation));
  // The kernel would zero a part of a page in place, which would then differ from its baseline.
  if (allocation.punches_hole && open_file->is_page_cached()) {
    co_await session().InvalidateContent(node, allocation.range);
  }
  co_return ReplySuccess(request);
}

Task<Status> LiveFileSystem::CopyFileRange(fuse_req_t request, fuse_ino_t source, off_t source_offset, fuse_file_info,
                                           fuse_ino_t target, off_t target_offset, fuse_file_info, size_t length,
                                           int /*flags*/) {
  const auto target_file = FindOpenFile(target);
  co_await DrainWrites(source);
  co_await target_file->DrainWrites();
  co_await target_file->BeginChange(fuse_req_ctx(request)->pid);
  const CopyRange copy{.source_inode = InodeId(source),
                       .source_range = {static_cast<uint64_t>(source_offset), std::min(length, kMaxCopyBytes)},
                       .target_inode = InodeId(target),
                       .target_offset = static_cast<uint64_t>(target_offset),
                       .clears_privilege_bits = !IsCallerPrivileged(request)};
  Result<MutationResult> copied = co_await client_.Mutate(copy);
  // After EINVAL, programs copy with read and write.
  if (!copied.ok() && copied.code() != ErrorCode::kInvalidArgument)
    target_file->RecordFailure(UnfinishedCause::kWriteFailed);
  ROWAN_CO_ASSIGN_OR_RETURN(const MutationResult result, std::move(copied));
  if (result.range.length == length) std::ignore = co_await RefreshCachedSize(source, source_offset + length);
  fuse_reply_write(request, result.range.length);
  co_return Status{};
}

// The kernel ends a copy at the size that it last saw, without a request. Only storing data raises that size, which
// must not race with a mapping's changes.
Task<Status> LiveFileSystem::RefreshCachedSize(fuse_ino_t node, uint64_t known_size) {
  const InodeId inode(node);
  ROWAN_CO_ASSIGN_OR_RETURN(const Attributes attributes, co_await client_.reader().Ask(GetAttributesQuery{inode}));
  if (attributes.size <= known_size) co_return Status{};
  const uint64_t offset = attributes.size - 1;
  ROWAN_CO_ASSIGN_OR_RETURN(const BufferList last_byte, co_await client_.reader().Read(inode, {offset, 1}));
  if (last_byte.empty() || FindOpenFile(node)->is_page_cached()) co_return Status{};
  co_await session().ExtendCachedSize(node, offset, last_byte.Flatten().view().front());
  co_return Status{};
}

// FOPEN_NOFLUSH is not an option even for readers: FLUSH is the only notice that a process's fcntl locks have ended.
Task<Status> LiveFileSystem::Flush(fuse_req_t request, fuse_ino_t node, fuse_file_info file) {
  const auto open_file = FindOpenFile(node);
  open_file->RecordDescriptorClose(fuse_req_ctx(request)->pid);
  ROWAN_CO_RETURN_IF_ERROR(co_await open_file->ReleaseProcessLocks(file.lock_owner));
  co_return co_await Sync(request, node, 0, file);
}

Task<Status> LiveFileSystem::Sync(fuse_req_t request, fuse_ino_t node, int /*is_data_only*/, fuse_file_info) {
  const auto open_file = FindOpenFile(node);
  ROWAN_CO_RETURN_IF_ERROR(co_await open_file->Flush());
  co_return ReplySuccess(request);
}

Task<Status> LiveFileSystem::Release(fuse_req_t request, fuse_ino_t node, fuse_file_info file) {
  co_await RemoveHandle(InodeId(node), file.fh);
  co_return ReplySuccess(request);
}

Task<> LiveFileSystem::RemoveHandle(InodeId inode, uint64_t handle) {
  const auto file = FindOpenFile(inode.value());
  co_await file->RemoveHandle(handle);
  if (!file->has_writable_handles()) {
    baselines_.ForgetFile(inode);
  }
  if (!file->has_handles()) open_files_.erase(inode);
}

Task<Status> LiveFileSystem::TestRangeLock(fuse_req_t request, fuse_ino_t node, fuse_file_info file,
                                           struct flock range) {
  const auto open_file = FindOpenFile(node);
  ROWAN_CO_ASSIGN_OR_RETURN(const FileLock conflict,
                            co_await open_file->TestLock(ConvertToFileLock(range, file.lock_owner)));
  range = ConvertToFlock(conflict);
  fuse_reply_lock(request, &range);
  co_return Status{};
}

Task<Status> LiveFileSystem::SetRangeLock(fuse_req_t request, fuse_ino_t node, fuse_file_info file, struct flock range,
                                          int waits) {
  return AcquireLock(request, node, file.fh, ConvertToFileLock(range, file.lock_owner), waits != 0);
}

Task<Status> LiveFileSystem::SetFlock(fuse_req_t request, fuse_ino_t node, fuse_file_info file, int operation) {
  const FileLock lock{.type = (operation & LOCK_SH) != 0   ? LockType::kShared
                              : (operation & LOCK_EX) != 0 ? LockType::kExclusive
                                                           : LockType::kUnlocked,
                      .is_flock = true,
                      .owner = file.lock_owner,
                      .process_id = static_cast<uint32_t>(fuse_req_ctx(request)->pid)};
  return AcquireLock(request, node, file.fh, lock, (operation & LOCK_NB) == 0);
}

Task<Status> LiveFileSystem::AcquireLock(fuse_req_t request, fuse_ino_t node, uint64_t handle, FileLock lock,
                                         bool waits) {
  const auto open_file = FindOpenFile(node);
  // Invalidation also writes the dirty pages. So a mapping's changes precede an unlock or a downgrade, and the previous
  // holder's changes are in the mapping once a lock is granted.
  if (lock.type != LockType::kExclusive && open_file->is_page_cached()) co_await session().InvalidateContent(node);
  while (true) {
    const Status status = co_await open_file->SetLock(lock, handle);
    if (status.ok() && lock.type != LockType::kUnlocked && open_file->is_page_cached()) {
      co_await session().InvalidateContent(node);
    }
    if (status.ok()) co_return ReplySuccess(request);
    if (status.code != ErrorCode::kWouldBlock || !waits) co_return status;
    ROWAN_CO_RETURN_IF_ERROR(
        co_await open_file->WaitForLock(lock, [request] { return fuse_req_interrupted(request) != 0; }));
  }
}

Task<Status> LiveFileSystem::Shutdown() {
  co_await JoinWithTimeout(runtime(), handle_removals_, kShutdownTimeout);
  handle_removals_.Cancel();
  std::vector<Task<Status>> flushes;
  for (const auto& [inode, file] : open_files_) flushes.push_back(file->Flush());
  const std::vector<Status> flush_statuses = co_await RunAll(std::move(flushes));
  // A forced unmount ends the connection just as a regular one does, so only a RELEASE proves that a file was closed.
  const auto finish = [](OpenFile& file) -> Task<> { std::ignore = co_await file.Finish(); };
  TaskGroup closes;
  for (const auto& [inode, file] : open_files_) {
    if (!file->has_writable_handles()) closes.Spawn(finish(*file));
  }
  co_await JoinWithTimeout(runtime(), closes, kShutdownTimeout);
  for (const Status& status : flush_statuses) ROWAN_CO_RETURN_IF_ERROR(status);
  co_return Status{};
}

}  // namespace rowan
