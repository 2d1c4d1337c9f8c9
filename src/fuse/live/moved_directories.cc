#include "fuse/live/moved_directories.h"

#include <absl/hash/hash.h>
#include <sys/stat.h>

namespace rowan {
namespace {

constexpr size_t kMaxDirectoryCount = 65536;

}  // namespace

MovedDirectories::MovedDirectories(Runtime& runtime, CallerInspector& inspector)
    : inspector_(inspector), parents_(kMaxDirectoryCount), rename_epoch_(runtime.Now().time_since_epoch().count()) {}

Task<bool> MovedDirectories::NeedsAlias(pid_t thread_id, InodeId parent, InodeId directory) {
  if (thread_id == 0) co_return false;
  if (const InodeId* known_parent = parents_.Find(directory); known_parent != nullptr && *known_parent == parent) {
    co_return false;
  }
  const RequestOrigin origin = co_await inspector_.FindRequestOrigin(thread_id);
  // A revalidation moves no entry, and an alias would make the kernel drop a valid one with the mounts below it.
  if (origin.is_of_renamed_entry) co_return origin.is_first_lookup;
  if (origin.is_known) parents_.Insert(directory, parent);
  co_return false;
}

fuse_entry_param MovedDirectories::MakeAliasEntry(NodeMap nodes, InodeId parent, const Attributes& directory) const {
  fuse_entry_param entry = MakeEntry(directory, nodes.GetAliasNode(directory.inode), 0);
  // The kernel may still have the alias under another parent. From Linux 5.14 on, a new generation replaces it.
  entry.generation = static_cast<uint32_t>(absl::HashOf(parent, rename_epoch_));
  return entry;
}

void MovedDirectories::RecordMutation(const Operation& operation, const MutationResult& result) {
  const auto* rename = std::get_if<RenameEntry>(&operation);
  // The result names only one of the two inodes that an exchange moves.
  if (rename != nullptr && rename->mode == RenameMode::kExchange) {
    parents_.Clear();
    ++rename_epoch_;
  }
  if (!result.attributes || !S_ISDIR(result.attributes->mode)) return;
  if (rename != nullptr) {
    // The kernel may have moved the alias instead.
    parents_.Erase(result.attributes->inode);
    ++rename_epoch_;
  } else if (const auto* creation = std::get_if<CreateInode>(&operation)) {
    parents_.Insert(result.attributes->inode, creation->directory);
  }
}

}  // namespace rowan
