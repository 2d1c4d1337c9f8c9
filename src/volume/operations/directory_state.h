// The records of directory_accounts.h.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <limits>
#include <optional>
#include <set>
#include <string>

#include "base/codec.h"
#include "base/ids.h"
#include "base/units.h"

namespace rowan::volume {

inline constexpr InodeId kEndInode{std::numeric_limits<uint64_t>::max()};

// The arithmetic is modulo 2^64, so a value can also be a difference.
struct DirectoryTotals {
  using Format = StoredRecordFormat;

  uint64_t GetChargedBytes() const { return linked_bytes + unlinked_bytes; }
  void AddMultiple(const DirectoryTotals& other, uint64_t factor) {
    inode_count += factor * other.inode_count;
    file_count += factor * other.file_count;
    directory_count += factor * other.directory_count;
    linked_bytes += factor * other.linked_bytes;
    unlinked_bytes += factor * other.unlinked_bytes;
    reserved_bytes += factor * other.reserved_bytes;
    retained_bytes += factor * other.retained_bytes;
  }
  bool operator==(const DirectoryTotals&) const = default;

  uint64_t inode_count = 0;  // Also of unlinked inodes, so that their accounts last until they are reclaimed.
  // These three are of what has a name in the live volume. The account's own directory is included.
  uint64_t file_count = 0;
  uint64_t directory_count = 0;
  uint64_t linked_bytes = 0;
  uint64_t unlinked_bytes = 0;  // The charged bytes of unlinked files, and of the files of branches.
  // These two are as in QuotaReservation.
  uint64_t reserved_bytes = 0;
  uint64_t retained_bytes = 0;
};

// A row of kDirectoryAccounts. It exists while its totals are not zero.
struct DirectoryAccount {
  using Format = StoredRecordFormat;
  InodeId parent;  // The account that includes these totals. InodeId() for the top of a tree.
  DirectoryTotals totals;
  uint64_t quota_bytes = 0;    // A copy of Inode::quota_bytes.
  WallTime shortage_time{};    // As in QuotaReservation.
  bool has_directory = false;  // Whether the totals include the directory's own inode, and so cannot become zero.
};

// What has been added to one account, but so far only to those records at or above it that have a quota.
struct PendingDifference {
  DirectoryTotals totals;
  absl::InlinedVector<InodeId, 2> quota_accounts;  // The innermost first.
};

// Like dirty records, these are part of one process's cache: no result may depend on when they are flushed.
using PendingDifferences = absl::flat_hash_map<InodeId, PendingDifference>;

// In the volume's header.
struct DirectoryState {
  using Format = StoredRecordFormat;
  bool IsCounted(InodeId inode) const { return inode < first_uncounted_inode; }
  bool IsComplete() const { return first_uncounted_inode == kEndInode; }

  // The accounts include exactly the inodes below this one. It stays InodeId() in a block volume.
  InodeId first_uncounted_inode;
  uint64_t quota_count = 0;
  // Staged changes can make a directory its own ancestor for a while. Its account is then below the root's.
  std::set<InodeId> cyclic_directories;
  // From RestartDirectoryCount until that count is complete.
  bool is_recounting = false;
  // Until the earlier accounts are deleted: the key of the next row to clear.
  std::optional<std::string> clearing_cursor;
};

}  // namespace rowan::volume
