// The handlers of LiveFileSystem that read or change the data of open files.
#include <linux/falloc.h>

#include <cerrno>

#include "base/log.h"
#include "client/session/large_allocation.h"
#include "fuse/live/live_file_system.h"
#include "rpc/schema/extents_checksum.h"

namespace rowan {
namespace {

// The reply to COPY_FILE_RANGE has a 32-bit size.
constexpr uint64_t kMaxCopyBytes = kGiB;
// RWF_NOAPPEND, which is newer than Debian 12's headers.
constexpr int kNoAppendFlag = 0x20;

}  // namespace

void LiveFileSystem::StartServing() {
  client_.mutation_journal().SetRequestFilter(std::bind_front(&FuseConnection::IsUnanswered, &connection()));
  watcher_.Start();
  const size_t request_page_count = connection().GetRequestPageCount();
  if (request_page_count >= kMaxRequestPages) return;
  split_reads_.emplace(runtime(), inspector(), client_.reader(), request_page_count,
                       [this](InodeId inode, ByteRange range) { return ReadFully(inode.value(), range); });
  if (connection().is_resuming()) split_reads_->ExpectUnknownFirstParts();
  split_writes_.emplace(inspector(), *client_.retained_memory(), request_page_count);
}

Task<Result<Attributes>> LiveFileSystem::GetPrivileges(InodeId inode) {
  if (const std::optional<Attributes> attributes = page_cache_.FindLastAttributes(inode)) co_return *attributes;
  co_return co_await client_.reader().RunQuery(GetAttributesQuery{inode, /*is_for_traversal=*/true});
}

Task<Result<bool>> LiveFileSystem::RemovePrivileges(fuse_req_t request, InodeId inode) {
  ROWAN_CO_ASSIGN_OR_RETURN(const Attributes file, co_await GetPrivileges(inode));
  Caller caller = GetCaller(request);
  co_return co_await privileges_.PrepareChange(caller, file);
}

Task<Status> LiveFileSystem::RemoveSetgid(fuse_req_t request, InodeId inode) {
  const std::optional<Attributes> last_attributes = page_cache_.FindLastAttributes(inode);
  const auto open_file = FindOpenFile(inode.value());
  if (last_attributes && (last_attributes->mode & S_ISGID) == 0 && !(open_file && open_file->has_shown_setgid())) {
    co_return Status{};
  }
  ROWAN_CO_ASSIGN_OR_RETURN(const Attributes file,
                            co_await client_.reader().RunQuery(GetAttributesQuery{inode, /*is_for_traversal=*/true}));
  Caller caller = GetCaller(request);
  co_return co_await privileges_.RemoveSetgid(caller, file);
}

Task<Status> LiveFileSystem::Read(fuse_req_t request, fuse_ino_t node, size_t size, off_t offset, fuse_file_info file) {
  const CallPart part{
      fuse_req_ctx(request)->pid, InodeId(node), file.fh, {static_cast<uint64_t>(offset), size}, file.flags};
  // Only a direct read has a lock owner.
  return file.lock_owner != 0 && !page_cache_.IsCached(part.inode) ? ReadDirectly(request, part)
                                                                   : ReadPages(request, part);
}

Task<Status> LiveFileSystem::ReadDirectly(fuse_req_t request, CallPart part) {
  ROWAN_CO_RETURN_IF_ERROR(CheckPidNamespace(request));
  ROWAN_CO_ASSIGN_OR_RETURN(const BufferList data, co_await (split_reads_ ? split_reads_->Read(part)
                                                                          : ReadFully(part.inode.value(), part.range)));
  ROWAN_CO_RETURN_IF_ERROR(CheckHandle(part.inode.value(), part.handle));
  if (!data.empty()) {
    co_await page_cache_.PrepareReadReply(part.inode, part.range.offset + data.size());
    ROWAN_CO_RETURN_IF_ERROR(co_await page_cache_.DropPagesOlderThanRead(part.inode, part.range.offset));
  }
  co_return connection().ReplyWithData(request, data);
}

Task<Status> LiveFileSystem::ReadPages(fuse_req_t request, CallPart part) {
  const auto open_file = FindOpenFile(part.inode.value());
  if (open_file && page_cache_.IsCached(part.inode)) open_file->RecordPageFault(part.thread_id, part.handle);
  ROWAN_CO_ASSIGN_OR_RETURN(const BufferList data,
                            co_await page_cache_.ReadPages(part, ReadFully(part.inode.value(), part.range)));
  if (open_file) ROWAN_CO_RETURN_IF_ERROR(open_file->CheckAllHandles());
  co_return connection().ReplyWithData(request, data);
}

Task<Status> LiveFileSystem::Seek(fuse_req_t request, fuse_ino_t node, off_t offset, int whence, fuse_file_info file) {
  std::ignore = co_await client_.Flush(InodeId(node));
  ROWAN_CO_RETURN_IF_ERROR(CheckHandle(node, file.fh));
  if (!MayHaveDirtyPages(InodeId(node))) co_return co_await FileSystem::Seek(request, node, offset, whence, file);
  // Any hole may have a dirty page, so the whole file counts as data.
  ROWAN_CO_ASSIGN_OR_RETURN(const Attributes attributes, co_await FetchAttributes(InodeId(node)));
  if (static_cast<uint64_t>(offset) >= attributes.size) co_return MakeError(ErrorCode::kOutOfRange);
  fuse_reply_lseek(request, whence == SEEK_DATA ? offset : static_cast<off_t>(attributes.size));
  co_return Status{};
}

Task<Status> LiveFileSystem::WritePages(fuse_req_t request, InodeId inode, uint64_t offset, Buffer data) {
  const auto file = FindOpenFile(inode.value());
  const size_t length = data.size();
  const WriteData write{.inode = inode, .offset = offset, .keeps_size = true};
  Status status = co_await file->Flush();
  if (status.ok()) status = (co_await client_.Write(write, std::move(data))).status();
  if (!status.ok()) {
    file->RecordPageWriteError(status.code);
    // The kernel keeps the refused page as clean, while the reader that caused kBusy has the saved content.
    if (status.code == ErrorCode::kBusy) file->FailHandles();
    co_return status;
  }
  fuse_reply_write(request, length);
  co_return Status{};
}

Task<Status> LiveFileSystem::Write(fuse_req_t request, fuse_ino_t node, Buffer data, off_t offset,
                                   fuse_file_info file) {
  const CallPart part{
      fuse_req_ctx(request)->pid, InodeId(node), file.fh, {static_cast<uint64_t>(offset), data.size()}, file.flags};
  if (file.writepage) co_return co_await WritePages(request, part.inode, part.range.offset, std::move(data));
  // The kernel has the true size of a cached file, and may send one append as several requests.
  const bool is_cached = page_cache_.IsCached(part.inode);
  WriteData write{
      .inode = part.inode, .offset = part.range.offset, .is_append = (file.flags & O_APPEND) != 0 && !is_cached};
  // A write through a cached handle holds the locks of its inode and of a partial page, which the update's probe may
  // need.
  if (!is_cached) co_await kernel_permissions_.WaitForUpdate(part.inode);
  Caller caller = GetCaller(request);
  ROWAN_CO_ASSIGN_OR_RETURN(const Attributes privileges, co_await GetPrivileges(part.inode));
  ROWAN_CO_RETURN_IF_ERROR(co_await privileges_.PrepareWrite(caller, privileges, write));
  const bool is_deferred = (file.flags & (O_DSYNC | O_DIRECT)) == 0 && !write.removes_capabilities;
  const uint64_t update_count = watcher_.update_count();
  const auto commit = std::bind_front(&LiveFileSystem::WriteDirectly, this, part, write, is_deferred);
  const auto change = [&]() -> Task<Status> {
    ROWAN_CO_RETURN_IF_ERROR(co_await (split_writes_ && !is_cached ? split_writes_->Write(part, std::move(data), commit)
                                                                   : commit(std::move(data))));
    co_return write.clears_privilege_bits ? co_await RemoveSetgid(request, part.inode) : Status{};
  };
  ROWAN_CO_RETURN_IF_ERROR(co_await page_cache_.RunWrite(part, change()));
  watcher_.WatchWriteReply(connection(), part.inode, part.range.offset + part.range.length, update_count);
  fuse_reply_write(request, part.range.length);
  co_return Status{};
}

// A request shows the handle's O_APPEND, but not the RWF_APPEND or RWF_NOAPPEND of one call. The kernel gives an append
// the offset of its own file size, so a call without O_APPEND is examined only if it may have that offset.
Task<Status> LiveFileSystem::WriteDirectly(CallPart part, WriteData write, bool is_deferred, Buffer data) {
  const auto open_file = FindOpenFile(write.inode.value());
  const pid_t thread_id = part.thread_id;
  const bool has_append_handle = write.is_append;
  const bool may_continue_append = !has_append_handle && open_file->MayContinueAppend(write.offset);
  const bool may_be_at_end = may_continue_append || page_cache_.MayBeKernelSize(write.inode, write.offset);
  const bool is_ambiguous = may_be_at_end && !write.is_append;
  Status status = MakeError(ErrorCode::kConflict);
  if (is_ambiguous) {
    WriteData write_at_end = write;
    write_at_end.expected_size = write.offset;
    status = co_await open_file->Write(thread_id, write_at_end, data, is_deferred);
  }
  if (status.code == ErrorCode::kConflict && (may_be_at_end || has_append_handle)) {
    const SystemCall call = co_await inspector().FindSystemCall(thread_id, WaitingRequest::kTransfer);
    if (call.kind == CallKind::kWrite && (call.flags & (RWF_APPEND | kNoAppendFlag)) != 0) {
      write.is_append = (call.flags & RWF_APPEND) != 0;
    }
    if (call.kind == CallKind::kUnknown && is_ambiguous) {
      status = co_await WriteHiddenCallAtEnd(thread_id, write, is_deferred, data);
      if (status.code == ErrorCode::kConflict) {
        open_file->SetLastAppend(std::nullopt);
        ROWAN_CO_RETURN_IF_ERROR(co_await page_cache_.RefuseAmbiguousWrite(part));
      }
    }
  }
  const uint64_t kernel_end_offset = write.offset + data.size();
  const bool may_have_append_flag = !has_append_handle && (status.ok() || write.is_append);
  if (status.code == ErrorCode::kConflict) {
    status = co_await open_file->Write(thread_id, write, std::move(data), is_deferred);
  }
  RecordRefusal(status);
  ROWAN_CO_RETURN_IF_ERROR(status);
  const ByteRange kernel_range{write.offset, kernel_end_offset - write.offset};
  open_file->SetLastAppend(may_have_append_flag ? std::optional(kernel_range) : std::nullopt);
  // The kernel would crop a mapped store to an append that has followed another host's.
  if (write.is_append && open_file->write_end_offset() > kernel_end_offset) {
    co_await page_cache_.PrepareReadReply(write.inode, open_file->write_end_offset());
  }
  if (write.is_append) co_await watcher_.RecordAppend(write.inode, part.handle);
  co_await watcher_.ReplaceReturnedLeases();
  co_return Status{};
}

Task<Status> LiveFileSystem::WriteHiddenCallAtEnd(pid_t thread_id, WriteData write, bool is_deferred, Buffer data) {
  const auto open_file = FindOpenFile(write.inode.value());
  write.expected_extents_checksum = ComputeExtentsChecksum({});
  // A later part of a call that is no append may have extended the file first, or a predecessor's attempt may have.
  if ((page_cache_.HasParallelWrites(write.inode) && !append_parts_.MayBeAppend()) ||
      client_.mutation_journal().HasInheritedMutation()) {
    co_return co_await open_file->Write(thread_id, write, std::move(data), is_deferred);
  }
  co_return MakeError(ErrorCode::kConflict);
}

// Nothing can be reserved, but a program that allocates in order to fail early is told what cannot fit now.
Task<Status> LiveFileSystem::CheckQuota(InodeId inode, uint64_t length) {
  ROWAN_CO_ASSIGN_OR_RETURN(const VolumeUsage usage, co_await client_.reader().RunQuery(GetUsageQuery{}));
  if (usage.quota_bytes == 0 || usage.used_bytes + length <= usage.quota_bytes) co_return Status{};
  ROWAN_CO_ASSIGN_OR_RETURN(const Attributes file, co_await FetchAttributes(inode));
  const uint64_t min_added_bytes = length - std::min(length, file.allocated_bytes);
  if (min_added_bytes == 0 || usage.used_bytes + min_added_bytes <= usage.quota_bytes) co_return Status{};
  co_return MakeError(ErrorCode::kQuotaExceeded);
}

Task<Status> LiveFileSystem::Allocate(fuse_req_t request, fuse_ino_t node, int mode, off_t offset, off_t length,
                                      fuse_file_info) {
  constexpr int kZeroingModes = FALLOC_FL_PUNCH_HOLE | FALLOC_FL_ZERO_RANGE;
  if ((mode & ~(kZeroingModes | FALLOC_FL_KEEP_SIZE)) != 0) co_return MakeError(ErrorCode::kNotSupported);
  AllocateRange allocation{.inode = InodeId(node),
                           .range = {static_cast<uint64_t>(offset), static_cast<uint64_t>(length)},
                           .punches_hole = (mode & kZeroingModes) != 0,
                           .extends_size = (mode & FALLOC_FL_KEEP_SIZE) == 0};
  const auto size_change = page_cache_.BeginSizeChange(allocation.extends_size ? allocation.inode : InodeId());
  if (!allocation.punches_hole) {
    ROWAN_CO_RETURN_IF_ERROR(co_await CheckQuota(allocation.inode, length));
    ROWAN_CO_RETURN_IF_ERROR(co_await CheckLargeAllocation(client_, allocation.inode, allocation.range));
  }
  ROWAN_CO_ASSIGN_OR_RETURN(allocation.clears_privilege_bits, co_await RemovePrivileges(request, allocation.inode));
  ROWAN_CO_RETURN_IF_ERROR(co_await Mutate(request, allocation));
  if (allocation.clears_privilege_bits) ROWAN_CO_RETURN_IF_ERROR(co_await RemoveSetgid(request, allocation.inode));
  // The kernel would zero a part of a page in place, which a pipe may still reference.
  if (allocation.punches_hole) co_await page_cache_.DropAllPages(allocation.inode);
  page_cache_.RecordAllocation(allocation.inode, length, (mode & FALLOC_FL_PUNCH_HOLE) != 0);
  if (allocation.extends_size) co_await page_cache_.PrepareExtension(allocation.inode, offset + length);
  co_return ReplySuccess(request);
}

Task<Status> LiveFileSystem::CopyFileRange(fuse_req_t request, fuse_ino_t source, off_t source_offset,
                                           fuse_file_info source_file, fuse_ino_t target, off_t target_offset,
                                           fuse_file_info, size_t length, int /*flags*/) {
  ROWAN_CO_RETURN_IF_ERROR(CheckHandle(source, source_file.fh));
  CopyRange copy{.source_inode = InodeId(source),
                 .source_range = {static_cast<uint64_t>(source_offset), std::min(length, kMaxCopyBytes)},
                 .target_inode = InodeId(target),
                 .target_offset = static_cast<uint64_t>(target_offset)};
  // After a copy the kernel discards the target's first and last page, with any store to their other bytes. After
  // EOPNOTSUPP it copies by writes instead, which take its pages and size of the source.
  if (page_cache_.IsCached(copy.target_inode)) {
    ROWAN_CO_RETURN_IF_ERROR(co_await page_cache_.RefreshOutdatedFile(copy.source_inode));
    co_return ReplyError(request, EOPNOTSUPP);
  }
  const auto size_change = page_cache_.BeginSizeChange(copy.target_inode);
  ROWAN_CO_ASSIGN_OR_RETURN(copy.clears_privilege_bits, co_await RemovePrivileges(request, copy.target_inode));
  const auto target_file = FindOpenFile(target);
  const uint64_t update_count = watcher_.update_count();
  ROWAN_CO_ASSIGN_OR_RETURN(const MutationResult result, co_await client_.Mutate(copy));
  target_file->RecordResult(result);
  co_await watcher_.ReplaceReturnedLeases();
  if (copy.clears_privilege_bits) ROWAN_CO_RETURN_IF_ERROR(co_await RemoveSetgid(request, copy.target_inode));
  // The kernel ends a copy at the size that it last saw, without a request.
  if (result.range.length == length) std::ignore = co_await page_cache_.RefreshSize(copy.source_inode);
  if (result.range.length > 0) {
    co_await page_cache_.PrepareExtension(copy.target_inode, target_offset + result.range.length);
  }
  watcher_.WatchWriteReply(connection(), copy.target_inode, target_offset + result.range.length, update_count);
  fuse_reply_write(request, result.range.length);
  co_return Status{};
}

}  // namespace rowan
