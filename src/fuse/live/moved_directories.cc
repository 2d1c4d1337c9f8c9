#include "fuse/live/moved_directories.h"

#include <absl/hash/hash.h>
#include <sys/stat.h>

namespace rowan {
namespace {

constexpr size_t kMaxDirectoryCount = 65536;
constexpr size_t kMaxThreadCount = 1024;
constexpr size_t kMaxDepth = 2048;
// For two lookups of one call.
constexpr Duration kRepetitionTimeout = 2s;

}  // namespace

MovedDirectories::MovedDirectories(Runtime& runtime, CallerInspector& inspector)
    : runtime_(runtime),
      inspector_(inspector),
      lookups_(kMaxThreadCount),
      repetition_times_(kMaxThreadCount),
      parents_(kMaxDirectoryCount),
      unconfirmed_parents_(kMaxDirectoryCount),
      rename_epoch_(runtime.Now().time_since_epoch().count()) {}

bool MovedDirectories::MayBeRepeatedCall(pid_t thread_id) {
  const TimePoint* const time = repetition_times_.Find(thread_id);
  return time != nullptr && runtime_.Now() < *time + kRepetitionTimeout;
}

const InodeId* MovedDirectories::FindParent(InodeId directory) {
  const InodeId* const parent = parents_.Find(directory);
  return parent != nullptr ? parent : unconfirmed_parents_.Find(directory);
}

bool MovedDirectories::IsKnownAncestor(InodeId directory, InodeId descendant) {
  const InodeId* ancestor = FindParent(descendant);
  for (size_t depth = 0; ancestor != nullptr && *ancestor != directory && depth < kMaxDepth; ++depth) {
    ancestor = FindParent(*ancestor);
  }
  return ancestor != nullptr && *ancestor == directory;
}

Task<bool> MovedDirectories::NeedsAlias(pid_t thread_id, InodeId parent, InodeId directory) {
  std::optional<Lookup> last;
  if (const Lookup* const found = lookups_.Find(thread_id)) {
    if (runtime_.Now() < found->time + kRepetitionTimeout) last = *found;
    if (!last || last->is_alias) lookups_.Erase(thread_id);
  }
  const bool is_below_last = last && last->directory == parent;
  // The kernel would have to move the entries below an alias as well.
  const bool is_below_alias = is_below_last && last->is_alias;
  // The thread has entered the directory, so the move has succeeded.
  if (is_below_last && !last->is_alias) parents_.Insert(parent, last->parent);
  const bool is_repeated = last && !last->is_alias && last->parent == parent && last->directory == directory;
  const InodeId* const known_parent = parents_.Find(directory);
  const bool may_need_move = (known_parent != nullptr && *known_parent != parent) || is_below_alias || is_repeated;
  if (known_parent != nullptr && !may_need_move) co_return false;
  if (IsKnownAncestor(directory, parent)) co_return true;
  const RequestOrigin origin = thread_id != 0 ? co_await inspector_.FindRequestOrigin(thread_id) : RequestOrigin();
  // A revalidation moves no entry, and an alias would make the kernel drop a valid one with the mounts below it.
  if (origin.is_of_renamed_entry) co_return origin.is_first_lookup;
  if (origin.is_first_lookup && may_need_move) {
    // A second first lookup proves that the move has failed.
    const bool needs_alias = is_below_alias || (is_repeated && last->is_first_lookup);
    lookups_.Insert(thread_id, {parent, directory, runtime_.Now(), /*is_first_lookup=*/true, needs_alias});
    parents_.Insert(directory, InodeId());
    if (needs_alias) repetition_times_.Insert(thread_id, runtime_.Now());
    co_return needs_alias;
  }
  // The revalidated entry may be an alias, or another directory's. A first lookup then follows.
  if (origin.is_revalidation && may_need_move) {
    lookups_.Insert(thread_id, {parent, directory, is_repeated ? last->time : runtime_.Now()});
  }
  if (origin.is_known) {
    parents_.Insert(directory, parent);
  } else {
    parents_.Erase(directory);
    unconfirmed_parents_.Insert(directory, parent);
  }
  co_return false;
}

fuse_entry_param MovedDirectories::MakeAliasEntry(NodeMap nodes, InodeId parent, const Attributes& directory) const {
  fuse_entry_param entry = MakeEntry(directory, nodes.GetAliasNode(directory.inode), 0);
  // The kernel may still have the alias under another parent. From Linux 5.14 on, a new generation replaces it.
  // That fails any call that uses the old one with EIO, so a rename of another directory must not change it.
  const uint64_t rename_count = rename_counts_[directory.inode.value() % rename_counts_.size()];
  entry.generation = static_cast<uint32_t>(absl::HashOf(parent, rename_epoch_, rename_count));
  return entry;
}

void MovedDirectories::RecordMutation(const Operation& operation, const MutationResult& result) {
  const auto* rename = std::get_if<RenameEntry>(&operation);
  // The result names only one of the two inodes that an exchange moves.
  if (rename != nullptr && rename->mode == RenameMode::kExchange) {
    parents_.Clear();
    unconfirmed_parents_.Clear();
    ++rename_epoch_;
  }
  if (!result.attributes || !S_ISDIR(result.attributes->mode)) return;
  if (rename != nullptr) {
    // The kernel may have moved the alias instead.
    parents_.Erase(result.attributes->inode);
    unconfirmed_parents_.Erase(result.attributes->inode);
    ++rename_counts_[result.attributes->inode.value() % rename_counts_.size()];
  } else if (const auto* creation = std::get_if<CreateInode>(&operation)) {
    parents_.Insert(result.attributes->inode, creation->directory);
  }
}

}  // namespace rowan
