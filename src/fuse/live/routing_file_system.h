// What a live mount serves. It passes each request to the file system that owns its node (journal/mount-roots.md): a
// volume's LiveFileSystem, which receives inodes in place of node ids, the `.snapshots` trees, or the list of volumes.
//
// It refuses changes of read-only nodes with EROFS, and requests that span two owners with EXDEV. A request for a
// volume that is not attached waits for the attachment, and is then dispatched again.
#pragma once

#include "fuse/immutable/snapshot_file_system.h"
#include "fuse/live/volume_list_file_system.h"

namespace rowan {

class RoutingFileSystem final : public FileSystem {
 public:
  RoutingFileSystem(FuseConnection& connection, ServerPool& pool, const LiveMountOptions& options,
                    VolumeClientOptions client_options);

  fuse_lowlevel_ops GetOperations() const override;
  FileSystem& GetCallbackTarget() override { return *callback_target_; }
  bool ReceivesWrites() const override { return true; }
  MutationJournal* FindMutationJournal(fuse_ino_t node) override;
  void SetRequestFilter(const std::function<bool(uint64_t)>& is_unanswered) override {
    volumes_.SetRequestFilter(is_unanswered);
  }
  Task<> PrepareHandover() override { return volumes_.PrepareHandover(); }

  VolumeTable& volumes() { return volumes_; }

 private:
  enum class Use : uint8_t {
    kInspection,  // What `ls -l` does with an entry. For a volume's root, it needs no attachment.
    kRead,
    kChange,
  };

  struct Route {
    const fuse_lowlevel_ops* operations = nullptr;  // Null if the request has been refused or deferred.
    fuse_ino_t node = 0;                            // As the owner names it.
  };

  static RoutingFileSystem& FromRequest(fuse_req_t request) {
    return static_cast<RoutingFileSystem&>(FuseConnection::FromRequest(request).file_system());
  }
  // Calls the member `kOperation` of the operations of `node`'s owner.
  template <auto kOperation, Use kUse, typename... Arguments>
  static void Forward(fuse_req_t request, fuse_ino_t node, Arguments... arguments);
  static void AddTwoNodeOperations(fuse_lowlevel_ops& operations);

  Task<Result<InodeLocation>> LocateInode(fuse_ino_t /*node*/) override { co_return MakeError(ErrorCode::kStale); }
  // Null unless `node` is of a live volume.
  VolumeTable::Volume* FindVolume(fuse_ino_t node);
  Route SelectRoute(fuse_req_t request, fuse_ino_t node, Use use);
  // For a change that names two nodes. It converts `other_node` as it does `node`.
  Route SelectRoute(fuse_req_t request, fuse_ino_t node, fuse_ino_t& other_node);
  Task<Status> SyncVolumes(fuse_req_t request);
  Task<Status> AttachAndRepeat(fuse_req_t request, VolumeTable::Volume& volume);

  const bool has_volume_list_;
  SnapshotFileSystem snapshots_;
  VolumeTable volumes_;
  VolumeListFileSystem volume_list_;
  std::optional<fuse_lowlevel_ops> live_operations_;  // The same for all volumes.
  const fuse_lowlevel_ops snapshot_operations_ = snapshots_.GetOperations();
  const fuse_lowlevel_ops volume_list_operations_ = volume_list_.GetOperations();
  FileSystem* callback_target_ = this;
};

}  // namespace rowan
