// Keeps the totals of every directory's tree, for `tree usage` and directory quotas (journal/directory-accounts.md).
//
// An *account* is the sum of the accounts below it and of its own inodes' totals. Those are a function of the inode's
// record alone (InodeCharge), and LiveVolume::SaveInode applies each difference to all accounts above. So whatever
// changes inodes keeps the totals exact. Accounts are not versioned: no snapshot, difference or lease covers them.
//
// A directory belongs to its own account, and any other inode to that of Inode::parent. An account outlasts its
// directory while inodes belong to it, and is below the root's while its directory is unknown. A directory without a
// parent is the top of a separate tree, which no other account includes.
//
// A walk over the accounts misses the CPU's caches at each level. So differences are summed per directory, and only the
// records of quotas get them at once. The others get them before a query, a checkpoint or a change of the hierarchy.
#pragma once

#include <absl/container/inlined_vector.h>

#include "rpc/schema/directory_usage.h"
#include "volume/map/live_volume.h"

namespace rowan::volume {

// The account of the files in `directory`. A branch uses those of the live directories that it has inherited.
InodeId GetAccountId(const VolumeHeader& header, InodeId directory);
// The account to which the inode `id` belongs, and what it adds to that.
std::pair<InodeId, DirectoryTotals> GetOwnTotals(const VolumeHeader& header, InodeId id, const InodeCharge& charge);

// Adds `difference` to `account` and to all accounts above it.
void AddToDirectoryAccounts(LiveVolume& volume, InodeId account, const DirectoryTotals& difference);
// Makes the cached record of every account exact. It does nothing once a read has missed, so a query may call it.
void FlushPendingDifferences(LiveVolume& volume);
// Call it when staged changes are complete.
void ResolveDirectoryCycles(LiveVolume& volume);

struct QuotaAccount {
  InodeId id;
  Cached<DirectoryAccount>* record = nullptr;
};
using QuotaAccounts = absl::InlinedVector<QuotaAccount, 4>;
// The accounts whose quotas limit the files in `directory`, the innermost first.
QuotaAccounts ListQuotaAccounts(LiveVolume& volume, InodeId directory);

// Returns up to `max_count` accounts directly below that of `directory`, from `first_child` on. Once the accounts are
// complete, these include all its subdirectories, and may include removed ones.
std::vector<InodeId> ListSubdirectories(LiveVolume& volume, InodeId directory, InodeId first_child, size_t max_count);

// A clone, and a volume from before feature version 5, begin without accounts.
inline bool NeedsDirectoryCount(const VolumeHeader& header) {
  return !header.is_block && !header.quotas.directories.IsComplete();
}
// Makes the next calls of CountDirectoryInodes delete all accounts, and compute them again.
Status RestartDirectoryCount(LiveVolume& volume);
// Adds up to `max_count` further inodes to the accounts, or only reads their records if `is_dry_run`. A clone also
// queues those that its source had yet to reclaim.
// With `finds_marks`, it also adds the marks that a clone has inherited without their rows (unfinished_files.h).
void CountDirectoryInodes(LiveVolume& volume, size_t max_count, bool is_dry_run, bool finds_marks = false);

// Reads the accounts that a change in `directory` will probably need.
void TouchDirectoryAccounts(LiveVolume& volume, InodeId directory);

Result<Answer> AnswerUsageQuery(LiveVolume& volume, const GetDirectoryUsageQuery& query);
// Replaces the volume's figures in `usage` with those of the innermost quota above `inode`, if there is one.
void ApplyDirectoryQuota(LiveVolume& volume, InodeId inode, VolumeUsage& usage);

}  // namespace rowan::volume
