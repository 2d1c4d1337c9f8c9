// Read-only questions about one View. Each is answered at exactly one version. A missing inode is kStale.
#pragma once

#include <algorithm>
#include <string>
#include <variant>
#include <vector>

#include "base/status.h"
#include "rpc/schema/change_feed.h"
#include "rpc/schema/directory_usage.h"
#include "rpc/schema/file_types.h"
#include "rpc/schema/lease.h"
#include "rpc/schema/transaction.h"
#include "rpc/schema/tree_job.h"
#include "rpc/schema/unfinished.h"

namespace rowan {

// An unlinked inode that has not been reclaimed still answers, with link_count 0.
struct GetAttributesQuery {
  using Answer = Attributes;
  InodeId inode;
  // Only the type, owner, permissions and has_xattrs need to be fresh. A setuid or setgid bit may outlast a write.
  bool is_for_traversal = false;

  QueryProperties GetProperties() const {
    return {inode, RequiredAccess::kNone, is_for_traversal ? AnswerLease::kPermissions : AnswerLease::kContent,
            BufferedWrites::kMerged, 1};
  }
};

// An absent name is kNotFound.
struct LookupQuery {
  using Format = FrozenValueFormat;
  using Answer = Attributes;
  InodeId directory;
  std::string name;
  bool is_for_traversal = false;  // As in GetAttributesQuery, if it finds a directory.

  static constexpr size_t kBaseFieldCount = 3;
  // The same for a file that is changing, whose name then stays leased. Its link count is fresh too.
  bool accepts_partial_file = false;

  QueryProperties GetProperties() const {
    return {directory, RequiredAccess::kSearch, AnswerLease::kEntry, BufferedWrites::kMerged, 1};
  }
};

// True for the attributes of a file that come from a lease on its permissions, so that its size and times may be stale.
inline bool IsPartial(const Attributes& file) { return !file.content_version; }

// The lookup of a mount, which asks separately for a file's size.
inline LookupQuery MakePathLookup(InodeId directory, std::string name) {
  return {directory, std::move(name), /*is_for_traversal=*/true, /*accepts_partial_file=*/true};
}

struct DirectoryEntry {
  std::string name;
  // Stable while the entry exists, increasing along the listing, and between 3 and 2^63 - 1.
  uint64_t cookie = 0;
  Attributes attributes;
};

struct DirectoryPage {
  std::vector<DirectoryEntry> entries;  // Without "." and "..".
  bool is_last = false;
  InodeId parent;
  Version content_version;  // Of the directory.

  static constexpr size_t kBaseFieldCount = 4;
  // Set in a page that has no entries but is not the last: the `after_cookie` with which to continue.
  uint64_t resume_cookie = 0;
};

struct ReadDirectoryQuery {
  using Answer = DirectoryPage;
  InodeId directory;
  uint64_t after_cookie = 0;
  uint32_t max_entry_count = 256;  // The server caps it at 4096.

  static constexpr size_t kBaseFieldCount = 3;
  // Lets the server stop after bounded work even if it has found no entry. ViewReader sets it, and then continues.
  bool accepts_empty_page = false;
  // The caller uses only the absence of names, so a complete listing can be leased until a name is added.
  bool is_for_absence = false;

  QueryProperties GetProperties() const {
    return {directory, RequiredAccess::kRead, AnswerLease::kNone, BufferedWrites::kIrrelevant,
            1 + size_t{max_entry_count}};
  }
};

struct ReadSymlinkQuery {
  using Answer = std::string;
  InodeId inode;

  QueryProperties GetProperties() const {
    return {inode, RequiredAccess::kNone, AnswerLease::kContent, BufferedWrites::kIrrelevant, kLargeAnswerCost};
  }
};

struct GetXattrQuery {
  using Answer = std::string;
  InodeId inode;
  std::string name;

