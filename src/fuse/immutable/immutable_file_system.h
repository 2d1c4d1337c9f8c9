// Trees of snapshots, which the kernel caches without limit: names, absent names, attributes, listings, symlinks and
// pages. Opening and closing send no request, so a warm access never reaches this process.
//
// A node id and st_ino are hashes of what the node shows. A file that is unchanged between two trees is one
// node, with one page cache; a directory belongs to one tree. A node lives until the kernel forgets it. An open file,
// mapping or working directory keeps the directories above it in the kernel, and so keeps its tree's reader alive.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>
#include <absl/container/node_hash_map.h>

#include <array>
#include <set>

#include "client/release/directory_cache.h"
#include "fuse/device/file_system.h"
#include "fuse/immutable/node_id_table.h"

namespace rowan {

class ImmutableFileSystem : public FileSystem, public MountedFileSystem {
 public:
  static constexpr unsigned kCapabilities = FUSE_CAP_READDIRPLUS | FUSE_CAP_READDIRPLUS_AUTO | FUSE_CAP_CACHE_SYMLINKS |
                                            FUSE_CAP_EXPLICIT_INVAL_DATA | FUSE_CAP_EXPORT_SUPPORT;

  explicit ImmutableFileSystem(FuseConnection& connection, NodeIdTable node_ids = NodeIdTable());

  // Makes file handles valid in every mount with the same `source`, and in no other. Otherwise a node id is the node's
  // st_ino. Call it before nodes are inherited: a predecessor's choice replaces this one.
  void EnableFileHandles(std::string_view source);
  // Shows a directory of `reader`'s tree at the mount point. A successor inherits it, and does not run
  // `find_directory`.
  Task<Status> SetRootTree(std::shared_ptr<ViewReader> reader, Task<Result<InodeId>> find_directory);
  fuse_lowlevel_ops GetOperations() const override;
  // A negative `lookup_count` adds lookups.
  virtual void Forget(fuse_ino_t node, int64_t lookup_count);

 protected:
  // The volume, the inode, and the content version of a file or the release of a directory. A subclass's own nodes have
  // volume 0.
  using NodeKey = std::array<uint64_t, 3>;

  struct Node {
    NodeKey key{};
    Attributes attributes;
    uint64_t lookup_count = 0;
    // Of its latest lookup. A successor does not know the name.
    fuse_ino_t parent = FUSE_ROOT_ID;
    std::string name;
    std::shared_ptr<ViewReader> reader;  // Also of a block volume's file, which is the root of its tree.
    // The trees in which the kernel has looked the node up.
    absl::InlinedVector<std::weak_ptr<ViewReader>, 2> readers;
    RetainedRecord record;
    // The last request that the predecessor has counted in `lookup_count`. It may be repeated.
    uint64_t counted_request_id = 0;
  };

  struct FoundNode {
    NodeKey key{};
    Attributes attributes;
    std::shared_ptr<ViewReader> reader;
  };

  static NodeKey MakeDirectoryKey(VolumeId volume, InodeId inode, ReleaseNumber release) {
    return {volume.value(), inode.value(), release.value()};
  }
  fuse_ino_t GetNodeId(const NodeKey& key) const;
  // The st_ino.
  uint64_t GetInodeNumber(const NodeKey& key) const { return node_ids_.AssignId(HashKey(key)); }
  const Node* FindNode(fuse_ino_t node) const;
  void SetRoot(const Attributes& attributes, const NodeKey& key, std::shared_ptr<ViewReader> reader);
  // Takes over the nodes that the kernel has from the predecessor.
  void InheritNodes(const std::function<std::shared_ptr<ViewReader>(View)>& create_reader);
  // Counts one lookup, which the caller must then send to the kernel.
  fuse_entry_param AddLookup(fuse_ino_t parent, const NodeKey& key, const Attributes& attributes,
                             const std::shared_ptr<ViewReader>& reader, std::string_view name = {});
  // RecordListing for a subclass's own directory. False if the kernel does not have that node.
  bool UpdateListing(fuse_ino_t directory, std::string_view listing);
  DirectoryCache& directories() { return directories_; }
  static Status ReplyAbsent(fuse_req_t request);
  Task<Result<Attributes>> GetRootAttributes(std::shared_ptr<ViewReader> reader, InodeId root = kRootInode);

  Result<InodeLocation> LocateInode(fuse_ino_t node) override;
  // A node is read from the tree with the highest rank, which is the likeliest to remain.
  virtual int GetTreeRank(View /*view*/) const { return 0; }

