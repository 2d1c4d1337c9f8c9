#include "fuse/live/kernel_permissions.h"

#include <sys/stat.h>

namespace rowan {
namespace {

constexpr size_t kMaxInodeCount = 16 * 1024;
// An update occupies one of the 64 worker threads, and its GETATTR may need another for a notification. That GETATTR
// waits for a query and a flush of the floor, and after a takeover every open file needs an update.
constexpr size_t kMaxUpdateCount = 16;
// An attempt fails only because of a request that began before the update, or of a write to a cached file.
constexpr int kMaxUpdateAttemptCount = 32;
constexpr Duration kMinRetryDelay = 1ms;
constexpr Duration kMaxUpdateRetryDelay = 50ms;

bool HasPermissions(const Attributes& attributes, const InodeStatus& permissions) {
  return ((attributes.mode ^ permissions.mode) & (ACCESSPERMS | S_ISVTX)) == 0 &&
         attributes.user_id == permissions.user_id && attributes.group_id == permissions.group_id;
}

bool HasSamePermissions(const Attributes& left, const Attributes& right) {
  return HasPermissions(left, {right.mode, right.user_id, right.group_id});
}

// Setuid and setgid are ignored: they grant no access, and may be outdated in a leased answer.
void UpdateEntry(KernelPermissions::Entry& entry, const Attributes& current) {
  const Attributes previous = std::exchange(entry.attributes, current);
  if (HasSamePermissions(previous, current)) return;
  const uint32_t added_bits = current.mode & ~previous.mode;
  const bool is_restricted = previous.user_id != current.user_id || previous.group_id != current.group_id ||
                             (previous.mode & ~current.mode & ACCESSPERMS) != 0 || (added_bits & S_ISVTX) != 0;
  entry.has_changed = entry.needs_update = true;
  if (previous.user_id != current.user_id) entry.former_owner_id = previous.user_id;
  entry.has_pending_restriction |= is_restricted;
}

}  // namespace

KernelPermissions::KernelPermissions(Kernel& kernel, NodeMap nodes, VolumeClient& client)
    : kernel_(kernel), nodes_(nodes), client_(client), entries_(kMaxInodeCount), update_slots_(kMaxUpdateCount) {}

Task<> KernelPermissions::WaitForUpdate(InodeId inode) {
  if (const auto found = updates_.find(inode); found != updates_.end()) co_await found->second.finished.Get();
}

Task<> KernelPermissions::PrepareReply(Attributes attributes, bool is_open) {
  const InodeId inode = attributes.inode;
  // An update in progress may have older attributes than this reply. The next one cannot.
  if (updates_.contains(inode)) co_await WaitForUpdate(inode);
  if (!updates_.contains(inode)) {
    RecordReply(attributes, is_open);
    Entry& entry = *entries_.Find(inode);
    if (!entry.needs_update && (!entry.removals || entry.removals->empty())) co_return;
    if (entry.removals) entry.removals->RemoveAppliedReplies();
    updates_.try_emplace(inode);
    update_tasks_.Spawn(RunUpdate(inode));
  }
  co_await WaitForUpdate(inode);
}

Task<> KernelPermissions::RunUpdate(InodeId inode) {
  const Semaphore::Permit permit = co_await update_slots_.Acquire();
  Backoff backoff(runtime_, kMinRetryDelay, kMaxUpdateRetryDelay);
  for (int attempt = 0; attempt < kMaxUpdateAttemptCount; ++attempt) {
    updates_.at(inode).is_invalidated = false;
    const std::optional<InodeStatus> permissions = co_await kernel_.RefreshInode(nodes_.GetNode(inode), /*link=*/"");
    Entry* const entry = entries_.Find(inode);
    if (entry == nullptr) break;
    entry->needs_update = false;
    entry->is_unreachable = !permissions && handles_.contains(inode);
    if (!permissions) break;
    if (!updates_.at(inode).is_invalidated && HasPermissions(entry->attributes, *permissions) &&
        (permissions->link_count > 0 || entry->attributes.link_count == 0)) {
      entry->has_pending_restriction = false;
      break;
    }
    co_await backoff.Wait();
  }
  updates_.extract(inode).mapped().finished.Set(true);
}

// PageCache makes the kernel discard a reply that shows a larger size. So each answer is used twice, or no attempt
// would succeed while another host appends.
Task<Result<Attributes>> KernelPermissions::AnswerUpdate(InodeId inode) {
  if (const auto update = updates_.find(inode); update != updates_.end()) {
    const std::optional<Attributes> answer = std::exchange(update->second.last_answer, std::nullopt);
    const Entry* const entry = entries_.Find(inode);
    if (answer && entry != nullptr && HasSamePermissions(*answer, entry->attributes)) co_return *answer;
  }
  ROWAN_CO_ASSIGN_OR_RETURN(const Attributes attributes, co_await client_.reader().RunQuery(GetAttributesQuery{inode}));
  const auto update = updates_.find(inode);
  if (update != updates_.end()) update->second.last_answer = attributes;
  if (update != updates_.end() || entries_.Find(inode) != nullptr) RecordUnsentAttributes(attributes);
  co_return attributes;
}

void KernelPermissions::RemoveHandle(InodeId inode, uint64_t handle) {
  const auto found = handles_.find(inode);
  if (found == handles_.end()) return;
  found->second.erase(handle);
  if (found->second.empty()) handles_.erase(found);
}

void KernelPermissions::RecordReply(const Attributes& attributes, bool is_open) {
  Entry* const entry = entries_.Find(attributes.inode);
  if (entry == nullptr) {
    // An open file has had earlier replies, whose entry has been evicted or was a predecessor's.
    entries_.Insert(attributes.inode, {.attributes = attributes, .has_changed = is_open, .needs_update = is_open});
    return;
  }
  UpdateEntry(*entry, attributes);
  entry->has_pending_restriction &= is_open;
  if (entry->former_owner_id && !handles_.contains(attributes.inode)) {
    entry->former_owner_id.reset();
  }
}

void KernelPermissions::RecordMutation(const Operation& operation, const MutationResult& result) {
  const bool keeps_link =
      std::holds_alternative<RemoveEntry>(operation) && result.attributes && result.attributes->link_count > 0;
  if (Entry* const unlinked = entries_.Find(keeps_link ? result.attributes->inode : result.replaced_file)) {
    (unlinked->removals ? *unlinked->removals : unlinked->removals.emplace(kernel_)).AddCurrentReply({});
  }
  if (!result.attributes) return;
  const Attributes& attributes = *result.attributes;
  Entry* const entry = entries_.Find(attributes.inode);
  const auto* const change = std::get_if<SetAttributes>(&operation);
  if (entry == nullptr) {
    if (std::holds_alternative<CreateInode>(operation)) entries_.Insert(attributes.inode, {attributes});
  } else if (entry->attributes.content_version > attributes.content_version) {
    // A later change has overtaken this result.
    if (!HasSamePermissions(entry->attributes, attributes)) InvalidatePermissions(attributes.inode);
  } else if (change != nullptr && (change->mode || change->user_id || change->group_id)) {
    entry->attributes = attributes;  // The kernel has them before the call returns.
  } else {
    UpdateEntry(*entry, attributes);
  }
}

void KernelPermissions::InvalidatePermissions(InodeId inode) {
  if (Entry* const entry = entries_.Find(inode)) entry->has_changed = entry->needs_update = true;
  if (const auto update = updates_.find(inode); update != updates_.end()) update->second.is_invalidated = true;
}

void KernelPermissions::RecordUndisturbedCheck(InodeId inode) {
  if (Entry* const entry = entries_.Find(inode)) entry->is_unreachable = false;
}

void KernelPermissions::RecordUnsentAttributes(const Attributes& attributes) {
  if (Entry* const entry = entries_.Find(attributes.inode)) return UpdateEntry(*entry, attributes);
  entries_.Insert(
      attributes.inode,
      {.attributes = attributes, .has_changed = true, .needs_update = true, .has_pending_restriction = true});
}

}  // namespace rowan