  QueryProperties GetProperties() const {
    const RequiredAccess access = name.starts_with("trusted.") ? RequiredAccess::kRoot
                                  : name.starts_with("user.")  ? RequiredAccess::kRead
                                                               : RequiredAccess::kNone;
    return {inode, access, AnswerLease::kPermissions, BufferedWrites::kIrrelevant, kLargeAnswerCost};
  }
};

struct ListXattrsQuery {
  using Answer = std::vector<std::string>;
  InodeId inode;

  QueryProperties GetProperties() const {
    return {inode, RequiredAccess::kNone, AnswerLease::kPermissions, BufferedWrites::kIrrelevant, kLargeAnswerCost};
  }
};

struct ExtentMap {
  uint64_t file_size = 0;
  // True if the range's extents are those at `cached_version`; `extents` is then empty. `file_size` is always set.
  bool is_unchanged = false;
  // Sorted, disjoint and clipped to the range and the file size. Gaps are holes.
  std::vector<Extent> extents;

  static constexpr size_t kBaseFieldCount = 3;
  SessionId write_lease_holder;  // As in Attributes.
};

// It bounds the size of a message and the time that a server spends on it. A range of this many bytes never has more.
inline constexpr size_t kMaxExtentsPerAnswer = 256 * kKiB;

// kTooLarge if the range has changed and has more than kMaxExtentsPerAnswer extents.
struct GetExtentsQuery {
  using Answer = ExtentMap;
  InodeId inode;
  ByteRange range;  // At most 2 * kMaxIoBytes long.
  Version cached_version;

  QueryProperties GetProperties() const {
    return {inode, RequiredAccess::kReadOrExecute, AnswerLease::kContent, BufferedWrites::kFlushed,
            1 + std::min<uint64_t>(range.length, kMaxIoBytes) / kChecksumBlockBytes};
  }
};

// Holes are reported in aligned blocks of this size, as on a local file system: a block with one written byte is data.
// Programs rely on that. For example, qemu-img takes the state of a sector's first byte for that of the whole sector.
inline constexpr uint64_t kHoleBlockBytes = 4 * kKiB;

struct DataRanges {
  uint64_t file_size = 0;
  std::vector<ByteRange> ranges;  // The data blocks: sorted, merged, and clipped to the queried range and the file.
  // The ranges describe the file up to here. It is past the queried offset, unless that is at or past `file_size`.
  uint64_t end_offset = 0;

  static constexpr size_t kBaseFieldCount = 3;
  SessionId write_lease_holder;  // As in Attributes.
};

// For SEEK_DATA, SEEK_HOLE and NBD_CMD_BLOCK_STATUS. The server bounds its work by stopping early.
struct FindDataQuery {
  using Answer = DataRanges;
  InodeId inode;
  ByteRange range;

  static constexpr size_t kBaseFieldCount = 2;
  bool is_exact = false;  // Otherwise, and at a server of release 0.5, the ranges are whole blocks.

  QueryProperties GetProperties() const {
    return {inode, RequiredAccess::kNone, AnswerLease::kNone, BufferedWrites::kFlushed, kLargeAnswerCost};
  }
};

// Answers a lock that conflicts with `lock`, or one of type kUnlocked.
struct TestLockQuery {
  using Answer = FileLock;
  InodeId inode;
  SessionId session;
  FileLock lock;

  QueryProperties GetProperties() const {
    return {inode, RequiredAccess::kNone, AnswerLease::kNone, BufferedWrites::kIrrelevant, kLargeAnswerCost};
  }
};

struct VolumeUsage {
  uint64_t used_bytes = 0;   // Allocated bytes of all files.
  uint64_t quota_bytes = 0;  // 0 is unlimited.
  uint64_t inode_count = 0;
  uint64_t session_count = 0;
  uint64_t snapshot_count = 0;
  // Logical bytes that the stores can still take; filled in by the gateway.
  uint64_t cluster_available_bytes = 0;

  static constexpr size_t kBaseFieldCount = 6;
  // If the first three are of a directory quota: the least room that the quotas above it and the volume's leave.
  std::optional<uint64_t> outer_room_bytes;
};

struct GetUsageQuery {
  using Answer = VolumeUsage;

