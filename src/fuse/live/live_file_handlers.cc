// The handlers of LiveFileSystem that open, close and lock files. The kernel sends RELEASE only after all other
// requests on a handle have ended, so FindOpenFile finds the file of any request that names a handle.
#include <absl/cleanup/cleanup.h>
#include <sys/file.h>

#include "base/log.h"
#include "fuse/caller/caller.h"
#include "fuse/live/live_file_system.h"

namespace rowan {
namespace {

// Each further attempt needs another host to have created and removed the name in between.
constexpr int kMaxCreateAttemptCount = 64;
constexpr Duration kShutdownTimeout = 5s;
constexpr Duration kCloseRetryInterval = 1s;
constexpr Duration kReplyPollInterval = 10ms;
// Well below the kernel's limit on background requests, which RELEASE shares with the reads and writes of pages.
constexpr size_t kMaxWaitingReleaseCount = 256;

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
  // A handle is its request's id, so a successor that repeats the request adds no second one.
  PendingHandle(LiveFileSystem& owner, InodeId inode, int flags)
      : owner_(owner), inode_(inode), handle_(current_task_context) {
    std::shared_ptr<OpenFile>& file = owner.open_files_[inode];
    if (!file) file = std::make_shared<OpenFile>(owner.connection(), owner.client_, inode);
    file->AddHandle(handle_, IsWritable(flags));
    file_ = file.get();
    owner.kernel_permissions_.AddHandle(inode, handle_);
  }
  PendingHandle(const PendingHandle&) = delete;
  PendingHandle& operator=(const PendingHandle&) = delete;
  ~PendingHandle() {
    if (handle_ != 0) owner_.handle_removals_.Spawn(owner_.RemoveHandle(inode_, handle_));
  }

  uint64_t id() const { return handle_; }
  OpenFile& file() const { return *file_; }
  void RecordWritableCreation(pid_t thread_id) {
    file_->RecordCreation(thread_id);
    is_marked_by_creation_ = true;
  }

  // Replies to CREATE if `has_entry`, and otherwise to OPEN.
  Task<Status> Reply(fuse_req_t request, Attributes attributes, int flags, bool has_entry) {
    // smbd opens each file with O_NONBLOCK, on its first thread.
    if (const pid_t thread_id = fuse_req_ctx(request)->pid;
        (flags & O_NONBLOCK) != 0 && owner_.inspector().IsSambaServer(thread_id)) {
      file_->RecordSambaHandle(handle_, thread_id);
    }
    if (IsWritable(flags)) co_await owner_.HoldSuperblock(handle_);
    ROWAN_CO_ASSIGN_OR_RETURN(const bool is_cached, co_await owner_.mappable_files_.PrepareOpen(
                                                        *file_, handle_, IsWritable(flags), attributes, has_entry));
    // The cache lock of a mappable file refuses a commit too.
    if (IsWritable(flags) && GetBranchTag(inode_) && !is_cached && !is_marked_by_creation_) {
      ROWAN_CO_RETURN_IF_ERROR(co_await MarkFileOfTransaction());
    }
    auto usage = InodeWatcher::Usage::FromOpenFlags(flags);
    usage.is_readable &= !is_cached;
    attributes = co_await owner_.watcher_.PrepareOpen(attributes, usage);
    owner_.watcher_.AddHandle(inode_, handle_, usage, attributes);
    if (is_cached && has_entry) co_await owner_.page_cache_.PrepareBindingReply(attributes);
    const bool keeps_pages =
        is_cached || co_await owner_.page_cache_.PrepareOpen(attributes, handle_, flags, fuse_req_ctx(request)->pid);
    const fuse_entry_param entry = MakeEntry(attributes, owner_.nodes_.GetNode(inode_), 0);
    file_->ConfirmHandle(handle_);
    owner_.connection().ReplyWithHandle(
        request, {.direct_io = !is_cached, .keep_cache = keeps_pages, .fh = std::exchange(handle_, 0)},
        has_entry ? &entry : nullptr);
    co_return Status{};
  }

