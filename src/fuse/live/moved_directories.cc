#include "fuse/live/moved_directories.h"

#include <absl/hash/hash.h>
#include <sys/stat.h>

#include <algorithm>
#include <utility>

namespace rowan {
namespace {

constexpr size_t kMaxDirectoryCount = 65536;
constexpr size_t kMaxThreadCount = 1024;
constexpr size_t kMaxLookupCount = 4096;
constexpr size_t kMaxDepth = 2048;
// For two lookups of one call, if nothing shows that the call has ended in between.
constexpr Duration kRepetitionTimeout = 2s;
// The same, if a request usually does.
constexpr Duration kCallTimeout = 60s;

// The counter of the exchanges that may have moved an entry out of `parent`. It differs from that of its own renames.
size_t GetExchangeIndex(InodeId parent, size_t counter_count) {
  return (parent.value() + counter_count / 2) % counter_count;
}

}  // namespace

MovedDirectories::MovedDirectories(Runtime& runtime, CallerInspector& inspector)
    : runtime_(runtime),
      inspector_(inspector),
      lookups_(kMaxLookupCount),
      repetition_times_(kMaxThreadCount),
      parents_(kMaxDirectoryCount),
      unconfirmed_parents_(kMaxDirectoryCount),
      alias_generations_(kMaxDirectoryCount),
      aliases_(kMaxDirectoryCount),
      rename_epoch_(runtime.Now().time_since_epoch().count()) {}

bool MovedDirectories::HasRecentRepetition(pid_t thread_id) {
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

std::optional<MovedDirectories::Lookup> MovedDirectories::FindLookup(pid_t thread_id, InodeId directory) {
  const Lookup* const lookup = lookups_.Find({thread_id, directory});
  return lookup != nullptr && runtime_.Now() < lookup->time + kCallTimeout ? std::optional(*lookup) : std::nullopt;
}

void MovedDirectories::RecordUse(pid_t thread_id, InodeId directory) {
  const std::optional<Lookup> lookup = FindLookup(thread_id, directory);
  if (!lookup) return;
  lookups_.Erase({thread_id, directory});
  if (parents_.Find(directory) != nullptr) parents_.Insert(directory, lookup->parent);
}

Task<bool> MovedDirectories::NeedsAlias(pid_t thread_id, InodeId parent, bool is_parent_alias, std::string name,
                                        InodeId directory) {
  std::optional<Lookup> last = FindLookup(thread_id, directory);
  // A repeated call has the same name. Another one follows a rename, and so shows no failed move.
  if (last && (last->parent != parent || last->name != name)) last.reset();
  const InodeId* const confirmed_parent = parents_.Find(directory);
  if (confirmed_parent != nullptr && *confirmed_parent == parent && !last && !is_parent_alias) co_return false;
  if (IsKnownAncestor(directory, parent)) co_return true;
  const InodeId* const known_parent = FindParent(directory);
  const bool is_parent_known = known_parent != nullptr;
  const bool may_need_move = (is_parent_known && *known_parent != parent) || last || is_parent_alias;
  // The usual node's place if this lookup does not move it.
  const InodeId old_parent = last ? last->old_parent : is_parent_known ? *known_parent : InodeId();
  const RequestOrigin origin = co_await inspector_.FindRequestOrigin(thread_id);
  // A revalidation moves no entry, and an alias would make the kernel drop a valid one with the mounts below it.
  if (origin.is_of_renamed_entry) {
    if (origin.is_first_lookup) parents_.Insert(directory, InodeId());
    co_return origin.is_first_lookup;
  }
  const TimePoint now = runtime_.Now();
  const bool is_host_renaming = now < last_rename_time_ + kRepetitionTimeout;
  const bool has_failed = last && last->may_be_first_lookup;
  const TimePoint* const repetition_time = repetition_times_.Find(thread_id);
  const bool is_below_new_alias =
      is_parent_alias && repetition_time != nullptr && now < *repetition_time + kCallTimeout;
  // Such a call may have no attempt left, and both paths of a rename must have the same nodes.
  const bool is_in_repeated_call = may_need_move && HasRecentRepetition(thread_id);
  const bool may_be_first_lookup = origin.is_first_lookup || (!origin.is_known && is_host_renaming);
  const bool needs_alias = may_be_first_lookup && (has_failed || is_below_new_alias || is_in_repeated_call);
  if (needs_alias) {
    lookups_.Erase({thread_id, directory});
    // The time must not expire between those paths.
    if (has_failed || (is_in_repeated_call && is_host_renaming)) RecordRepetition(thread_id);
  } else if (may_need_move || (is_host_renaming && (origin.is_first_lookup || (origin.is_known && !is_parent_known)))) {
    // The revalidated entry may be an alias, or another directory's. A first lookup then follows.
    // Without an alias, a revalidation after a first lookup shows that the move has succeeded.
    const bool may_have_failed =
        !origin.is_revalidation || (has_failed && alias_generations_.Find(directory) != nullptr);
    lookups_.Insert({thread_id, directory}, {parent, std::move(name), old_parent, now, may_have_failed});
  }
  if (origin.is_known) {
    parents_.Insert(directory, (origin.is_first_lookup && may_need_move) || is_parent_alias ? InodeId() : parent);
  } else {
    parents_.Erase(directory);
    unconfirmed_parents_.Insert(directory, needs_alias ? old_parent : parent);
  }
  if (!needs_alias && !origin.is_revalidation) alias_generations_.Erase(directory);
  co_return needs_alias;
}

fuse_entry_param MovedDirectories::MakeAliasEntry(NodeMap nodes, InodeId parent, bool is_parent_alias,
                                                  const Attributes& directory) {
  // The kernel may still have an alias under another parent, or under another node of this one. So the generation
  // changes whenever that one would have to move.
  const Alias* const parent_alias = is_parent_alias ? aliases_.Find(parent) : nullptr;
  const uint64_t rename_count = rename_counts_[directory.inode.value() % rename_counts_.size()];
  const uint64_t exchange_count = rename_counts_[GetExchangeIndex(parent, rename_counts_.size())];
  const uint32_t generation = alias_generations_.Insert(
      directory.inode,
      static_cast<uint32_t>(absl::HashOf(parent, is_parent_alias, parent_alias != nullptr ? parent_alias->sequence : 0,
                                         rename_epoch_, rename_count, exchange_count)));
  // Each generation gets the next node id, which leaves the descriptors of the earlier aliases usable.
  Alias* alias = aliases_.Find(directory.inode);
  if (alias == nullptr) alias = &aliases_.Insert(directory.inode, {generation, /*sequence=*/generation});
  if (alias->generation != generation) *alias = {generation, alias->sequence + 1};
  fuse_entry_param entry = MakeEntry(directory, nodes.GetAliasNode(directory.inode, alias->sequence), 0);
  // From Linux 5.14 on, this replaces an inode with the same node id, and fails any later use of that one with EIO.
  if (!nodes.HasAliasSequence(directory.inode)) entry.generation += generation;
  return entry;
}

void MovedDirectories::RecordRename(pid_t thread_id, InodeId source_directory, InodeId target_directory) {
  if (source_directory == target_directory) return;
  if (std::exchange(last_renaming_thread_id_, thread_id) != thread_id) other_rename_time_ = last_rename_time_;
  last_rename_time_ = runtime_.Now();
}

// While another thread renames, the moves of the next call would fail too.
void MovedDirectories::EndRepetition(pid_t thread_id) {
  const TimePoint rename_time = thread_id == last_renaming_thread_id_ ? other_rename_time_ : last_rename_time_;
  if (runtime_.Now() >= rename_time + kRepetitionTimeout) repetition_times_.Erase(thread_id);
}

void MovedDirectories::RecordMutation(const Operation& operation, const MutationResult& result) {
  const auto* rename = std::get_if<RenameEntry>(&operation);
  if (rename != nullptr && rename->source_directory == rename->target_directory) return;
  if (rename != nullptr) last_rename_time_ = runtime_.Now();
  // The result names only one of the two inodes that an exchange moves.
  if (rename != nullptr && rename->mode == RenameMode::kExchange) {
    for (const InodeId parent : {rename->source_directory, rename->target_directory}) {
      for (auto* const parents : {&parents_, &unconfirmed_parents_}) {
        if (std::ranges::count(parents->GetValues(), parent) > 0) parents->Clear();
      }
      ++rename_counts_[GetExchangeIndex(parent, rename_counts_.size())];
    }
  }
  if (!result.attributes || !S_ISDIR(result.attributes->mode)) return;
  if (rename != nullptr) {
    // The kernel may have moved the alias instead.
    if (alias_generations_.Find(result.attributes->inode) == nullptr) {
      parents_.Erase(result.attributes->inode);
      unconfirmed_parents_.Erase(result.attributes->inode);
    }
    ++rename_counts_[result.attributes->inode.value() % rename_counts_.size()];
  } else if (const auto* creation = std::get_if<CreateInode>(&operation)) {
    parents_.Insert(result.attributes->inode, creation->directory);
  }
}

}  // namespace rowan
