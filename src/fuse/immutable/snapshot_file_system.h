// The unlisted `.snapshots` of every live directory, and the trees below it (journal/mount-roots.md).
//
// DIRECTORY/.snapshots/NAME is the inode DIRECTORY in that snapshot. Each such tree has its own nodes, because the
// kernel allows a directory only one path. The highest bit of all node ids, and of no live node's, is
// NodeIdTable::kLongIdBit. The kernel caches what is below NAME, but looks `.snapshots` and NAME up in every path
// walk, and those are fresh reads.
#pragma once

#include "fuse/immutable/immutable_file_system.h"
#include "fuse/immutable/snapshot_pins.h"
#include "rpc/schema/snapshot_names.h"

namespace rowan {

class SnapshotFileSystem final : public ImmutableFileSystem {
 public:
  SnapshotFileSystem(FuseConnection& connection, ServerPool& pool);

  static bool OwnsNode(fuse_ino_t node) { return node / NodeIdTable::kLongIdBit == 1; }
  // Replies to the LOOKUP of kSnapshotListName in `directory`, which the kernel knows as `directory_node`.
  Status ReplyWithSnapshotList(fuse_req_t request, const VolumeInfo& volume, InodeId directory,
                               fuse_ino_t directory_node);
  SnapshotPins& pins() { return pins_; }

 private:
  // Empty unless `node` is a `.snapshots`.
  std::optional<NodeKey> FindListKey(fuse_ino_t node) const;
  // The kernel's own check is not enough for a squashed root. `bits` is as for CheckPermissionBits.
  Task<Status> CheckAccess(fuse_req_t request, fuse_ino_t node, uint32_t bits);

  double GetEntryTimeout(const NodeKey& key) const override;
  double GetAttributeTimeout(const Attributes& attributes) const override;
  Task<Status> Lookup(fuse_req_t request, fuse_ino_t directory, std::string name) override;
  Task<Status> LookUpSnapshot(fuse_req_t request, fuse_ino_t list_node, NodeKey list_key, std::string name);
  Task<Status> GetAttributes(fuse_req_t request, fuse_ino_t node, fuse_file_info file) override;
  Task<Status> ListDirectory(fuse_ino_t directory, DirectoryReply reply) override;
  Task<Status> ListSnapshots(NodeKey list_key, DirectoryReply reply);
  Task<Status> Open(fuse_req_t request, fuse_ino_t node, fuse_file_info file) override;
  Task<Status> ReleaseFile(fuse_req_t request, fuse_ino_t node, fuse_file_info file) override;
  Task<Status> GetXattr(fuse_req_t request, fuse_ino_t node, std::string name, size_t capacity) override;

  ServerPool& pool_;
  SnapshotPins pins_;
};

}  // namespace rowan
