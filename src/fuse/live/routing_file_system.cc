#include "fuse/live/routing_file_system.h"

#include <cerrno>

#include "fuse/device/replies.h"

namespace rowan {

RoutingFileSystem::RoutingFileSystem(FuseConnection& connection, ServerPool& pool, const LiveMountOptions& options,
                                     VolumeClientOptions client_options)
    : FileSystem(connection),
      has_volume_list_(options.has_all_volumes),
      snapshots_(connection, pool),
      volumes_(connection, pool, snapshots_, options, std::move(client_options)),
      volume_list_(connection, pool, volumes_) {}

template <auto kOperation, RoutingFileSystem::Use kUse, typename... Arguments>
void RoutingFileSystem::Forward(fuse_req_t request, fuse_ino_t node, Arguments... arguments) {
  const Route route = FromRequest(request).SelectRoute(request, node, kUse);
  if (route.operations == nullptr) {
    return;
  }
  if (const auto operation = route.operations->*kOperation) {
    operation(request, route.node, arguments...);
  } else {
    fuse_reply_err(request, EOPNOTSUPP);  // ENOSYS would apply to all owners.
  }
}

fuse_lowlevel_ops RoutingFileSystem::GetOperations() const {
  using enum Use;
  using Operations = fuse_lowlevel_ops;
  Operations operations{.lookup = Forward<&Operations::lookup, kRead>,
                        .getattr = Forward<&Operations::getattr, kInspection>,
                        .setattr = Forward<&Operations::setattr, kChange>,
                        .readlink = Forward<&Operations::readlink, kRead>,
                        .mknod = Forward<&Operations::mknod, kChange>,
                        .mkdir = Forward<&Operations::mkdir, kChange>,
                        .unlink = Forward<&Operations::unlink, kChange>,
                        .rmdir = Forward<&Operations::rmdir, kChange>,
                        .read = Forward<&Operations::read, kRead>,
                        .write = Forward<&Operations::write, kChange>,
                        .flush = Forward<&Operations::flush, kRead>,
                        .release = Forward<&Operations::release, kRead>,
                        .fsync = Forward<&Operations::fsync, kRead>,
                        .opendir = Forward<&Operations::opendir, kRead>,
                        .readdir = Forward<&Operations::readdir, kRead>,
                        .statfs = Forward<&Operations::statfs, kInspection>,
                        .setxattr = Forward<&Operations::setxattr, kChange>,
                        .listxattr = Forward<&Operations::listxattr, kInspection>,
                        .removexattr = Forward<&Operations::removexattr, kChange>,
                        .create = Forward<&Operations::create, kChange>,
                        .getlk = Forward<&Operations::getlk, kRead>,
                        .setlk = Forward<&Operations::setlk, kRead>,
                        .flock = Forward<&Operations::flock, kRead>,
                        .fallocate = Forward<&Operations::fallocate, kChange>,
                        .lseek = Forward<&Operations::lseek, kRead>};
  operations.open = [](fuse_req_t request, fuse_ino_t node, fuse_file_info* file) {
    const bool is_change = (file->flags & (O_ACCMODE | O_TRUNC)) != O_RDONLY;
    is_change ? Forward<&Operations::open, kChange>(request, node, file)
              : Forward<&Operations::open, kRead>(request, node, file);
  };
  operations.getxattr = [](fuse_req_t request, fuse_ino_t node, const char* name, size_t capacity) {
    IsGovernedByMode(name) ? Forward<&Operations::getxattr, kRead>(request, node, name, capacity)
                           : Forward<&Operations::getxattr, kInspection>(request, node, name, capacity);
  };
  operations.symlink = [](fuse_req_t request, const char* target, fuse_ino_t directory, const char* name) {
    if (const Route route = FromRequest(request).SelectRoute(request, directory, kChange); route.operations) {
      route.operations->symlink(request, target, route.node, name);
    }
  };
  operations.forget = [](fuse_req_t request, fuse_ino_t node, uint64_t lookup_count) {
    SnapshotFileSystem::OwnsNode(node) ? Forward<&Operations::forget, kRead>(request, node, lookup_count)
                                       : fuse_reply_none(request);
  };
  operations.releasedir = [](fuse_req_t request, fuse_ino_t node, fuse_file_info* file) {
    const VolumeTable::Volume* volume = FromRequest(request).FindVolume(node);
    if (volume != nullptr && volume->attachment.file_system) {
      volume->attachment.file_system->ReleaseDirectory(volume->GetNodeMap().GetInode(node), file->fh);
    }
    fuse_reply_err(request, 0);
  };
  // SYNCFS: see TranslateRequest.
  operations.bmap = [](fuse_req_t request, auto...) {
    RoutingFileSystem& self = FromRequest(request);
    self.connection().StartHandler(request, RequestKind::kMutation, self.SyncVolumes(request));
  };
  AddTwoNodeOperations(operations);
  return operations;
}

void RoutingFileSystem::AddTwoNodeOperations(fuse_lowlevel_ops& operations) {
  operations.rename = [](fuse_req_t request, fuse_ino_t source_directory, const char* source_name,
                         fuse_ino_t target_directory, auto... arguments) {
    if (const Route route = FromRequest(request).SelectRoute(request, source_directory, target_directory);
        route.operations) {
      route.operations->rename(request, route.node, source_name, target_directory, arguments...);
    }
  };
  operations.link = [](fuse_req_t request, fuse_ino_t node, fuse_ino_t directory, const char* name) {
    if (const Route route = FromRequest(request).SelectRoute(request, node, directory); route.operations) {
      route.operations->link(request, route.node, directory, name);
    }
  };
  operations.copy_file_range = [](fuse_req_t request, fuse_ino_t source, off_t source_offset,
                                  fuse_file_info* source_file, fuse_ino_t target, auto... arguments) {
    if (const Route route = FromRequest(request).SelectRoute(request, source, target); route.operations) {
      route.operations->copy_file_range(request, route.node, source_offset, source_file, target, arguments...);
    }
  };
}

VolumeTable::Volume* RoutingFileSystem::FindVolume(fuse_ino_t node) {
  const bool is_virtual = SnapshotFileSystem::OwnsNode(node) || (has_volume_list_ && node == FUSE_ROOT_ID);
  return is_virtual ? nullptr : &volumes_.GetVolume(node);
}

// INIT and DESTROY have node 0.
MutationJournal* RoutingFileSystem::FindMutationJournal(fuse_ino_t node) {
  const VolumeTable::Volume* volume = node != 0 ? FindVolume(node) : nullptr;
  return volume != nullptr && volume->attachment.client ? &volume->attachment.client->mutation_journal() : nullptr;
}

RoutingFileSystem::Route RoutingFileSystem::SelectRoute(fuse_req_t request, fuse_ino_t node, Use use) {
  VolumeTable::Volume* volume = FindVolume(node);
  LiveFileSystem* live_file_system = volume != nullptr ? volume->attachment.file_system.get() : nullptr;
  if (live_file_system != nullptr) {
    if (use == Use::kChange && !volume->state.is_writable) {
      volume->needs_new_session = true;
      fuse_reply_err(request, EROFS);
      return {};
    }
    if (!live_operations_) {
      live_operations_ = live_file_system->GetOperations();
    }
    volume->idle_time = {};
    callback_target_ = live_file_system;
    return {&*live_operations_, volume->GetNodeMap().GetInode(node).value()};
  }
  if (volume != nullptr && (use != Use::kInspection || volume->GetNodeMap().GetInode(node) != kRootInode)) {
    connection().StartHandler(request, use == Use::kChange ? RequestKind::kMutation : RequestKind::kQuery,
                              AttachAndRepeat(request, *volume));
    return {};
  }
  if (use == Use::kChange) {
    fuse_reply_err(request, EROFS);
    return {};
  }
  if (SnapshotFileSystem::OwnsNode(node)) {
    callback_target_ = &snapshots_;
    return {&snapshot_operations_, node};
  }
  callback_target_ = &volume_list_;
  return {&volume_list_operations_, node};
}

RoutingFileSystem::Route RoutingFileSystem::SelectRoute(fuse_req_t request, fuse_ino_t node, fuse_ino_t& other_node) {
  const VolumeTable::Volume* volume = FindVolume(node);
  if (volume != FindVolume(other_node)) {
    fuse_reply_err(request, EXDEV);
    return {};
  }
  if (volume != nullptr) {
    other_node = volume->GetNodeMap().GetInode(other_node).value();
  }
  return SelectRoute(request, node, Use::kChange);
}

Task<Status> RoutingFileSystem::SyncVolumes(fuse_req_t request) {
  ROWAN_CO_RETURN_IF_ERROR(co_await volumes_.FlushOpenFiles());
  co_return ReplySuccess(request);
}

Task<Status> RoutingFileSystem::AttachAndRepeat(fuse_req_t request, VolumeTable::Volume& volume) {
  ROWAN_CO_RETURN_IF_ERROR(co_await volumes_.AdvanceAttachment(volume));
  connection().DispatchAgain(request);
  co_return Status{};
}

}  // namespace rowan
