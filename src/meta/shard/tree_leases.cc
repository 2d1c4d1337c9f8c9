#include "meta/shard/tree_leases.h"

#include <set>

#include "lease/lease_keys.h"

namespace rowan {

void AppendTreeKeys(ShardState& state, const Mutation& mutation, std::vector<LeaseKey>& keys) {
  const auto* rename = std::get_if<RenameEntry>(&mutation.operation);
  if (rename == nullptr || rename->source_directory == rename->target_directory) return;
  std::vector<InodeId> sources = state.queries().ListAncestors(mutation.volume, rename->source_directory);
  std::vector<InodeId> targets = state.queries().ListAncestors(mutation.volume, rename->target_directory);
  while (!sources.empty() && !targets.empty() && sources.back() == targets.back()) {
    sources.pop_back();
    targets.pop_back();
  }
  sources.insert(sources.end(), targets.begin(), targets.end());
  for (const InodeId root : sources) keys.push_back(GetTreeKey(mutation.volume, root));
}

void AppendTreeKeysOfMerge(ShardState& state, VolumeId volume, InodeId root, std::span<const InodeId> claimed_inodes,
                           std::vector<LeaseKey>& keys) {
  std::set<InodeId> listed_directories{RemoveBranchTag(root)};
  for (const InodeId inode : claimed_inodes) {
    for (const InodeId directory : state.queries().ListAncestors(volume, inode)) {
      if (!listed_directories.insert(directory).second) break;
      keys.push_back(GetTreeKey(volume, directory));
    }
  }
}

}  // namespace rowan
