// Release 0.3 has retained the holders of locks, but not their ranges. So each inherited holder is presumed to have the
// whole file, until the volume has shown the ranges that it cannot have.
#include <algorithm>

#include "fuse/live/open_file.h"

namespace rowan {
namespace {

// Per holder. The ranges that have not been tested by then stay presumed.
constexpr int kMaxQueryCount = 1024;

// Returns an unlock for each range in which `owner` has no fcntl lock in `session`.
Task<LockList> ListAbsentRanges(ViewReader& reader, InodeId inode, SessionId session, uint64_t owner) {
  LockList unlocks;
  // A query finds only the locks of other owners.
  LockList ranges{{.type = LockType::kExclusive, .owner = ~owner}};
  for (int count = 0; count < kMaxQueryCount && !ranges.empty(); ++count) {
    const FileLock range = ranges.back();
    ranges.pop_back();
    const Result<FileLock> conflict = co_await reader.RunQuery(TestLockQuery{inode, session, range});
    if (!conflict.ok() || conflict->type == LockType::kMapping || conflict->delegation_epoch) break;
    // Without a conflict, it has the whole file.
    const FileLock part{.owner = owner,
                        .first_offset = std::max(range.first_offset, conflict->first_offset),
                        .last_offset = std::min(range.last_offset, conflict->last_offset)};
    // Another owner's shared lock may hide one of `owner`.
    if (conflict->type == LockType::kUnlocked || (conflict->type == LockType::kExclusive && conflict->owner != owner)) {
      unlocks.push_back(part);
    }
    if (range.first_offset < part.first_offset) ranges.emplace_back(range).last_offset = part.first_offset - 1;
    if (range.last_offset > part.last_offset) ranges.emplace_back(range).first_offset = part.last_offset + 1;
  }
  co_return unlocks;
}

}  // namespace

void OpenFile::PresumeLockRanges() {
  std::vector<uint64_t> owners;
  for (const auto& [holder, handle] : state_.lock_handles) {
    if (HasLockRange(holder)) continue;
    state_.lock_ranges.push_back({.type = LockType::kShared, .is_flock = holder.second, .owner = holder.first});
    if (!holder.second) owners.push_back(holder.first);
  }
  if (owners.empty()) return;
  const uint64_t request_id = std::exchange(current_task_context, 0);
  unlocks_.Spawn(NarrowPresumedRanges(std::move(owners)));
  current_task_context = request_id;
}

Task<> OpenFile::NarrowPresumedRanges(std::vector<uint64_t> owners) {
  const auto permit = co_await lock_mutex_.Acquire();
  co_await runtime_.Yield();  // Until the mount has been constructed.
  const SessionId session = client_.session();
  LockList unlocks;
  for (const uint64_t owner : owners) {
    const LockList ranges = co_await ListAbsentRanges(client_.reader(), inode(), session, owner);
    unlocks.insert(unlocks.end(), ranges.begin(), ranges.end());
  }
  // The locks of an expired session are absent too, but their holders still rely on them.
  const Result<MutationResult> result = co_await client_.Mutate(NoOperation{});
  if (!result.ok() || client_.session() != session || client_.HasLostLocks(inode())) co_return;
  for (const FileLock& unlock : unlocks) state_.lock_ranges = ChangeLocks(std::move(state_.lock_ranges), unlock);
  for (const uint64_t owner : owners) {
    if (!HasLockRange({owner, false})) state_.lock_handles.erase({owner, false});
  }
  RetainState();
}

}  // namespace rowan
