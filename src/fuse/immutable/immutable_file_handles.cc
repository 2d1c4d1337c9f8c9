// The part of ImmutableFileSystem that makes and resolves the file handles of NFS servers and open_by_handle_at, whose
// inodes the kernel need not have. The kernel compares the generation (journal/file-handles.md).
#include "base/checksum.h"
#include "fuse/immutable/immutable_file_system.h"
#include "fuse/immutable/stable_node_id.h"

namespace rowan {

void ImmutableFileSystem::EnableFileHandles(std::string_view source) { handle_seed_ = ComputeChecksum(source) | 1; }

fuse_ino_t ImmutableFileSystem::MakeStableNodeId(const NodeKey& key, uint64_t seed) {
  const auto [volume, inode, version] = key;
  if (volume == 0 && seed == 0) return StableNodeId{inode + 1, version}.Encode();
  return StableNodeId{StableNodeId::MakeHashTag(HashKey(key, seed)), inode}.Encode();
}

// The change time tells apart the releases that get one number when a cluster is restored from a backup.
uint32_t ImmutableFileSystem::ComputeGeneration(const NodeKey& key, const Attributes& attributes) const {
  if (handle_seed_ == 0) return 0;
  const uint64_t time = HasFixedTimes(key) ? attributes.change_time.count() : 0;
  return static_cast<uint32_t>(HashKey(key, handle_seed_ + time));
}

auto ImmutableFileSystem::FindInTree(fuse_ino_t id, std::shared_ptr<ViewReader> reader, ReleaseNumber release)
    -> Task<Result<FoundNode>> {
  const InodeId inode(StableNodeId::Decode(id).number);
  const Result<Attributes> attributes = co_await reader->RunQuery(GetAttributesQuery{inode});
  if (attributes.code() == ErrorCode::kNotFound) co_return MakeError(ErrorCode::kStale);
  ROWAN_CO_RETURN_IF_ERROR(attributes);
  const NodeKey directory_key = MakeDirectoryKey(reader->view().volume, inode, release);
  const NodeKey key = OwnsReader(*attributes) ? directory_key : MakeChildKey(directory_key, *attributes);
  if (attributes->link_count == 0 || MakeStableNodeId(key) != id) co_return MakeError(ErrorCode::kStale);
  co_return FoundNode{key, *attributes, std::move(reader)};
}

auto ImmutableFileSystem::ResolveNodeId(fuse_ino_t id, bool /*may_use_cache*/) -> Task<Result<FoundNode>> {
  return FindInTree(id, FindNode(FUSE_ROOT_ID)->reader, ReleaseNumber());
}

auto ImmutableFileSystem::FindParent(NodeKey key, std::shared_ptr<ViewReader> reader) -> Task<Result<FoundNode>> {
  // A walk gets to the volume's root only from outside the mounted directory.
  const InodeId directory(key[1]);
  if (!reader || directory == kRootInode) co_return MakeError(ErrorCode::kStale);
  ROWAN_CO_ASSIGN_OR_RETURN(const Attributes parent, co_await reader->RunQuery(LookupQuery{directory, ".."}));
  co_return FoundNode{MakeChildKey(key, parent), parent, std::move(reader)};
}

Task<Status> ImmutableFileSystem::LookUpHandle(fuse_req_t request, fuse_ino_t id, std::string name) {
  const bool is_parent = name == "..";
  const Node* const child = FindNode(id);
  if (handle_seed_ == 0 || (is_parent && child == nullptr)) co_return MakeError(ErrorCode::kStale);
  ROWAN_CO_ASSIGN_OR_RETURN(const FoundNode found, co_await (is_parent ? FindParent(child->key, child->reader)
                                                                       : ResolveNodeId(id, /*may_use_cache=*/true)));
  if (const Node& root = *FindNode(FUSE_ROOT_ID); is_parent && found.key == root.key) {
    co_return ReplyEntry(request, MakeEntry(root.attributes, FUSE_ROOT_ID, /*cache_timeout=*/0));
  }
  if (!is_parent && GetNodeId(found.key) != id) co_return MakeError(ErrorCode::kStale);
  co_return ReplyEntry(request, AddLookup(kUnknownParent, found.key, found.attributes, found.reader));
}

Task<Status> ImmutableFileSystem::AddAnotherTree(fuse_ino_t id) {
  const Node* const known = FindNode(id);
  if (handle_seed_ == 0 || known == nullptr || known->key[0] == 0 || OwnsReader(known->attributes)) {
    co_return MakeError(ErrorCode::kStale);
  }
  ROWAN_CO_ASSIGN_OR_RETURN(const FoundNode found, co_await ResolveNodeId(id, /*may_use_cache=*/false));
  const auto node = nodes_.find(id);
  if (node == nodes_.end() || node->second.key != found.key || stale_trees_.contains(found.reader)) {
    co_return MakeError(ErrorCode::kStale);
  }
  AddTree(node->second, found.reader);
  co_return Status{};
}

}  // namespace rowan
