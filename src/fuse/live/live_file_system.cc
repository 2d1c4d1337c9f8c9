#include "fuse/live/live_file_system.h"

#include <sys/xattr.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstdio>

#include "base/log.h"
#include "fuse/immutable/snapshot_file_system.h"
#include "rpc/schema/audit.h"
#include "runtime/kernel_release.h"

namespace rowan {
namespace {

static_assert(kRootInode.value() == FUSE_ROOT_ID);

void WatchReply(InodeWatcher& watcher, Kernel& kernel, KernelPermissions& permissions, const Attributes& attributes,
                uint64_t start_update_count) {
  watcher.WatchMutationReply(kernel, attributes, start_update_count,
                             [&permissions, inode = attributes.inode] { permissions.InvalidatePermissions(inode); });
}

// Before Linux 5.14, a new generation does not replace the dead inode of a directory that the kernel has removed (see
// RemovedDirectories). So such a directory gets the first of its node ids that has not been removed.
uint64_t FindUsableNode(const FuseConnection& connection, NodeMap nodes, InodeId directory) {
  constexpr uint64_t kMaxSequence = 1024;
  static const bool kComparesGenerations = IsKernelAtLeast("5.14");
  uint64_t node = nodes.GetNode(directory);
  for (uint64_t sequence = 0; !kComparesGenerations && sequence < kMaxSequence && connection.WasNodeRemoved(node);
       ++sequence) {
    node = nodes.GetAliasNode(directory, sequence);
  }
  return node;
}

}  // namespace

LiveFileSystem::LiveFileSystem(FuseConnection& connection, VolumeClient& client, NodeMap nodes,
                               SnapshotFileSystem& snapshots, const LiveMountOptions& options)
    : FileSystem(connection),
      client_(client),
      nodes_(nodes),
      snapshots_(snapshots),
      max_open_file_count_(options.max_open_file_count),
      watcher_(connection.runtime(), client, options.can_hold_leases,
               std::bind_front(&LiveFileSystem::UpdateKernel, this), page_cache_),
      kernel_cache_(connection, nodes, client.reader(), client.retained_memory(), options.uses_kernel_cache, watcher_),
      page_cache_(connection, nodes, std::bind_front(&LiveFileSystem::FetchAttributes, this), client.retained_memory(),
                  std::bind_front(&InodeWatcher::HasOnlyLocalChanges, &watcher_)),
      mappable_files_(connection, nodes, client, page_cache_, options.mappable_patterns),
      moved_directories_(connection.runtime(), connection.inspector()),
      pending_truncations_(*client.retained_memory()),
      kernel_permissions_(connection, nodes, client),
      permissions_(client, kernel_permissions_, std::bind_front(&LiveFileSystem::IsOpenForWriting, this)),
      resolver_(connection.runtime(), client.reader(), connection.inspector(), permissions_, watcher_,
                options.uses_kernel_cache),
      privileges_(client) {
  InheritOpenFiles();
  if (failover_record_.Inherit<bool>()) write_back_stops_.Spawn(client_.StopBuffering());
  client_.SetHeldInodeLister([this] { return ListHeldInodes(); });
  client_.SetLossHandler([this](InodeId inode) {
    if (const auto file = FindOpenFile(inode.value())) file->FailHandles();
  });
  client_.reader().EnableWriterLeases();
}

LiveFileSystem::~LiveFileSystem() {
  watcher_.Stop();  // Its tasks use the members that are destroyed first.
  client_.SetLossHandler(nullptr);
  client_.SetHeldInodeLister([] { return std::vector<InodeId>(); });
}

Result<FileSystem::InodeLocation> LiveFileSystem::LocateInode(fuse_ino_t node) {
  // The client outlives this object, so the pointer owns nothing.
  return InodeLocation{{std::shared_ptr<void>(), &client_.reader()}, InodeId(node)};
}

// The client gives up an unlinked inode one renewal interval after it has learned of the unlink, which covers the time
// from a lookup to its open. A slower open gets ESTALE, upon which the kernel repeats the path walk.
std::vector<InodeId> LiveFileSystem::ListHeldInodes() const {
  std::vector<InodeId> inodes;
  for (const auto& [inode, file] : open_files_) inodes.push_back(inode);
  std::ranges::sort(inodes);
  return inodes;
}

Task<> LiveFileSystem::UpdateKernel(Attributes attributes, bool includes_content) {
  co_await kernel_permissions_.PrepareReply(attributes, /*is_open=*/true);
  if (includes_content) co_await page_cache_.RefreshFile(attributes);
}

Status LiveFileSystem::CheckPidNamespace(fuse_req_t request) {
  if (fuse_req_ctx(request)->pid != 0) return {};
  if (!std::exchange(has_refused_caller_, true)) {
    LogWarning(
        "refusing the calls of processes outside this mount's PID namespace with EACCES: mount in the host's PID "
        "namespace, as with `hostPID: true` or `--pid=host`");
  }
  return MakeError(ErrorCode::kPermissionDenied);
}

void LiveFileSystem::RecordRefusal(const Status& status) {
  was_change_refused_ |= status.code == ErrorCode::kPermissionDenied || status.code == ErrorCode::kNotPermitted;
}

Task<Result<MutationResult>> LiveFileSystem::Mutate(fuse_req_t request, Operation operation) {
  ROWAN_CO_RETURN_IF_ERROR(CheckPidNamespace(request));
  kernel_cache_.RecordRequest(request);
  Caller caller = GetCaller(request);
  const Status permission = co_await permissions_.CheckMutation(caller, operation);
  if (!client_.mutation_journal().HasInheritedMutation()) ROWAN_CO_RETURN_IF_ERROR(permission);
  resolver_.ForgetThread(caller.thread_id());
  operation = AddCaller(std::move(operation), fuse_req_ctx(request)->uid);
  // Like a write, an allocation has the permission of its handle, whatever the file's mode is.
  const bool is_as_nobody = caller.is_squashed() && !std::holds_alternative<AllocateRange>(operation);
  const uint64_t update_count = watcher_.update_count();
  Result<MutationResult> result =
      co_await (is_as_nobody ? client_.MutateAsNobody(operation) : client_.Mutate(operation));
  RecordRefusal(result.status());
  moved_directories_.EndRepetition(caller.thread_id());
  if (!result.ok()) co_return result;
  resolver_.RecordMutation(operation, *result);
  kernel_permissions_.RecordMutation(operation, *result);
  if (result->attributes) WatchReply(watcher_, connection(), kernel_permissions_, *result->attributes, update_count);
  moved_directories_.RecordMutation(operation, *result);
  if (const auto file = result->attributes ? FindOpenFile(result->attributes->inode.value()) : nullptr) {
    file->RecordResult(*result);
  }
  // The kernel moves an entry together with its timeout.
  if (const auto* rename = std::get_if<RenameEntry>(&operation)) {
    co_await kernel_cache_.WaitForRevokedTimeouts(rename->source_directory);
    co_await kernel_cache_.WaitForRevokedTimeouts(rename->target_directory);
  }
  const bool is_removed = result->attributes && result->attributes->link_count == 0;
  co_await watcher_.ReplaceReturnedLeases(is_removed ? result->attributes->inode : InodeId());
  co_return result;
}

Task<Result<Attributes>> LiveFileSystem::MutateInode(fuse_req_t request, Operation operation) {
  ROWAN_CO_ASSIGN_OR_RETURN(const MutationResult result, co_await Mutate(request, std::move(operation)));
  if (!result.attributes) {
    co_return MakeError(ErrorCode::kCorrupt, "result of version {} has no attributes", result.version);
  }
  co_return *result.attributes;
}

Task<Status> LiveFileSystem::MutateAndReply(fuse_req_t request, Operation operation) {
  ROWAN_CO_RETURN_IF_ERROR(co_await Mutate(request, std::move(operation)));
  co_return ReplySuccess(request);
}

Task<Status> LiveFileSystem::MutateAndReplyEntry(fuse_req_t request, Operation operation) {
  ROWAN_CO_ASSIGN_OR_RETURN(Attributes attributes, co_await MutateInode(request, std::move(operation)));
  co_await page_cache_.PrepareBindingReply(attributes);
  co_return ReplyEntry(request, MakeEntry(attributes, nodes_.GetNode(attributes.inode), 0));
}

// The attributes have a zero timeout, so the kernel asks again before it shows a directory's times.
Task<Status> LiveFileSystem::Lookup(fuse_req_t request, fuse_ino_t directory, std::string name) {
  kernel_cache_.RecordRequest(request);
  Caller caller = GetCaller(request);
  const LookupQuery lookup = MakePathLookup(InodeId(directory), std::move(name));
  if (Status status = CheckPidNamespace(request); !status.ok()) {
    co_return co_await ReplyLookupError(request, lookup, status);
  }
  const bool is_in_alias = connection().GetCurrentNode() != nodes_.GetNode(lookup.directory);
  if (!is_in_alias) moved_directories_.RecordUse(caller.thread_id(), lookup.directory);
  Result<Attributes> found = co_await resolver_.AnswerLookup(caller, lookup);
  if (found.code() == ErrorCode::kNotFound && lookup.name == kSnapshotListName) {
    co_return snapshots_.ReplyWithSnapshotList(request, client_.volume(), lookup.directory,
                                               nodes_.GetNode(lookup.directory));
  }
  // With its own node, the kernel would move a directory back to such a name.
  const bool is_former_name = !found.ok() && nfs_listings_.FindEntry(caller.thread_id(), lookup);
  if (is_former_name) found = co_await FindListedEntry(caller.thread_id(), lookup);
  if (found.code() == ErrorCode::kNotFound) co_return found.status();
  if (!found.ok()) co_return co_await ReplyLookupError(request, lookup, found.status());
  co_await kernel_permissions_.PrepareReply(*found, open_files_.contains(found->inode));
  if (S_ISDIR(found->mode) &&
      (is_former_name || co_await kernel_cache_.MayBeTargetOfCachedSource(caller.thread_id(), lookup, found->inode) ||
       co_await moved_directories_.NeedsAlias(caller.thread_id(), lookup.directory, is_in_alias, lookup.name,
                                              found->inode))) {
    co_return ReplyEntry(request, moved_directories_.MakeAliasEntry(nodes_, lookup.directory, is_in_alias, *found));
  }
  if (const uint64_t node = S_ISDIR(found->mode) ? FindUsableNode(connection(), nodes_, found->inode) : 0;
      node != 0 && node != nodes_.GetNode(found->inode)) {
    fuse_entry_param entry = MakeEntry(*found, nodes_.GetNode(found->inode), 0);
    entry.ino = node;
    co_return ReplyEntry(request, entry);
  }
  // With a cached name, a squashed root would pass the directory unchecked.
  if (S_ISDIR(found->mode) && !client_.volume().is_root_squashed && kernel_cache_.TryReplyEntry(request, lookup)) {
    co_return Status{};
  }
  if (S_ISREG(found->mode)) mappable_files_.RecordName(found->inode, lookup.name);
  co_return co_await ReplyWithFoundInode(request, *found);
}

Task<Status> LiveFileSystem::ReplyWithFoundInode(fuse_req_t request, Attributes found) {
  std::shared_ptr<void> pause;
  if (const auto* entry = kernel_permissions_.Find(found.inode);
      entry != nullptr && entry->is_unreachable && IsOpenForWriting(found.inode)) {
    pause = co_await write_pauses_.PauseWrites(found.inode, fuse_req_ctx(request)->pid);
    // A notification of the size would make the kernel discard the check's reply too.
    std::ignore = co_await page_cache_.RefreshSize(found.inode);
  }
  // An answer may precede this request, and so a write through a cached handle.
  if (S_ISREG(found.mode) && (IsPartial(found) || page_cache_.IsCached(found.inode))) {
    found = co_await page_cache_.PreparePartialReply(found);
  } else if (S_ISREG(found.mode)) {
    co_await page_cache_.PrepareReply(found);
  }
  co_return ReplyEntry(request, MakeEntry(found, nodes_.GetNode(found.inode), 0));
}

// When the lookup of a cached name fails, the kernel takes the name for removed: it detaches the mounts at and below it
// in every namespace, and getcwd fails in that directory. Neither an outage nor one caller's lack of permission may do
// that to a busy name. Only ENOMEM is exempt on all kernels.
Task<Status> LiveFileSystem::ReplyLookupError(fuse_req_t request, LookupQuery lookup, Status error) {
  InodeId inode;
  if (error.code == ErrorCode::kPermissionDenied) {
    const Result<Attributes> child = co_await client_.reader().RunQuery(lookup);
    if (!child.ok()) co_return error;
    if (S_ISDIR(child->mode)) inode = InodeId(nodes_.GetNode(child->inode));
  } else if (ConvertToErrno(error.code) != EIO) {
    co_return error;
  }
  if ((co_await inspector().FindRequestOrigin(fuse_req_ctx(request)->pid)).is_first_lookup) co_return error;
  if (!co_await inspector().IsEntryBusy({lookup.name, inode})) co_return error;
  if (error.code != ErrorCode::kPermissionDenied) {
    LogWarning("the lookup of {:?} failed with ENOMEM: {}", lookup.name, error);
  }
  co_return ReplyError(request, ENOMEM);
}

Task<Status> LiveFileSystem::OpenDirectory(fuse_req_t request, fuse_ino_t node, fuse_file_info file) {
  ROWAN_CO_RETURN_IF_ERROR(CheckPidNamespace(request));
  Caller caller = GetCaller(request);
  ROWAN_CO_RETURN_IF_ERROR(co_await permissions_.CheckAccess(caller, InodeId(node), S_IROTH));
  const InodeId inode(node);
  const KernelPermissions::Entry* const entry = kernel_permissions_.Find(inode);
  const Attributes attributes = entry != nullptr ? entry->attributes : Attributes{.inode = inode};
  co_await watcher_.PrepareOpen(attributes, {});
  file.fh = current_task_context;
  kernel_permissions_.AddHandle(inode, file.fh);
  watcher_.AddHandle(inode, file.fh, {}, attributes);
  if (connection().is_exported_by_nfs() && connection().IsFromNfsServer(request)) {
    nfs_listings_.AddHandle(caller.thread_id(), inode, file.fh);
  }
  fuse_reply_open(request, &file);
  co_return Status{};
}

Task<Status> LiveFileSystem::GetXattr(fuse_req_t request, fuse_ino_t node, std::string name, size_t capacity) {
  if (name == kFailoverProbeName) co_return co_await AnswerFailoverProbe(request, InodeId(node), capacity);
  Caller caller = GetCaller(request);
  ROWAN_CO_RETURN_IF_ERROR(co_await permissions_.CheckReadXattr(caller, InodeId(node), name));
  const InodeId inode(node);
  // The kernel would keep an ACL without a timeout, but does not cache a reply that a notification has overtaken.
  if (IsAclName(name)) {
    // An update enters the mount point, for which the kernel may need the root's ACL.
    if (!connection().IsRefreshThread(caller.thread_id())) co_await kernel_permissions_.WaitForUpdate(inode);
    if (const std::optional<Attributes> file = page_cache_.FindLastAttributes(inode)) {
      co_await page_cache_.PreparePartialReply(*file);  // Waits until no short read depends on the attributes.
    }
    connection().InvalidateAttributes(nodes_.GetNode(inode));
  }
  const Status status = co_await FileSystem::GetXattr(request, node, std::move(name), capacity);
  const bool is_listed = !status.ok() && nfs_listings_.ReplaceIfRemoved(caller.thread_id(), inode, status).ok();
  co_return is_listed ? MakeError(ErrorCode::kNoAttribute) : status;
}

// The kernel opens a FIFO, and any file with O_PATH, without a request, so nothing keeps a removed one in the volume.
// The last attributes of other files than FIFOs are known only if this host has seen them without a link.
Task<std::optional<Attributes>> LiveFileSystem::FindRemovedFifo(pid_t thread_id, InodeId inode) {
  Attributes attributes;
  if (const KernelPermissions::Entry* const entry = kernel_permissions_.Find(inode)) {
    attributes = entry->attributes;
    if (attributes.link_count == 0 && !S_ISDIR(attributes.mode) && !IsPartial(attributes) &&
        !open_files_.contains(inode)) {
      co_return attributes;
    }
  } else if (thread_id != 0) {
    // The entry was a predecessor's, or has been evicted.
    const std::string link = co_await connection().FindInodeLink(nodes_.GetNode(inode), thread_id);
    const InodeStatus status = connection().ReadInode(nodes_.GetNode(inode), link).value_or(InodeStatus{});
    attributes = {.inode = inode,
                  .mode = status.mode,
                  .user_id = status.user_id,
                  .group_id = status.group_id,
                  .access_time = status.access_time,
                  .modification_time = status.modification_time,
                  .change_time = status.change_time};
  }
  attributes.link_count = 0;
  co_return S_ISFIFO(attributes.mode) ? std::optional(attributes) : std::nullopt;
}

Task<Status> LiveFileSystem::GetAttributes(fuse_req_t request, fuse_ino_t node, fuse_file_info file) {
  kernel_cache_.RecordRequest(request);
  const pid_t thread_id = fuse_req_ctx(request)->pid;
  if (connection().IsRefreshThread(thread_id)) {
    ROWAN_CO_ASSIGN_OR_RETURN(Attributes attributes, co_await kernel_permissions_.AnswerUpdate(InodeId(node)));
    if (S_ISDIR(attributes.mode)) co_await kernel_cache_.WaitForRevokedTimeouts(attributes.inode);
    co_await page_cache_.PrepareRefreshReply(attributes);
    co_return ReplyAttributes(request, attributes, nodes_.GetNode(InodeId(node)), 0);
  }
  if (connection().GetCurrentNode() == nodes_.GetNode(InodeId(node))) {
    moved_directories_.RecordUse(thread_id, InodeId(node));
  }
  const std::shared_ptr<void> check = write_pauses_.BeginCheck(InodeId(node), thread_id);
  const bool is_by_path = resolver_.HasLookedUpFile(thread_id, InodeId(node));
  const bool is_directory_check = co_await resolver_.IsDirectoryCheck(thread_id, InodeId(node));
  Result<Attributes> answer = co_await resolver_.AnswerGetAttributes(thread_id, InodeId(node), is_directory_check);
  if (answer.code() == ErrorCode::kStale) {
    if (const std::optional<Attributes> fifo = co_await FindRemovedFifo(thread_id, InodeId(node))) answer = *fifo;
  }
  answer = nfs_listings_.ReplaceIfRemoved(thread_id, InodeId(node), std::move(answer));
  ROWAN_CO_ASSIGN_OR_RETURN(Attributes attributes, std::move(answer));
  if (file.fh != 0) ROWAN_CO_RETURN_IF_ERROR(CheckHandle(node, file.fh));
  if (co_await page_cache_.WaitForSizeChange(attributes)) {
    ROWAN_CO_ASSIGN_OR_RETURN(attributes, co_await resolver_.AnswerGetAttributes(thread_id, InodeId(node), false));
  }
  if (const auto handle = pending_truncations_.FindHandle(thread_id, attributes.inode)) {
    ROWAN_CO_ASSIGN_OR_RETURN(attributes, co_await TruncateForOpen(request, attributes));
    pending_truncations_.Remove(*handle);
    resolver_.ForgetThread(thread_id);
  }
  co_await kernel_permissions_.PrepareReply(attributes, open_files_.contains(attributes.inode));
  if (attributes.has_xattrs && file.fh == 0 && connection().IsFromNfsServer(request)) {
    ROWAN_CO_RETURN_IF_ERROR(co_await PrepareReplyToNfsServer(attributes));
  }
  page_cache_.RecordWriterReturn(attributes.inode, thread_id);
  // The request has a handle if it is for SEEK_END.
  if (file.fh != 0) {
    ROWAN_CO_RETURN_IF_ERROR(co_await page_cache_.PrepareSeekReply(attributes, thread_id));
  } else {
    co_await page_cache_.PrepareReply(attributes);
  }
  if (S_ISDIR(attributes.mode)) co_await kernel_cache_.WaitForRevokedTimeouts(attributes.inode);
  if (write_pauses_.RecordCheck(attributes.inode, thread_id)) {
    kernel_permissions_.RecordUndisturbedCheck(attributes.inode);
  }
  // Programs take a file without blocks for one hole, although it may have dirty pages.
  if (attributes.allocated_bytes == 0 && attributes.size > 0 && MayHaveDirtyPages(attributes.inode)) {
    attributes.allocated_bytes = 1;
  }
  // A path shows the same blocks on every host.
  if (!is_by_path) {
    attributes.allocated_bytes =
        std::max(attributes.allocated_bytes, page_cache_.GetPreallocatedBytes(attributes.inode));
  }
  co_return ReplyAttributes(request, attributes, nodes_.GetNode(InodeId(node)), 0);
}

Task<Status> LiveFileSystem::ChangeAttributes(fuse_req_t request, fuse_ino_t node, struct stat values, int mask,
                                              fuse_file_info file) {
  const auto has = [mask](int field) { return (mask & field) != 0; };
  SetAttributes change{.inode = InodeId(node),
                       .sets_access_time_to_now = has(FUSE_SET_ATTR_ATIME_NOW),
                       .sets_modification_time_to_now = has(FUSE_SET_ATTR_MTIME_NOW),
                       .is_open_for_writing = has(FUSE_SET_ATTR_SIZE) && file.fh != 0};
  // A removal that precedes `chmod` or `utimensat` was a refused `removexattr`.
  const bool removes_capabilities = privileges_.TakeDeferredRemoval(change.inode) && GetCaller(request).is_squashed() &&
                                    (has(FUSE_SET_ATTR_UID | FUSE_SET_ATTR_GID | FUSE_SET_ATTR_SIZE) ||
                                     !has(FUSE_SET_ATTR_MODE | FUSE_SET_ATTR_ATIME | FUSE_SET_ATTR_MTIME));
  // A kernel that checks permissions adds a mode to a truncation, but leaves the setgid bit in it too often.
  if (has(FUSE_SET_ATTR_MODE) && !has(FUSE_SET_ATTR_SIZE)) change.mode = values.st_mode & ALLPERMS;
  if (has(FUSE_SET_ATTR_UID)) change.user_id = values.st_uid;
  if (has(FUSE_SET_ATTR_GID)) change.group_id = values.st_gid;
  if (has(FUSE_SET_ATTR_SIZE)) change.size = values.st_size;
  if (has(FUSE_SET_ATTR_ATIME) && !has(FUSE_SET_ATTR_ATIME_NOW)) change.access_time = ConvertToWallTime(values.st_atim);
  if (has(FUSE_SET_ATTR_MTIME) && !has(FUSE_SET_ATTR_MTIME_NOW)) {
    change.modification_time = ConvertToWallTime(values.st_mtim);
  }
  // The kernel leaves the time of an ftruncate to the file system.
  if (change.is_open_for_writing && !change.modification_time) change.sets_modification_time_to_now = true;
  // A later write-back of earlier stores would replace the time. During a truncation, the kernel writes no page.
  if (change.modification_time && !change.size && MayHaveDirtyPages(change.inode)) {
    co_await connection().WriteDirtyPages(nodes_.GetNode(change.inode));
  }
  const auto size_change = page_cache_.BeginSizeChange(change.size ? change.inode : InodeId());
  const uint64_t update_count = watcher_.update_count();
  std::optional<Attributes> unchanged_file;
  if (change.size) {
    Caller caller = GetCaller(request);
    if (!change.is_open_for_writing) {
      ROWAN_CO_RETURN_IF_ERROR(co_await permissions_.CheckAccess(caller, change.inode, S_IWOTH));
    } else if (!client_.mutation_journal().HasInheritedMutation()) {
      ROWAN_CO_ASSIGN_OR_RETURN(unchanged_file,
                                co_await page_cache_.CheckTruncation(change.inode, *change.size, caller.thread_id()));
    }
    if (removes_capabilities) ROWAN_CO_RETURN_IF_ERROR(co_await privileges_.RemoveCapabilities(change.inode));
    if (!unchanged_file) {
      ROWAN_CO_ASSIGN_OR_RETURN(change.clears_privilege_bits, co_await RemovePrivileges(request, change.inode));
    }
    if (change.clears_privilege_bits) ROWAN_CO_RETURN_IF_ERROR(co_await RemoveSetgid(request, change.inode));
    co_await page_cache_.PrepareTruncation(change.inode, *change.size);
  }
  Attributes attributes = unchanged_file.value_or(Attributes{});
  if (unchanged_file) {
    WatchReply(watcher_, connection(), kernel_permissions_, attributes, update_count);
  } else {
    ROWAN_CO_ASSIGN_OR_RETURN(attributes, co_await CommitAttributes(request, change));
  }
  if (removes_capabilities && !change.size) {
    ROWAN_CO_RETURN_IF_ERROR(co_await privileges_.RemoveCapabilities(change.inode));
  }
  if (change.clears_privilege_bits && (attributes.mode & S_ISGID) != 0) {
    ROWAN_CO_RETURN_IF_ERROR(co_await RemoveSetgid(request, change.inode));
  }
  page_cache_.RecordWriterReturn(change.inode, fuse_req_ctx(request)->pid);
  co_await (change.size ? mappable_files_.PrepareTruncationReply(change.inode, attributes.size)
                        : page_cache_.PrepareBindingReply(attributes));
  page_cache_.AdoptNewerAttributes(attributes);
  page_cache_.RecordExactSize(attributes);
  co_return ReplyAttributes(request, attributes, nodes_.GetNode(InodeId(node)), 0);
}

Task<Status> LiveFileSystem::ReadDirectory(fuse_ino_t node, DirectoryReply reply) {
  const ReadDirectoryQuery query{InodeId(node), directory_offsets().GetCookie(reply.GetStartCookie()),
                                 reply.GetMaxEntryCount()};
  const auto is_for_nfs_server = [&] { return nfs_listings_.IsListing(reply.GetThreadId(), query.directory); };
  ViewReader& reader = client_.reader();
  ROWAN_CO_ASSIGN_OR_RETURN(const DirectoryPage page,
                            co_await (is_for_nfs_server() ? reader.RunQuery(query) : reader.ListNames(query)));
  if (is_for_nfs_server()) nfs_listings_.RecordPage(reply.GetThreadId(), query.directory, page);
  reply.AddDotEntries(nodes_.GetNode(query.directory), nodes_.GetNode(page.parent ? page.parent : query.directory));
  for (size_t index = 0; index < page.entries.size(); ++index) {
    const auto& [name, cookie, attributes] = page.entries[index];
    const auto next_offset = directory_offsets().AssignOffset(page.entries, index, page.is_last);
    if (!next_offset ||
        !reply.AddWithoutLookup(name, nodes_.GetNode(attributes.inode), attributes.mode, *next_offset)) {
      break;
    }
  }
  co_return reply.Send();
}

Task<Status> LiveFileSystem::MakeNode(fuse_req_t request, fuse_ino_t directory, std::string name, mode_t mode,
                                      dev_t device) {
  CreateInode creation = MakeCreation(request, directory, std::move(name), mode);
  creation.device = device;
  return MutateAndReplyEntry(request, std::move(creation));
}

Task<Status> LiveFileSystem::MakeDirectory(fuse_req_t request, fuse_ino_t directory, std::string name, mode_t mode) {
  return MutateAndReplyEntry(request, MakeCreation(request, directory, std::move(name), S_IFDIR | mode));
}

Task<Status> LiveFileSystem::MakeSymlink(fuse_req_t request, fuse_ino_t directory, std::string name,
                                         std::string target) {
  CreateInode creation = MakeCreation(request, directory, std::move(name), S_IFLNK | ACCESSPERMS);
  creation.symlink_target = std::move(target);
  return MutateAndReplyEntry(request, std::move(creation));
}

Task<Status> LiveFileSystem::MakeLink(fuse_req_t request, fuse_ino_t node, fuse_ino_t directory, std::string name) {
  CreateLink link{InodeId(node), InodeId(directory), std::move(name)};
  if (const auto file = FindOpenFile(node)) {
    link.is_being_written = file->is_unfinished() && file->has_writable_handles();
  }
  co_return co_await MutateAndReplyEntry(request, std::move(link));
}

Task<Status> LiveFileSystem::RemoveFile(fuse_req_t request, fuse_ino_t directory, std::string name) {
  return MutateAndReply(request, RemoveEntry{InodeId(directory), std::move(name), /*is_directory=*/false});
}

Task<> LiveFileSystem::RestoreRemovedNode(InodeId directory, std::string name) {
  if (connection().HasSeenLookupOfRemovedName()) co_return;
  const Result<Attributes> found = co_await client_.reader().RunQuery(LookupQuery{directory, std::move(name)});
  if (found.ok() && S_ISDIR(found->mode)) connection().RecordRemovedNode(nodes_.GetNode(found->inode));
}

Task<Status> LiveFileSystem::RemoveDirectory(fuse_req_t request, fuse_ino_t directory, std::string name) {
  co_await RestoreRemovedNode(InodeId(directory), name);
  co_return co_await MutateAndReply(request, RemoveEntry{InodeId(directory), std::move(name), /*is_directory=*/true});
}

Task<Status> LiveFileSystem::Rename(fuse_req_t request, fuse_ino_t source_directory, std::string source_name,
                                    fuse_ino_t target_directory, std::string target_name, unsigned flags) {
  if (flags != 0 && flags != RENAME_NOREPLACE && flags != RENAME_EXCHANGE) {
    co_return MakeError(ErrorCode::kInvalidArgument);
  }
  const RenameMode mode = flags == RENAME_NOREPLACE  ? RenameMode::kNoReplace
                          : flags == RENAME_EXCHANGE ? RenameMode::kExchange
                                                     : RenameMode::kReplace;
  moved_directories_.RecordRename(fuse_req_ctx(request)->pid, InodeId(source_directory), InodeId(target_directory));
  if (mode == RenameMode::kReplace) co_await RestoreRemovedNode(InodeId(target_directory), target_name);
  co_return co_await MutateAndReply(request, RenameEntry{InodeId(source_directory), std::move(source_name),
                                                         InodeId(target_directory), std::move(target_name), mode});
}

Task<Status> LiveFileSystem::WriteXattr(fuse_req_t request, fuse_ino_t node, std::string name, std::string value,
                                        int flags) {
  // The namespace is for attributes that the file system interprets, such as NFSv4 ACLs.
  if (name.starts_with("system.") && !IsAclName(name)) co_return MakeError(ErrorCode::kNotSupported);
  const XattrMode mode = (flags & XATTR_CREATE) != 0    ? XattrMode::kCreate
                         : (flags & XATTR_REPLACE) != 0 ? XattrMode::kReplace
                                                        : XattrMode::kSet;
  co_return co_await MutateAndReply(request, SetXattr{InodeId(node), std::move(name), std::move(value), mode,
                                                      /*clears_setgid=*/(flags & kKeepsSetgidXattrFlag) == 0});
}

Task<Status> LiveFileSystem::RemoveXattr(fuse_req_t request, fuse_ino_t node, std::string name) {
  if (const Caller caller = GetCaller(request); name == kCapabilityXattrName && caller.is_squashed()) {
    const RequestOrigin origin = co_await inspector().FindRequestOrigin(caller.thread_id());
    // The kernel goes on to its SETATTR after EOPNOTSUPP, and only a hidden `removexattr` fails.
    if (origin.is_of_attribute_change || !origin.is_known) {
      privileges_.DeferRemoval(InodeId(node));
      co_return ReplyError(request, EOPNOTSUPP);
    }
  }
  const bool is_acl = IsAclName(name);
  const auto result =
      co_await Mutate(request, SetXattr{.inode = InodeId(node), .name = std::move(name), .mode = XattrMode::kRemove});
  // As on a local file system, removing an absent ACL succeeds.
  if (!result.ok() && !(is_acl && result.code() == ErrorCode::kNoAttribute)) co_return result.status();
  co_return ReplySuccess(request);
}

}  // namespace rowan