  // Of the name that leads to the node `key`, in seconds.
  virtual double GetEntryTimeout(const NodeKey& /*key*/) const { return kUnlimitedCacheTimeout; }
  virtual double GetAttributeTimeout(const Attributes& /*attributes*/) const { return kUnlimitedCacheTimeout; }
  Task<Status> Lookup(fuse_req_t request, fuse_ino_t directory, std::string name) override;
  Task<Status> GetAttributes(fuse_req_t request, fuse_ino_t node, fuse_file_info file) override;
  virtual Task<Status> ListDirectory(fuse_ino_t directory, DirectoryReply reply);

  // immutable_file_handles.cc. kStale means that there is no such node.
  // A `seed` other than 0 resolves a collision, and gives an id that no other mount resolves.
  static fuse_ino_t MakeStableNodeId(const NodeKey& key, uint64_t seed = 0);
  static Task<Result<FoundNode>> FindInTree(fuse_ino_t id, std::shared_ptr<ViewReader> reader, ReleaseNumber release);
  virtual Task<Result<FoundNode>> ResolveNodeId(fuse_ino_t id, bool may_use_cache);
  virtual Task<Result<FoundNode>> FindParent(NodeKey key, std::shared_ptr<ViewReader> reader);
  // Whether the node has the same times in every mount.
  virtual bool HasFixedTimes(const NodeKey& /*key*/) const { return true; }

 private:
  // For AddLookup: the lookup has no name.
  static constexpr fuse_ino_t kUnknownParent = 0;

  // `name` is "." or "..".
  Task<Status> LookUpHandle(fuse_req_t request, fuse_ino_t id, std::string name);
  // For a file whose trees are gone. One that was opened by its handle keeps no directory in the kernel.
  Task<Status> AddAnotherTree(fuse_ino_t id);
  uint32_t ComputeGeneration(const NodeKey& key, const Attributes& attributes) const;
  // The NFS server must ask for the mode of each inode that may have an ACL, so the kernel does not cache it.
  bool MayHaveModeForNfsServer(const Attributes& attributes) const;
  double SelectAttributeTimeout(const Attributes& attributes) const;
  fuse_entry_param MakeNodeEntry(const NodeKey& key, const Attributes& attributes, fuse_ino_t id) const;
  uint64_t GetInodeNumber(fuse_ino_t id, const NodeKey& key) const;
  static void AddTree(Node& node, const std::shared_ptr<ViewReader>& tree);
  const Attributes* FindFixedAttributes(fuse_ino_t node) const override;
  Task<Result<std::string>> QueryXattr(fuse_ino_t node, std::string name) override;
  Task<Result<std::vector<std::string>>> QueryXattrNames(fuse_ino_t node) override;
  // Runs `kHandler`, and repeats it with the node's other trees after kStale, or while the sites lack its tree.
  template <auto kHandler, typename... Arguments>
  Task<Status> RunOnAnyTree(fuse_req_t request, fuse_ino_t node, Arguments... arguments);
  template <auto kHandler, typename... Arguments>
  static void StartOnAnyTree(fuse_req_t request, fuse_ino_t node, Arguments... arguments);
  // Runs `handler`, which reads `node` from `tree`. Once a site has refused that tree and the node has a better one, it
  // cancels `handler`, and returns nullopt unless the I/O timeout has passed since `start_time`.
  Task<std::optional<Status>> RunUntilTreeIsRefused(Task<Status> handler, fuse_ino_t node,
                                                    std::shared_ptr<ViewReader> tree, TimePoint start_time);
  // Returns whether `node` has a tree that has not failed with kStale.
  bool RecordStaleTree(fuse_ino_t node, const std::weak_ptr<ViewReader>& tree);
  static bool OwnsReader(const Attributes& attributes);
  static uint64_t HashKey(const NodeKey& key, uint64_t seed = 0);
  static NodeKey MakeChildKey(const NodeKey& directory_key, const Attributes& attributes);
  Node& FindOrAddNode(fuse_ino_t id);
  void RetainNode(fuse_ino_t id, Node& node) const;
  static bool IsAlreadyCounted(Node& node);
  Task<Status> ReadDirectory(fuse_ino_t node, DirectoryReply reply) override;

  absl::node_hash_map<fuse_ino_t, Node> nodes_;
  mutable NodeIdTable node_ids_;  // A key's id never changes, so assigning it is no visible change.
  uint64_t handle_seed_ = 0;      // 0 without file handles.
  DirectoryCache directories_;
  std::set<std::weak_ptr<ViewReader>, std::owner_less<>> stale_trees_;
};

}  // namespace rowan
