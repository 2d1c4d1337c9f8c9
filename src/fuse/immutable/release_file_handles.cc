// The part of ReleaseFileSystem that resolves file handles. That of a directory names one release. That of a file names
// its content, and so lasts while any release has the file unchanged.
#include <ranges>
#include <set>

#include "fuse/immutable/release_file_system.h"
#include "fuse/immutable/stable_node_id.h"

namespace rowan {

bool ReleaseFileSystem::HasFixedTimes(const NodeKey& key) const {
  return key[0] != 0 || static_cast<NodeKind>(key[1]) == NodeKind::kRelease;
}

auto ReleaseFileSystem::ResolveNodeId(fuse_ino_t id, bool may_use_cache) -> Task<Result<FoundNode>> {
  if (const StableNodeId parts = StableNodeId::Decode(id); parts.is_virtual()) {
    co_return co_await FindVirtualNode(static_cast<NodeKind>(parts.tag - 1), ReleaseNumber(parts.number));
  }
  if (const ResolvedHandle* cached = resolved_handles_.Find(id);
      may_use_cache && cached != nullptr && handle_trees_.contains(cached->release)) {
    co_return cached->node;
  }
  const std::vector<ReleaseNumber> known_releases = listed_releases_;
  const Result<FoundNode> found = co_await SearchReleases(id, known_releases);
  if (found.code() != ErrorCode::kStale) co_return found;
  // Another host may have made the handle in a release that this one has yet to learn of.
  ROWAN_CO_ASSIGN_OR_RETURN(std::vector<ReleaseNumber> new_releases, co_await client_.ListReleases());
  for (const ReleaseNumber number : known_releases) std::erase(new_releases, number);
  co_return co_await SearchReleases(id, std::move(new_releases));
}

auto ReleaseFileSystem::FindVirtualNode(NodeKind kind, ReleaseNumber number) -> Task<Result<FoundNode>> {
  if (kind == NodeKind::kReleaseList) co_return FoundNode{MakeKey(kind), MakeReleaseListAttributes()};
  if (!number) co_return MakeError(ErrorCode::kStale);
  if (kind == NodeKind::kCurrentLink) co_return FoundNode{MakeKey(kind, number), MakeLinkAttributes(number)};
  if (kind != NodeKind::kRelease) co_return MakeError(ErrorCode::kStale);
  const Result<Attributes> attributes = co_await LoadRelease(number, /*is_pinned=*/false);
  if (attributes.code() == ErrorCode::kNotFound) co_return MakeError(ErrorCode::kStale);
  ROWAN_CO_RETURN_IF_ERROR(attributes);
  co_return FoundNode{MakeKey(kind, number), *attributes};
}

auto ReleaseFileSystem::FindParent(NodeKey key, std::shared_ptr<ViewReader> reader) -> Task<Result<FoundNode>> {
  const auto [volume, inode, release] = key;
  if (volume != 0) {
    co_return co_await (InodeId(inode) == kRootInode ? FindVirtualNode(NodeKind::kRelease, ReleaseNumber(release))
                                                     : ImmutableFileSystem::FindParent(key, std::move(reader)));
  }
  if (static_cast<NodeKind>(inode) != NodeKind::kRelease) co_return FoundNode{MakeKey(NodeKind::kRoot)};
  co_return co_await FindVirtualNode(NodeKind::kReleaseList, ReleaseNumber());
}

auto ReleaseFileSystem::SearchReleases(fuse_ino_t id, std::vector<ReleaseNumber> numbers) -> Task<Result<FoundNode>> {
  const InodeId inode(StableNodeId::Decode(id).number);
  std::set<View> searched_views;
  for (const ReleaseNumber number : std::views::reverse(numbers)) {
    ROWAN_CO_ASSIGN_OR_RETURN(const Trees trees, co_await LoadHandleTrees(number));
    for (const std::shared_ptr<ViewReader>& tree : trees) {
      const bool is_directory = MakeStableNodeId(MakeDirectoryKey(tree->view().volume, inode, number)) == id;
      if (!searched_views.insert(tree->view()).second && !is_directory) continue;
      const Result<FoundNode> found = co_await FindInTree(id, tree, number);
      if (found.ok()) resolved_handles_.Insert(id, {*found, number});
      if (found.code() != ErrorCode::kStale) co_return found;
    }
  }
  co_return MakeError(ErrorCode::kStale);
}

auto ReleaseFileSystem::LoadHandleTrees(ReleaseNumber number) -> Task<Result<Trees>> {
  if (const auto loaded = handle_trees_.find(number); loaded != handle_trees_.end()) co_return loaded->second;
  const Result<Release> release = co_await client_.GetRelease(number, /*is_in_use=*/true);
  if (release.code() == ErrorCode::kNotFound) co_return Trees();
  ROWAN_CO_RETURN_IF_ERROR(release);
  Trees trees;
  for (const ReleasedVolume& volume : release->volumes) {
    trees.push_back(std::make_shared<ViewReader>(sites_, volume.view));
  }
  co_return handle_trees_.try_emplace(number, std::move(trees)).first->second;
}

}  // namespace rowan
