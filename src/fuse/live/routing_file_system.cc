#include "fuse/live/routing_file_system.h"

#include <algorithm>
#include <cerrno>
#include <cstring>

#include "client/transactions/view_name.h"
#include "fuse/device/handle_lookup.h"

namespace rowan {
namespace {

// Otherwise a tool that is given the path of an ended transaction would create it in the live volume.
bool RefuseViewName(fuse_req_t request, const char* name) {
  if (!ParseViewName(name)) return false;
  fuse_reply_err(request, EPERM);
  return true;
}

}  // namespace

RoutingFileSystem::RoutingFileSystem(FuseConnection& connection, ServerPool& pool, const LiveMountOptions& options,
                                     VolumeClientOptions client_options)
    : connection_(connection),
      has_volume_list_(options.has_all_volumes),
      snapshots_(connection, pool),
      volumes_(connection, pool, snapshots_, options, std::move(client_options)),
      volume_list_(connection, pool, volumes_) {}

template <auto kHandler, RoutingFileSystem::Use kUse, typename... Arguments>
void RoutingFileSystem::Forward(fuse_req_t request, fuse_ino_t node, Arguments... arguments) {
  const RequestKind kind = kUse >= Use::kHandleChange ? RequestKind::kMutation : RequestKind::kQuery;
  if (FileSystem* owner = FromRequest(request).SelectOwner(request, node, kUse)) {
    StartHandler(*owner, kHandler, kind, request, node, std::move(arguments)...);
  }
}

template <auto kHandler, typename... Arguments>
void RoutingFileSystem::ForwardNameChange(fuse_req_t request, fuse_ino_t node, Arguments... arguments) {
  RoutingFileSystem& self = FromRequest(request);
  LiveFileSystem* const owner = self.SelectLiveOwner(request, node);
  if (owner == nullptr) return;
  self.RecordUsedRepetition(request, *owner);
  Task<Status> handler =
      RunWithSambaBypass(request, *owner, (owner->*kHandler)(request, node, CopyArgument(arguments)...));
  self.connection_.StartHandler(request, RequestKind::kMutation,
                                self.deferred_calls_.RunNameChange(request, owner->client_, std::move(handler)));
}

template <auto kHandler, typename... Arguments>
void RoutingFileSystem::ForwardNewName(fuse_req_t request, fuse_ino_t directory, const char* name,
                                       Arguments... arguments) {
  if (!RefuseViewName(request, name)) Forward<kHandler, Use::kChange>(request, directory, name, arguments...);
}

// Only the usual node of a live inode means the same in every mount. An InodeProbe must reach only cached inodes.
void RoutingFileSystem::ForwardHandleLookup(fuse_req_t request, fuse_ino_t node, const char* name) {
  RoutingFileSystem& self = FromRequest(request);
  if (node == 0 || node >= kFirstBranchInode.value() || self.has_volume_list_ ||
      self.connection_.IsRefreshThread(fuse_req_ctx(request)->pid)) {
    fuse_reply_err(request, ESTALE);
  } else if (auto* const owner = static_cast<LiveFileSystem*>(self.SelectOwner(request, node, Use::kSearch))) {
    self.connection_.StartHandler(request, RequestKind::kQuery,
                                  RunHandleLookup(request, owner->LookUpHandle(request, InodeId(node), name)));
  }
}

void RoutingFileSystem::ForwardLookup(fuse_req_t request, fuse_ino_t directory, const char* name) {
  if (IsHandleLookup(name)) return ForwardHandleLookup(request, directory, name);
  RoutingFileSystem& self = FromRequest(request);
  const fuse_ino_t node = directory;
  FileSystem* const owner = self.SelectOwner(request, directory, Use::kSearch);
  if (owner == nullptr) return;
  Task<Status> handler = owner->Lookup(request, directory, name);
  if (const VolumeTable::Volume* const volume = NodeMap::IsViewNode(node) ? nullptr : self.FindVolume(node)) {
    VolumeTransactions& transactions = *volume->attachment.transactions;
    if (const std::optional<TransactionId> id = ParseViewName(name)) {
      // The root of a volume that is not attached defers a lookup, so the owner is a LiveFileSystem.
      handler = transactions.LookUpView(request, InodeId(directory), *id, std::move(handler),
                                        static_cast<LiveFileSystem*>(owner)->moved_directories_);
    } else if (transactions.IsCoveredName(name)) {
      handler = transactions.LookUpCoveredName(request, MakePathLookup(InodeId(directory), name), std::move(handler));
    }
  }
  self.connection_.StartHandler(request, RequestKind::kQuery, std::move(handler));
}

void RoutingFileSystem::ForwardIoctl(fuse_req_t request, fuse_ino_t node, unsigned command, void* /*argument*/,
                                     fuse_file_info* file, unsigned /*flags*/, const void* input, size_t input_size,
                                     size_t /*output_size*/) {
  if ((command != kTransactionIoctl && command != kTreeIoctl) || input_size != sizeof(TransactionBuffer)) {
    fuse_reply_err(request, ENOTTY);
    return;
  }
  RoutingFileSystem& self = FromRequest(request);
  TransactionBuffer buffer;
  std::memcpy(&buffer, input, sizeof(buffer));
  command == kTreeIoctl ? self.StartTreeCall(request, node, file->fh, buffer)
                        : self.StartTransactionCall(request, node, file->fh, buffer);
}

bool RoutingFileSystem::CheckWriteProbe(fuse_req_t request, const VolumeTable::Volume& volume, fuse_ino_t node,
                                        uint64_t handle) {
  const pid_t thread_id = fuse_req_ctx(request)->pid;
  const fuse_ino_t* const probed_node = write_probes_.Find(thread_id);
  const bool is_probed = probed_node != nullptr && *probed_node == node;
  write_probes_.Erase(thread_id);
  // The begin of a `transaction run` has checked its handle.
  if (is_probed || volume.attachment.client->mutation_journal().HasInheritedMutation() ||
      volume.attachment.transactions->IsJobHandle(handle)) {
    return true;
  }
  fuse_reply_err(request, EROFS);
  return false;
}

void RoutingFileSystem::StartTransactionCall(fuse_req_t request, fuse_ino_t node, uint64_t handle,
                                             const TransactionBuffer& buffer) {
  const VolumeTable::Volume* const volume = FindVolume(node);
  fuse_ino_t directory = node;
  if (SelectOwner(request, directory, Use::kDataChange) == nullptr) return;
  VolumeTransactions& transactions = *volume->attachment.transactions;
  if (transactions.RefuseOldCommand(request, handle, buffer)) return;
  if (!CheckWriteProbe(request, *volume, node, handle)) return;
  connection_.StartHandler(request, RequestKind::kMutation,
                           transactions.AnswerCall(request, {InodeId(directory), node, handle}, buffer));
}

void RoutingFileSystem::StartTreeCall(fuse_req_t request, fuse_ino_t node, uint64_t handle,
                                      const TransactionBuffer& buffer) {
  Result<TreeCall> call = DecodeBuffer<TreeCall>(buffer);
  const VolumeTable::Volume* const volume = FindVolume(node);
  if (!call.ok() || volume == nullptr) {
    fuse_reply_err(request, ENOTTY);
    return;
  }
  const bool is_change = ChangesVolume(*call);
  fuse_ino_t directory = node;
  if (SelectOwner(request, directory, is_change ? Use::kChange : Use::kRead) == nullptr) return;
  if (is_change && !CheckWriteProbe(request, *volume, node, handle)) return;
  const TreeCallHandler::Target target{*volume->attachment.client,
                                       volume->state.mounted_directory,
                                       InodeId(directory),
                                       {node, volume->GetNodeMap().GetNode(InodeId(directory))}};
  connection_.StartHandler(request, is_change ? RequestKind::kMutation : RequestKind::kQuery,
                           tree_calls_.AnswerCall(request, target, *std::move(call)));
}

void RoutingFileSystem::ForwardAttributeChange(fuse_req_t request, fuse_ino_t node, struct stat* values, int mask,
                                               fuse_file_info* file) {
  RoutingFileSystem& self = FromRequest(request);
  LiveFileSystem* const owner = self.SelectLiveOwner(request, node);
  if (owner == nullptr) return;
  Task<Status> handler = owner->RunAttributeChange(request, node, CopyArgument(values), mask, CopyArgument(file));
  self.connection_.StartHandler(request, RequestKind::kMutation,
                                RunWithSambaBypass(request, *owner, std::move(handler)));
}

Task<Status> RoutingFileSystem::RunWithSambaBypass(fuse_req_t request, LiveFileSystem& owner, Task<Status> handler) {
  const auto blocks_drain = [&owner, thread_id = fuse_req_ctx(request)->pid] {
    return owner.inspector().IsSambaServer(thread_id) && std::ranges::any_of(owner.open_files_, [&](const auto& entry) {
             return entry.second->AwaitsSambaClose(thread_id);
           });
  };
  return owner.client_.RunWithDrainBypass(blocks_drain, std::move(handler));
}

void RoutingFileSystem::ForwardCreation(fuse_req_t request, fuse_ino_t directory, const char* name, mode_t mode,
                                        fuse_file_info* file) {
  if (RefuseViewName(request, name)) return;
  RoutingFileSystem& self = FromRequest(request);
  LiveFileSystem* const owner = self.SelectLiveOwner(request, directory);
  if (owner == nullptr) return;
  self.RecordUsedRepetition(request, *owner);
  self.connection_.StartHandler(request, RequestKind::kMutation,
                                self.deferred_calls_.RunCreation(request, owner->client_, name, file->flags,
                                                                 owner->Create(request, directory, name, mode, *file)));
}

Task<Status> RoutingFileSystem::RunAndRecordOpener(fuse_req_t request, LiveFileSystem& owner, fuse_ino_t node,
                                                   Task<Status> handler) {
  const uint64_t handle = current_task_context;  // A handle is its request's id.
  const pid_t thread_id = fuse_req_ctx(request)->pid;
  const pid_t process_id = thread_id != 0 ? owner.inspector().FindProcess(thread_id) : 0;
  ROWAN_CO_RETURN_IF_ERROR(co_await handler);
  if (const auto file = owner.FindOpenFile(node)) file->RecordOpener(handle, process_id);
  co_return Status{};
}

void RoutingFileSystem::ForwardWritableOpen(fuse_req_t request, fuse_ino_t node, fuse_file_info* file) {
  RoutingFileSystem& self = FromRequest(request);
  LiveFileSystem* const owner = self.SelectLiveOwner(request, node);
  if (owner == nullptr) return;
  Task<Status> handler = RunAndRecordOpener(request, *owner, node, owner->Open(request, node, *file));
  const auto is_unfinished = [](const auto& entry) { return entry.second->is_unfinished(); };
  if (self.deferred_calls_.IsSambaOpen(fuse_req_ctx(request)->pid, file->flags) &&
      !owner->IsOpenForWriting(InodeId(node)) && std::ranges::any_of(owner->open_files_, is_unfinished)) {
    handler = self.deferred_calls_.RunSambaOpen(request, owner->client_, node, std::move(handler));
  }
  self.connection_.StartHandler(request, RequestKind::kMutation, std::move(handler));
}

// READDIRPLUS is left out: with zero timeouts the kernel would look every name up again anyway. No owner may answer
// ENOSYS, after which the kernel would never send that request again, not even to a successor.
fuse_lowlevel_ops RoutingFileSystem::GetOperations() const {
  using enum Use;
  fuse_lowlevel_ops operations{.lookup = ForwardLookup,
                               .getattr = Forward<&FileSystem::GetAttributes, kInspection>,
                               .setattr = ForwardAttributeChange,
                               .readlink = Forward<&FileSystem::ReadSymlink, kRead>,
                               .mknod = ForwardNewName<&LiveFileSystem::MakeNode>,
                               .mkdir = ForwardNewName<&LiveFileSystem::MakeDirectory>,
                               .unlink = ForwardNameChange<&LiveFileSystem::RemoveFile>,
                               .rmdir = ForwardNameChange<&LiveFileSystem::RemoveDirectory>,
                               .read = Forward<&FileSystem::Read, kRead>,
                               .flush = Forward<&FileSystem::Flush, kHandleChange>,
                               .release = Forward<&FileSystem::ReleaseFile, kHandleChange>,
                               .fsync = Forward<&FileSystem::Sync, kHandleChange>,
                               .opendir = Forward<&FileSystem::OpenDirectory, kSearch>,
                               .readdir = Forward<&FileSystem::ReadEntries<false>, kRead>,
                               .statfs = Forward<&FileSystem::GetUsage, kInspection>,
                               .listxattr = Forward<&FileSystem::ListXattrs, kInspection>,
                               .create = ForwardCreation,
                               .getlk = Forward<&FileSystem::TestRangeLock, kRead>,
                               .setlk = Forward<&FileSystem::SetRangeLock, kHandleChange>,
                               .ioctl = ForwardIoctl,
                               .flock = Forward<&FileSystem::SetFlock, kHandleChange>,
                               .fallocate = Forward<&LiveFileSystem::RunAllocation, kDataChange>,
                               .lseek = Forward<&FileSystem::Seek, kRead>};
  operations.forget = [](fuse_req_t request, fuse_ino_t node, uint64_t lookup_count) {
    FromRequest(request).snapshots_.Forget(node, static_cast<int64_t>(lookup_count));
    fuse_reply_none(request);
  };
  operations.releasedir = [](fuse_req_t request, fuse_ino_t node, fuse_file_info* file) {
    const VolumeTable::Volume* volume = FromRequest(request).FindVolume(node);
    if (volume != nullptr && volume->attachment.file_system) {
      volume->attachment.file_system->ReleaseDirectory(volume->GetNodeMap().GetInode(node), file->fh);
      volume->attachment.transactions->ReleaseDirectory(file->fh);
    }
    fuse_reply_err(request, 0);
  };
  // SYNCFS: see TranslateRequest.
  operations.bmap = [](fuse_req_t request, auto...) {
    RoutingFileSystem& self = FromRequest(request);
    self.connection_.StartHandler(request, RequestKind::kMutation, self.SyncVolumes(request));
  };
  AddIrregularOperations(operations);
  return operations;
}

// Those whose use depends on an argument, or that have a buffer or a second node.
void RoutingFileSystem::AddIrregularOperations(fuse_lowlevel_ops& operations) {
  using enum Use;
  operations.open = [](fuse_req_t request, fuse_ino_t node, fuse_file_info* file) {
    const bool is_change = (file->flags & O_ACCMODE) != O_RDONLY;
    is_change ? ForwardWritableOpen(request, node, file)
              : Forward<&FileSystem::Open, kHandleChange>(request, node, file);
  };
  operations.getxattr = [](fuse_req_t request, fuse_ino_t node, const char* name, size_t capacity) {
    IsGovernedByMode(name) ? Forward<&FileSystem::GetXattr, kRead>(request, node, name, capacity)
                           : Forward<&FileSystem::GetXattr, kInspection>(request, node, name, capacity);
  };
  operations.setxattr = [](fuse_req_t request, auto node, const char* name, const char* value, size_t size, int flags) {
    Forward<&LiveFileSystem::WriteXattr, kChange>(request, node, name, std::string(value, size), flags);
  };
  operations.removexattr = [](fuse_req_t request, fuse_ino_t node, const char* name) {
    if (name != std::string_view(kWriteProbeXattrName)) {
      return Forward<&LiveFileSystem::RemoveXattr, kChange>(request, node, name);
    }
    FromRequest(request).write_probes_.Insert(fuse_req_ctx(request)->pid, node);
    fuse_reply_err(request, ENODATA);
  };
  operations.write = [](fuse_req_t request, fuse_ino_t node, const char* data, size_t size, auto... arguments) {
    Forward<&LiveFileSystem::RunWrite, kDataChange>(request, node, Buffer::Copy({data, size}), arguments...);
  };
  operations.symlink = [](fuse_req_t request, const char* target, fuse_ino_t directory, const char* name) {
    ForwardNewName<&LiveFileSystem::MakeSymlink>(request, directory, name, target);
  };
  operations.rename = [](fuse_req_t request, fuse_ino_t source, const char* name, fuse_ino_t target,
                         const char* target_name, unsigned flags) {
    if (RefuseViewName(request, target_name) || !FromRequest(request).ConvertOtherNode(request, source, target)) return;
    ForwardNameChange<&LiveFileSystem::Rename>(request, source, name, target, target_name, flags);
  };
  operations.link = [](fuse_req_t request, fuse_ino_t node, fuse_ino_t directory, const char* name) {
    if (RefuseViewName(request, name) || !FromRequest(request).ConvertOtherNode(request, node, directory)) return;
    ForwardNameChange<&LiveFileSystem::MakeLink>(request, node, directory, name);
  };
  operations.copy_file_range = [](fuse_req_t request, fuse_ino_t source, off_t offset, fuse_file_info* file,
                                  fuse_ino_t target, auto... rest) {
    if (!FromRequest(request).ConvertOtherNode(request, source, target)) return;
    Forward<&LiveFileSystem::RunCopy, kDataChange>(request, source, offset, file, target, rest...);
  };
}

VolumeTable::Volume* RoutingFileSystem::FindVolume(fuse_ino_t node) {
  const bool is_virtual = SnapshotFileSystem::OwnsNode(node) || (has_volume_list_ && node == FUSE_ROOT_ID);
  if (NodeMap::IsViewNode(node) && volumes_.FindView(node) == nullptr) return nullptr;
  return is_virtual || !volumes_.HasVolume(node) ? nullptr : &volumes_.GetVolume(node);
}

// INIT and DESTROY have node 0.
MutationJournal* RoutingFileSystem::FindMutationJournal(fuse_ino_t node) {
  const VolumeTable::Volume* volume = node != 0 ? FindVolume(node) : nullptr;
  return volume != nullptr && volume->attachment.client ? &volume->attachment.client->mutation_journal() : nullptr;
}

uint32_t RoutingFileSystem::GetNodeGeneration(fuse_ino_t node) {
  const VolumeTable::Volume* const volume = FindVolume(node);
  return volume != nullptr && node == volume->GetNodeMap().GetNode(volume->state.mounted_directory)
             ? volume->state.root_generation
             : 0;
}

// The kernel's root always has generation 0. The slot of a view serves one transaction after another.
uint32_t RoutingFileSystem::GetSourceGeneration(fuse_ino_t node) {
  const VolumeTable::Volume* const volume = node > FUSE_ROOT_ID ? FindVolume(node) : nullptr;
  if (volume == nullptr) return 0;
  const ViewTable::View* const view = volumes_.FindView(node);
  if (view != nullptr) return volume->state.source_generation + static_cast<uint32_t>(view->state.id.value());
  const InodeId inode = volume->GetNodeMap().GetInode(node);
  const std::optional<CreationStamps>& stamps = volume->state.creation_stamps;
  return volume->state.source_generation +
         (stamps && inode != volume->state.mounted_directory ? stamps->GetStamp(inode) : 0);
}

void RoutingFileSystem::RecordCreationStamp(fuse_ino_t node, uint32_t stamp) {
  VolumeTable::Volume* const volume = node > FUSE_ROOT_ID && !NodeMap::IsViewNode(node) ? FindVolume(node) : nullptr;
  if (volume == nullptr) return;
  std::optional<CreationStamps>& stamps = volume->state.creation_stamps;
  if (stamps && stamps->RecordStamp(volume->GetNodeMap().GetInode(node), stamp)) volume->record.Store(volume->state);
}

int RoutingFileSystem::CheckTransactionAccess(fuse_req_t request, VolumeTable::Volume& volume, fuse_ino_t node,
                                              Use use) {
  VolumeTransactions& transactions = *volume.attachment.transactions;
  const ViewTable::View* const view = volumes_.FindView(node);
  if (view == nullptr) return use != Use::kChange || transactions.MayUseLiveVolume(request) ? 0 : ESTALE;
  if (use == Use::kHandleChange) return 0;
  // A repeated request may have applied before the end.
  if (view->state.has_ended && !volume.attachment.client->mutation_journal().HasInheritedMutation()) return ESTALE;
  // A process of another user may have inherited an open file. With --kernel-cache, a path walk can skip the root.
  const bool needs_owner = use == Use::kSearch || volume.GetNodeMap().GetInode(node) == view->state.root;
  return !needs_owner || transactions.MayUse(request, view->state.user_id) ? 0 : EACCES;
}

FileSystem* RoutingFileSystem::SelectOwner(fuse_req_t request, fuse_ino_t& node, Use use) {
  if (NodeMap::IsViewNode(node) && volumes_.FindView(node) == nullptr) {
    fuse_reply_err(request, ESTALE);
    return nullptr;
  }
  VolumeTable::Volume* const volume = FindVolume(node);
  if (volume != nullptr && use != Use::kHandleChange && volume_list_.TakeFailedLookup(request, volume->state.id)) {
    fuse_reply_err(request, EIO);
    return nullptr;
  }
  if (volume != nullptr && use != Use::kHandleChange &&
      volume->GetNodeMap().GetInode(node) == volume->state.mounted_directory &&
      volume_list_.NeedsConfirmation(request, *volume)) {
    connection_.StartHandler(request, use >= Use::kChange ? RequestKind::kMutation : RequestKind::kQuery,
                             ConfirmNameAndRepeat(request, *volume));
    return nullptr;
  }
  const bool is_detached = volume != nullptr && !volume->attachment.file_system;
  if (is_detached &&
      (use != Use::kInspection || volume->GetNodeMap().GetInode(node) != volume->state.mounted_directory)) {
    connection_.StartHandler(request, use >= Use::kChange ? RequestKind::kMutation : RequestKind::kQuery,
                             AttachAndRepeat(request, *volume));
    return nullptr;
  }
  if (use >= Use::kChange && (volume == nullptr || !volume->state.is_writable)) {
    if (volume != nullptr) volume->needs_new_session = true;
    fuse_reply_err(request, EROFS);
    return nullptr;
  }
  if (SnapshotFileSystem::OwnsNode(node)) return &snapshots_;
  if (volume == nullptr || is_detached) return &volume_list_;
  if (const int error = CheckTransactionAccess(request, *volume, node, use)) {
    fuse_reply_err(request, error);
    return nullptr;
  }
  volume->idle_time = {};
  VolumeClient& client = *volume->attachment.client;
  if (use <= Use::kSearch && deferred_calls_.ShouldWait(fuse_req_ctx(request)->pid, client)) {
    // The call is a change, which only a fatal or termination signal may end.
    connection_.StartHandler(request, RequestKind::kMutation, deferred_calls_.WaitAndRepeat(request, client));
    return nullptr;
  }
  if (const pid_t thread_id = fuse_req_ctx(request)->pid; deferred_calls_.IsRepeating(thread_id, client)) {
    volume->attachment.file_system->resolver_.RecordRepeatedCall(thread_id);
  }
  node = volume->GetNodeMap().GetInode(node).value();
  return volume->attachment.file_system.get();
}

LiveFileSystem* RoutingFileSystem::SelectLiveOwner(fuse_req_t request, fuse_ino_t& node) {
  return static_cast<LiveFileSystem*>(SelectOwner(request, node, Use::kChange));
}

void RoutingFileSystem::RecordUsedRepetition(fuse_req_t request, LiveFileSystem& owner) {
  const pid_t thread_id = fuse_req_ctx(request)->pid;
  if (owner.moved_directories_.MayBeRepeatedCall(thread_id)) deferred_calls_.RecordRepetition(thread_id, owner.client_);
}

bool RoutingFileSystem::ConvertOtherNode(fuse_req_t request, fuse_ino_t node, fuse_ino_t& other_node) {
  const VolumeTable::Volume* volume = FindVolume(node);
  if (volume != FindVolume(other_node)) {
    fuse_reply_err(request, EXDEV);
    return false;
  }
  if (volume != nullptr) other_node = volume->GetNodeMap().GetInode(other_node).value();
  return true;
}

Task<Status> RoutingFileSystem::SyncVolumes(fuse_req_t request) {
  ROWAN_CO_RETURN_IF_ERROR(co_await volumes_.FlushOpenFiles());
  co_return ReplySuccess(request);
}

Task<Status> RoutingFileSystem::ConfirmNameAndRepeat(fuse_req_t request, VolumeTable::Volume& volume) {
  ROWAN_CO_RETURN_IF_ERROR(co_await volume_list_.ConfirmName(volume));
  connection_.DispatchAgain(request);
  co_return Status{};
}

Task<Status> RoutingFileSystem::AttachAndRepeat(fuse_req_t request, VolumeTable::Volume& volume) {
  ROWAN_CO_RETURN_IF_ERROR(co_await volumes_.AdvanceAttachment(volume));
  connection_.DispatchAgain(request);
  co_return Status{};
}

}  // namespace rowan