 private:
  // Any host can commit the transaction, and must not while this file may be about to be written.
  Task<Status> MarkFileOfTransaction() {
    if (owner_.client_.feature_version() < kFeatureVersion6) co_return Status{};
    co_await file_->BeginChange(/*thread_id=*/0);
    // An empty allocation marks the file, and is no change. kBusy comes from another host's cache lock.
    const Status status = (co_await owner_.client_.Mutate(AllocateRange{inode_})).status();
    co_return status.code == ErrorCode::kBusy ? Status() : status;
  }

  LiveFileSystem& owner_;
  InodeId inode_;
  uint64_t handle_;
  OpenFile* file_ = nullptr;
  bool is_marked_by_creation_ = false;
};

Task<> LiveFileSystem::HoldSuperblock(uint64_t handle) {
  if (superblock_holds_.contains(handle)) co_return;
  std::shared_ptr<void> hold = co_await connection().HoldSuperblock();
  superblock_holds_[handle] = std::move(hold);
}

void LiveFileSystem::InheritOpenFiles() {
  for (RetainedRecord& record : client_.retained_memory()->TakeInheritedRecords(RecordKind::kOpenFile)) {
    if (!OpenFile::IsRecordNeeded(record)) continue;
    const auto file = std::make_shared<OpenFile>(connection(), client_, std::move(record));
    const bool is_cached = mappable_files_.RestoreFile(*file);
    for (const auto& [handle, is_writable] : file->handles()) {
      if (!is_cached) page_cache_.RestoreHandle(file->inode(), handle, is_writable);
      kernel_permissions_.AddHandle(file->inode(), handle);
      watcher_.AddHandle(file->inode(), handle, {.is_readable = !is_cached, .is_writable = is_writable});
    }
    if (connection().fails_inherited_requests() && file->has_handles()) {
      file->RecordFailure(UnfinishedCause::kWriteFailed);
    }
    open_files_[file->inode()] = file;
    if (!file->has_handles()) ForgetFileIfClosed(*file);
  }
}

void LiveFileSystem::StartRemovalOfUnclaimedHandles() {
  std::vector<std::pair<InodeId, uint64_t>> handles;
  for (const auto& [inode, file] : open_files_) {
    for (const auto& [handle, is_writable] : file->handles()) {
      // The predecessor may have ended between its confirmation and its reply. On a kernel without the interrupt
      // bit, a successor may also repeat a request that has had its reply.
      if (connection().IsUnanswered(handle) && connection().kernel_features().HasInterruptBit()) {
        file->AddHandle(handle, is_writable);
      }
      if (file->IsPending(handle)) handles.emplace_back(inode, handle);
    }
  }
  const uint64_t request_id = std::exchange(current_task_context, 0);
  for (const auto& [inode, handle] : handles) handle_removals_.Spawn(RemoveHandleIfUnclaimed(inode, handle));
  current_task_context = request_id;
}

Task<> LiveFileSystem::RemoveHandleIfUnclaimed(InodeId inode, uint64_t handle) {
  do {
    co_await runtime().Sleep(kReplyPollInterval);
  } while (connection().IsUnanswered(handle));
  const auto file = FindOpenFile(inode.value());
  if (!file || !file->IsPending(handle)) co_return;
  file->RecordFailedOpen(handle);
  co_await RemoveHandle(inode, handle);
}

std::shared_ptr<OpenFile> LiveFileSystem::FindOpenFile(fuse_ino_t node) const {
  const auto found = open_files_.find(InodeId(node));
  return found != open_files_.end() ? found->second : nullptr;
}

bool LiveFileSystem::IsOpenForWriting(InodeId inode) const {
  const auto file = FindOpenFile(inode.value());
  return file && file->has_writable_handles();
}

bool LiveFileSystem::HasOpenWriters(BranchTag tag) const {
  return std::ranges::any_of(open_files_, [tag](const auto& entry) {
    return GetBranchTag(entry.first) == tag &&
           (entry.second->has_writable_handles() || entry.second->has_pending_close());
  });
}

Status LiveFileSystem::CheckHandle(fuse_ino_t node, uint64_t handle) const {
  const auto file = FindOpenFile(node);
  return file ? file->CheckHandle(handle) : Status{};
}

Task<Status> LiveFileSystem::Create(fuse_req_t request, fuse_ino_t directory, std::string name, mode_t mode,
                                    fuse_file_info file) {
  if (IsOpenFileLimitReached() && !client_.mutation_journal().HasInheritedMutation()) {
    co_return ReplyError(request, ENFILE);
  }
  ++creation_count_;
  const absl::Cleanup on_end = [this] { --creation_count_; };
  CreateInode creation = MakeCreation(request, directory, name, mode);
  creation.is_open_for_writing = IsWritable(file.flags);
  creation.is_anonymous = name == kTemporaryFileName;
  for (int attempt = 0; attempt < kMaxCreateAttemptCount; ++attempt) {
    const Result<Attributes> created = co_await client_.reader().RunOpeningCreation(
        InodeWatcher::Usage::FromOpenFlags(file.flags).is_readable, MutateInode(request, creation));
    if (created.ok()) {
      PendingHandle handle(*this, created->inode, file.flags);
      if (creation.is_open_for_writing) handle.RecordWritableCreation(fuse_req_ctx(request)->pid);
      privileges_.RecordCreation(*created);
      mappable_files_.RecordName(created->inode, name);
      co_return co_await handle.Reply(request, *created, file.flags, /*has_entry=*/true);
    }
    if (created.code() != ErrorCode::kAlreadyExists || (file.flags & O_EXCL) != 0) co_return created.status();

    // Another host has created the name since the kernel's lookup.
    const auto existing = co_await client_.reader().RunQuery(LookupQuery{creation.directory, name});
    if (existing.code() == ErrorCode::kNotFound) continue;
    ROWAN_CO_RETURN_IF_ERROR(existing);
    // After ESTALE the kernel repeats the path walk, but only once.
    if (!S_ISREG(existing->mode)) break;
    mappable_files_.RecordName(existing->inode, name);
    co_return co_await OpenInsteadOfCreating(request, creation.directory, *existing, file.flags);
  }
  co_return MakeError(ErrorCode::kStale);
}

Task<Status> LiveFileSystem::OpenInsteadOfCreating(fuse_req_t request, InodeId directory, Attributes file, int flags) {
  Caller caller = GetCaller(request);
  const bool needs_truncation = (flags & O_TRUNC) != 0 && file.size > 0;
  const Status permission = co_await permissions_.CheckOpenInsteadOfCreation(caller, directory, file, flags);
  // The kernel knows the caller's groups, and decides when it repeats the call.
  if (permission.code == ErrorCode::kPermissionDenied && !caller.HasKnownGroups()) {
    co_return MakeError(ErrorCode::kStale);
  }
  ROWAN_CO_RETURN_IF_ERROR(permission);
  kernel_permissions_.RecordReply(file, open_files_.contains(file.inode));
  PendingHandle handle(*this, file.inode, flags);
  handle.file().RecordOpener(handle.id(), inspector().FindProcess(caller.thread_id()));
  if (needs_truncation) pending_truncations_.Add(caller.thread_id(), file.inode, handle.id());
  co_return co_await handle.Reply(request, file, flags, /*has_entry=*/true);
}

Task<Status> LiveFileSystem::Open(fuse_req_t request, fuse_ino_t node, fuse_file_info file) {
  ROWAN_CO_RETURN_IF_ERROR(CheckPidNamespace(request));
  Caller caller = GetCaller(request);
  ROWAN_CO_ASSIGN_OR_RETURN(
      const Attributes attributes,
      nfs_listings_.ReplaceIfRemoved(
          caller.thread_id(), InodeId(node),
          co_await resolver_.AnswerOpen(caller, InodeId(node), file.flags, open_files_.contains(InodeId(node)))));
  if (IsOpenFileLimitReached() && !open_files_.contains(attributes.inode)) co_return ReplyError(request, ENFILE);
  PendingHandle handle(*this, attributes.inode, file.flags);
  co_return co_await handle.Reply(request, attributes, file.flags, /*has_entry=*/false);
}

Task<Result<Attributes>> LiveFileSystem::TruncateForOpen(fuse_req_t request, Attributes file) {
  Caller caller = GetCaller(request);
  ROWAN_CO_ASSIGN_OR_RETURN(const bool clears_privilege_bits, co_await privileges_.PrepareChange(caller, file));
  if (clears_privilege_bits) ROWAN_CO_RETURN_IF_ERROR(co_await privileges_.RemoveSetgid(caller, file));
  const SetAttributes change{.inode = file.inode,
                             .size = 0,
                             .sets_modification_time_to_now = true,
                             .is_open_for_writing = IsOpenForWriting(file.inode),
                             .clears_privilege_bits = clears_privilege_bits};
  ROWAN_CO_ASSIGN_OR_RETURN(const Attributes attributes, co_await CommitAttributes(request, change));
  if (change.is_open_for_writing) FindOpenFile(file.inode.value())->ExpectDescriptor();
  co_return attributes;
}

Task<Result<Attributes>> LiveFileSystem::CommitAttributes(fuse_req_t request, SetAttributes change) {
  const auto open_file = FindOpenFile(change.inode.value());
  // The SETATTR of O_TRUNC names no handle, and so looks like that of `truncate`. In the latter case the last writer
  // may close the file meanwhile, and then the removal of this handle finishes it.
  std::optional<PendingHandle> handle;
  if (change.size == 0 && !change.is_open_for_writing && IsOpenForWriting(change.inode)) {
    handle.emplace(*this, change.inode, O_WRONLY);
    change.is_open_for_writing = true;
  }
  const bool marks_file = open_file && change.is_open_for_writing;
  if (marks_file) co_await open_file->BeginChange(fuse_req_ctx(request)->pid);
  if (handle) open_file->ForgetUnclosedWriter(fuse_req_ctx(request)->pid);
  // An open that fails sends no FLUSH, and its truncation may still apply.
  absl::Cleanup on_unknown_outcome = [&] {
    if (marks_file) open_file->RecordFailure(UnfinishedCause::kWriteFailed);
  };
  const Result<Attributes> attributes = co_await MutateInode(request, change);
  if (attributes.code() != ErrorCode::kOutcomeUnknown) std::move(on_unknown_outcome).Cancel();
  if (attributes.ok() && open_file && change.size == 0) open_file->ClearFailure();
  co_return attributes;
}

// FOPEN_NOFLUSH is not an option even for readers: FLUSH is the only notice that a process's fcntl locks have ended.
Task<Status> LiveFileSystem::Flush(fuse_req_t request, fuse_ino_t node, fuse_file_info file) {
  const auto open_file = FindOpenFile(node);
  const pid_t thread_id = fuse_req_ctx(request)->pid;
  co_await open_file->RecordDescriptorClose(thread_id, file.fh, nodes_.GetNode(open_file->inode()));
  co_await lock_waiters_.RecordClose(inspector(), file.fh, file.lock_owner);
  ROWAN_CO_RETURN_IF_ERROR(co_await open_file->RemoveProcessLocks(file.lock_owner));
  if (open_file->IsWritable(file.fh)) {
    ROWAN_CO_RETURN_IF_ERROR(co_await SaveChanges(request, *open_file, file.fh));
    ROWAN_CO_RETURN_IF_ERROR(open_file->CheckPageWrites(file.fh));
    co_await HoldSuperblock(file.fh);  // A predecessor may have opened it.
    co_await open_file->UnchargeIfNameless();
  }
  co_await open_file->AnnounceFlockClose(file.fh);
  co_return ReplySuccess(request);
}

Task<Status> LiveFileSystem::Sync(fuse_req_t request, fuse_ino_t node, int /*is_data_only*/, fuse_file_info file) {
  const auto open_file = FindOpenFile(node);
  open_file->ForgetPageWriteError(file.fh);
  open_file->RecordSync();
  ROWAN_CO_RETURN_IF_ERROR(co_await SaveChanges(request, *open_file, file.fh));
  co_return ReplySuccess(request);
}

Task<Status> LiveFileSystem::SaveChanges(fuse_req_t request, OpenFile& file, uint64_t handle) {
  page_cache_.RecordWriterReturn(file.inode(), fuse_req_ctx(request)->pid);
  ROWAN_CO_RETURN_IF_ERROR(co_await file.Flush());
  co_return file.CheckHandle(handle);
}

Task<Status> LiveFileSystem::ReleaseFile(fuse_req_t request, fuse_ino_t node, fuse_file_info file) {
  const auto open_file = FindOpenFile(node);
  if (release_count_ >= kMaxWaitingReleaseCount && open_file && open_file->HasSignaledWriters(file.fh)) {
    open_file->AddHandle(file.fh, /*is_writable=*/true);  // A successor removes a pending handle.
    const uint64_t request_id = std::exchange(current_task_context, 0);
    handle_removals_.Spawn(RemoveHandle(InodeId(node), file.fh));
    current_task_context = request_id;
    co_return ReplySuccess(request);
  }
  ++release_count_;
  const absl::Cleanup on_end = [this] { --release_count_; };
  co_await RemoveHandle(InodeId(node), file.fh);
  co_return ReplySuccess(request);
}

Task<> LiveFileSystem::RemoveHandle(InodeId inode, uint64_t handle) {
  superblock_holds_.erase(handle);
  pending_truncations_.Remove(handle);
  kernel_permissions_.RemoveHandle(inode, handle);
  watcher_.RemoveHandle(inode, handle);
  const auto file = FindOpenFile(inode.value());
  if (!file) co_return;  // The predecessor has removed it.
  page_cache_.RemoveHandle(inode, handle);
  mappable_files_.RemoveHandle(inode, handle);
  co_await file->RemoveHandle(handle);
  ForgetFileIfClosed(*file);
}

void LiveFileSystem::ForgetFileIfClosed(OpenFile& file) {
  const InodeId inode = file.inode();
  if (file.has_pending_close() || file.has_pending_unlocks()) {
    refused_closes_.insert(inode);
    if (close_retries_.size() > 0) return;
    const uint64_t request_id = std::exchange(current_task_context, 0);
    close_retries_.Spawn(RepeatRefusedCloses());
    current_task_context = request_id;
  } else if (!file.has_handles() && FindOpenFile(inode.value()).get() == &file) {
    file.EraseRecord();
    open_files_.erase(inode);
  }
}

// A demotion or the loss of the write grant can last for days, so no RELEASE waits for its end. Either refuses all
// closes alike, so one attempt per interval suffices.
Task<> LiveFileSystem::RepeatRefusedCloses() {
  for (InodeId inode; !refused_closes_.empty();) {
    const auto next = refused_closes_.upper_bound(inode);
    inode = next != refused_closes_.end() ? *next : *refused_closes_.begin();
    const auto file = FindOpenFile(inode.value());
    if (file && (!(co_await file->Finish()).ok() || file->has_pending_unlocks())) {
      co_await runtime().Sleep(kCloseRetryInterval);
      continue;
    }
    refused_closes_.erase(inode);
    if (file) ForgetFileIfClosed(*file);
  }
}

Task<Status> LiveFileSystem::TestRangeLock(fuse_req_t request, fuse_ino_t node, fuse_file_info file,
                                           struct flock range) {
  const auto open_file = FindOpenFile(node);
  const uint64_t owner = open_file->GetLockOwner(file.fh, file.lock_owner);
  ROWAN_CO_ASSIGN_OR_RETURN(const FileLock conflict, co_await open_file->TestLock(ConvertToFileLock(range, owner)));
  range = ConvertToFlock(conflict);
  fuse_reply_lock(request, &range);
  co_return Status{};
}

Task<Status> LiveFileSystem::SetRangeLock(fuse_req_t request, fuse_ino_t node, fuse_file_info file, struct flock range,
                                          int waits) {
  const uint64_t owner = FindOpenFile(node)->GetLockOwner(file.fh, file.lock_owner);
  return RunLockCall(request, node, file.fh, ConvertToFileLock(range, owner), waits != 0);
}

Task<Status> LiveFileSystem::SetFlock(fuse_req_t request, fuse_ino_t node, fuse_file_info file, int operation) {
  const FileLock lock{.type = (operation & LOCK_SH) != 0   ? LockType::kShared
                              : (operation & LOCK_EX) != 0 ? LockType::kExclusive
                                                           : LockType::kUnlocked,
                      .is_flock = true,
                      .owner = file.lock_owner,
                      .process_id = static_cast<uint32_t>(fuse_req_ctx(request)->pid)};
  return RunLockCall(request, node, file.fh, lock, (operation & LOCK_NB) == 0);
}

Task<Status> LiveFileSystem::RunLockCall(fuse_req_t request, fuse_ino_t node, uint64_t handle, FileLock lock,
                                         bool waits) {
  if (lock.type != LockType::kUnlocked) ROWAN_CO_RETURN_IF_ERROR(CheckPidNamespace(request));
  const auto file = FindOpenFile(node);
  const auto call = file->BeginLockCall(lock);
  // It follows the reply. A successor repeats an unanswered request, and may answer it from the mutation journal.
  absl::Cleanup undo = [&, request_id = current_task_context] {
    if (!connection().IsUnanswered(request_id)) file->UndoLockCall(*call);
  };
  const Result<int> result = co_await AcquireLock(request, node, handle, lock, waits);
  const int error = result.ok() ? *result : ConvertToErrno(result.code());
  if (error == 0) std::move(undo).Cancel();
  if (error == EIO) LogWarning("a lock call on inode {} failed with EIO: {}", file->inode(), result.status());
  co_return ReplyError(request, error);
}

Task<Result<int>> LiveFileSystem::AcquireLock(fuse_req_t request, fuse_ino_t node, uint64_t handle, FileLock lock,
                                              bool waits) {
  const auto open_file = FindOpenFile(node);
  const auto waiter = std::make_shared<LockWaiters::Waiter>(waits ? fuse_req_ctx(request)->pid : 0, lock.owner);
  const auto registration = lock_waiters_.AddWaiter(handle, waiter);
  bool needs_inspection = !lock.is_flock && waiter->thread_id != 0;
  while (true) {
    if (waiter->is_descriptor_closed && lock.type != LockType::kUnlocked) co_return EBADF;
    const Status status =
        co_await (lock.is_flock && !waits ? open_file->TryFlock(lock, handle) : open_file->SetLock(lock, handle));
    // Mappings and splices show the previous holder's changes once a lock is granted.
    if (status.ok() && lock.type != LockType::kUnlocked) co_await page_cache_.DropAllPages(InodeId(node));
    if (status.ok() && lock.type != LockType::kUnlocked && watcher_.MayHaveOutdatedContent(InodeId(node))) {
      ROWAN_CO_RETURN_IF_ERROR(co_await page_cache_.RefreshSize(InodeId(node)));
    }
    if (status.ok()) co_return 0;
    if (status.code != ErrorCode::kWouldBlock || !waits) co_return status;
    // The descriptor's FLUSH may have preceded this request, or have gone to a predecessor.
    if (std::exchange(needs_inspection, false)) {
      if (co_await inspector().IsLockDescriptorClosed(waiter->thread_id)) waiter->is_descriptor_closed = true;
    }
    ROWAN_CO_RETURN_IF_ERROR(co_await connection().RunInterruptibly(
        open_file->WaitForLock(lock, [request] { return fuse_req_interrupted(request) != 0; })));
  }
}

Task<> LiveFileSystem::PrepareHandover() {
  watcher_.Stop();
  co_await client_.StopBuffering();
  co_await client_.reader().ReturnLeases();
}

Task<Status> LiveFileSystem::FlushOpenFiles() {
  std::vector<Task<Status>> flushes;
  flushes.reserve(open_files_.size());
  for (const auto& [inode, file] : open_files_) flushes.push_back(file->Flush());
  for (const Status& status : co_await RunAll(std::move(flushes))) ROWAN_CO_RETURN_IF_ERROR(status);
  co_return Status{};
}

Task<Status> LiveFileSystem::Shutdown() {
  watcher_.Stop();
  co_await JoinWithTimeout(runtime(), handle_removals_, kShutdownTimeout);
  handle_removals_.Cancel();
  close_retries_.Cancel();
  const Status flush_status = co_await FlushOpenFiles();
  // A forced unmount ends the connection just as a regular one does, so only a RELEASE proves that a file was closed.
  const auto finish = [](OpenFile& file) -> Task<> { std::ignore = co_await file.Finish(); };
  TaskGroup closes;
  for (const auto& [inode, file] : open_files_) closes.Spawn(finish(*file));
  co_await JoinWithTimeout(runtime(), closes, kShutdownTimeout);
  co_return flush_status;
}

}  // namespace rowan
