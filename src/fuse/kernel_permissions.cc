#include "fuse/kernel_permissions.h"

#include <sys/stat.h>

namespace rowan {
namespace {

constexpr size_t kMaxInodeCount = 16 * 1024;

// Setuid and setgid are ignored: they grant no access, and may be outdated in a leased answer.
void UpdateEntry(KernelPermissions::Entry& entry, const Attributes& current) {
  const Attributes previous = std::exchange(entry.attributes, current);
  const uint32_t added_bits = current.mode & ~previous.mode;
  const bool is_restricted = previous.user_id != current.user_id || previous.group_id != current.group_id ||
                             (previous.mode & ~current.mode & ACCESSPERMS) != 0 || (added_bits & S_ISVTX) != 0;
  entry.has_changed |= is_restricted || (added_bits & ACCESSPERMS) != 0;
  entry.has_pending_restriction |= is_restricted;
}

}  // namespace

KernelPermissions::KernelPermissions() : entries_(kMaxInodeCount) {}

void KernelPermissions::RecordReply(const Attributes& attributes, bool is_open) {
  Entry* const entry = entries_.Find(attributes.inode);
  if (entry == nullptr) {
    // An open file has had earlier replies, whose entry has been evicted or was a predecessor's.
    entries_.Insert(attributes.inode, {.attributes = attributes, .has_changed = is_open});
    return;
  }
  UpdateEntry(*entry, attributes);
  entry->has_pending_restriction &= is_open;
}

void KernelPermissions::RecordMutation(const Operation& operation, const MutationResult& result) {
  if (!result.attributes) return;
  const Attributes& attributes = *result.attributes;
  Entry* const entry = entries_.Find(attributes.inode);
  const auto* const change = std::get_if<SetAttributes>(&operation);
  if (entry == nullptr) {
    if (std::holds_alternative<CreateInode>(operation)) entries_.Insert(attributes.inode, {attributes});
  } else if (change != nullptr && (change->mode || change->user_id || change->group_id)) {
    entry->attributes = attributes;  // The kernel has them before the call returns.
  } else {
    UpdateEntry(*entry, attributes);
  }
}

void KernelPermissions::RecordUnsentAttributes(const Attributes& attributes) {
  if (Entry* const entry = entries_.Find(attributes.inode)) return UpdateEntry(*entry, attributes);
  entries_.Insert(attributes.inode, {.attributes = attributes, .has_changed = true, .has_pending_restriction = true});
}

}  // namespace rowan