  static constexpr size_t kBaseFieldCount = 0;
  InodeId inode;  // If a directory quota limits this live inode, the answer describes the innermost one.

  QueryProperties GetProperties() const {
    return {InodeId(), RequiredAccess::kNone, AnswerLease::kNone, BufferedWrites::kIrrelevant, kLargeAnswerCost};
  }
};

struct SnapshotInfo {
  using Format = FrozenValueFormat;
  std::string name;
  Version version;
  WallTime creation_time{};
  WallTime deletion_time{};  // Of a deleted snapshot that can still be restored.
};

// Named snapshots, oldest first.
struct ListSnapshotsQuery {
  using Answer = std::vector<SnapshotInfo>;
  bool lists_deleted = false;  // Instead of the others.

  static constexpr size_t kBaseFieldCount = 1;
  std::string name;  // If set, the server may leave out the snapshots with other names.

  QueryProperties GetProperties() const {
    return {InodeId(), RequiredAccess::kNone, AnswerLease::kNone, BufferedWrites::kIrrelevant, kLargeAnswerCost};
  }
};

// As GetAttributesQuery, but its lease is a *watch*: the leader grants it also for a changing inode, revokes it after
// another session's commit instead of before, and answers that session only once the revocation is acknowledged. So
// a cached answer is not fresh. Feature version 4.
struct WatchInodeQuery {
  using Answer = Attributes;
  InodeId inode;
  SessionId session;
  bool includes_content = false;  // Otherwise writes do not revoke the watch.

  static constexpr size_t kBaseFieldCount = 3;
  // Asks for a *shared* watch: all sessions use one key, and a change sends a WatchNotice instead of a revocation. If a
  // server of release 0.4 drops this field, the grant has the session's own key.
  bool is_shared = false;

  QueryProperties GetProperties() const {
    return {inode, RequiredAccess::kNone, AnswerLease::kNone, BufferedWrites::kMerged, 1};
  }
};

using Query =
    std::variant<GetAttributesQuery, LookupQuery, ReadDirectoryQuery, ReadSymlinkQuery, GetXattrQuery, ListXattrsQuery,
                 GetExtentsQuery, FindDataQuery, TestLockQuery, GetUsageQuery, ListSnapshotsQuery, ListUnfinishedQuery,
                 WatchInodeQuery, ListTransactionsQuery, GetDirectoryUsageQuery, GetTreeJobQuery, ListChangesQuery>;
using Answer = std::variant<Attributes, DirectoryPage, std::string, std::vector<std::string>, ExtentMap, DataRanges,
                            FileLock, VolumeUsage, std::vector<SnapshotInfo>, UnfinishedPage, TransactionList,
                            DirectoryUsagePage, TreeJobStatus, ChangePage>;

inline QueryProperties GetProperties(const Query& query) {
  return std::visit([](const auto& typed) { return typed.GetProperties(); }, query);
}

// Null for an error or another type of answer.
inline const Attributes* GetAttributes(const Result<Answer>& answer) {
  return answer.ok() ? std::get_if<Attributes>(&*answer) : nullptr;
}

struct ViewQuery {
  View view;
  // The highest version of the volume that the client has seen. A live view below it is kUnavailable (I7).
  Version floor;
  Query query;

  static constexpr size_t kBaseFieldCount = 3;
  // Set by the gateway for a path grant: the answer shows nothing outside this directory. Feature version 5.
  InodeId tree_root;
  Version tree_min_version;  // As in Grant. Feature version 6.
};

struct VersionedAnswer {
  // The version that `answer` reflects, also when it is an error such as kNotFound.
  Version version;
  Result<Answer> answer;
  std::optional<LeaseGrant> lease;

  static constexpr size_t kBaseFieldCount = 3;
  // If set, `answer` shows no change that became visible after this version. A host's flushed floor needs to cover only
  // that (I7).
  Version change_version;

  Version GetChangeVersion() const { return change_version ? change_version : version; }
};

}  // namespace rowan
