// The versioned records: what a snapshot covers and what a difference carries. Chunk is in chunk.h.
#pragma once

#include <sys/stat.h>

#include <map>
#include <set>
#include <string>
#include <vector>

#include "base/checksum.h"
#include "rpc/schema/file_types.h"
#include "rpc/schema/transaction.h"
#include "rpc/schema/unfinished.h"
#include "volume/map/chunk.h"
#include "volume/map/inode_charge.h"

namespace rowan::volume {

// Chunks in [first_index, end_index) that were last changed at or before `version` read as holes. This makes a large
// truncation take effect at once, while their records are deleted later.
struct ChunkRemoval {
  using Format = StoredRecordFormat;
  uint64_t first_index = 0;
  uint64_t end_index = 0;
  Version version;

  bool Covers(uint64_t index, const Chunk& chunk) const {
    return index >= first_index && index < end_index && chunk.version <= version;
  }
};

// The attributes that were set after a write lease was broken. Its late changes are older, and leave these alone.
struct SupersededAttributes {
  using Format = StoredRecordFormat;
  uint32_t mode_mask = 0;
  bool has_user_id = false;
  bool has_group_id = false;
  bool has_access_time = false;
  bool has_modification_time = false;
  bool has_change_time = false;

  bool operator==(const SupersededAttributes&) const = default;
};

// A broken write lease whose holder has not confirmed that all its buffered changes are saved.
struct BrokenLease {
  using Format = StoredRecordFormat;
  SessionId holder;
  Version epoch;

  bool operator==(const BrokenLease&) const = default;
};

// See write_leases.h.
struct WriteLease {
  using Format = StoredRecordFormat;
  Version epoch;  // Version() if there is no lease.
  uint64_t next_index = 0;
  uint64_t queued_mask = 0;  // Has the bit `index % kBufferedChangeWindow` for each queued change.
  // Whether an entry before feature version 3 has set attributes after the lease was broken. It is unknown which.
  bool has_foreign_attributes = false;

  static constexpr size_t kBaseFieldCount = 4;
  SupersededAttributes superseded;
};

struct LinkName {
  using Format = StoredRecordFormat;
  InodeId parent;
  std::string name;

  bool operator==(const LinkName&) const = default;
};

struct Inode {
  using Format = StoredRecordFormat;
  static constexpr RecordKind kKind = RecordKind::kInode;

  InodeId id() const { return attributes.inode; }
  bool IsDirectory() const { return S_ISDIR(attributes.mode); }
  // The bytes that count towards the quotas.
  uint64_t GetChargedBytes() const { return attributes.allocated_bytes - uncharged_bytes; }
  InodeCharge GetCharge() const {
    return {parent, IsDirectory() ? quota_bytes : GetChargedBytes(), /*exists=*/true, IsDirectory(),
            attributes.link_count > 0};
  }
  bool IsChunkRemoved(uint64_t index, const Chunk& chunk) const {
    for (const ChunkRemoval& removal : removals) {
      if (removal.Covers(index, chunk)) return true;
    }
    return false;
  }
  size_t EstimateHeapBytes() const {
    return name.size() + symlink_target.size() + removals.size() * sizeof(ChunkRemoval) +
           writers.size() * sizeof(SessionId) + broken_leases.size() * sizeof(BrokenLease) +
           earlier_links.size() * (sizeof(LinkName) + name.size());
  }

  Attributes attributes;
  // The most recent link. It is exact for a directory; for other inodes, see link_names.h.
  InodeId parent;
  std::string name;
  std::string symlink_target;
  uint64_t entry_count = 0;
  uint64_t mapped_bytes = 0;  // Of all stored chunks, those under `removals` included.
  Version map_version;        // Of the last change to any chunk.
  Version unmap_version;      // Of the last removal of a whole chunk.
  std::vector<ChunkRemoval> removals;
  std::vector<SessionId> writers;  // Sorted. The sessions for which the file is unfinished.
  bool is_freed = false;           // It is being reclaimed, and counts as missing.

  static constexpr size_t kBaseFieldCount = 11;
  WriteLease write_lease;
  Version anonymous_version;  // Of its creation, while an anonymous file has never had a link.
  // The part of the allocated bytes that stopped counting towards the quotas at the last unlink, or at a later close.
  uint64_t uncharged_bytes = 0;
  uint64_t removed_bytes = 0;              // The part of `mapped_bytes` that is known to be under `removals`.
  bool has_allowance = false;              // Whether the file has a row in kAllowances.
  std::vector<BrokenLease> broken_leases;  // At most one for each of `writers`.
  std::vector<LinkName> earlier_links;     // See link_names.h. Feature version 4.
  // A mirror could not copy it, or a snapshot dropped it as unlinked. Unreadable until emptied. Feature version 4.
  bool lacks_data = false;
  bool lacks_records = false;  // See incomplete_inodes.h. Feature version 5.
  uint64_t quota_bytes = 0;    // Of a directory; 0 is unlimited. Feature version 5.
};

inline bool IsLinked(const Inode* inode) { return inode != nullptr && inode->attributes.link_count > 0; }

// Its key's index is the cookie, so that one record serves both lookups and listings.
struct Entry {
  using Format = StoredRecordFormat;
  static constexpr RecordKind kKind = RecordKind::kEntry;

  size_t EstimateHeapBytes() const { return name.size(); }

  std::string name;
  InodeId inode;
};

inline constexpr uint64_t kMinCookie = 3;
inline constexpr uint64_t kEndCookie = uint64_t{1} << 63;

inline uint64_t ComputeCookie(InodeId directory, std::string_view name) {
  return kMinCookie + ComputeChecksum(name, RemoveBranchTag(directory).value()) % (kEndCookie - kMinCookie);
}

struct Xattrs {
  using Format = StoredRecordFormat;
  static constexpr RecordKind kKind = RecordKind::kXattrs;

  size_t EstimateHeapBytes() const {
    constexpr size_t kNodeBytes = 96;
    size_t size = 0;
    for (const auto& [name, value] : values) size += name.size() + value.size() + kNodeBytes;
    return size;
  }

  std::map<std::string, std::string, std::less<>> values;
};

// Written when a snapshot is taken. The live totals are in the volume's header.
struct Usage {
  using Format = StoredRecordFormat;
  static constexpr RecordKind kKind = RecordKind::kUsage;

  uint64_t used_bytes = 0;
  uint64_t quota_bytes = 0;
  uint64_t inode_count = 0;

  static constexpr size_t kBaseFieldCount = 3;
  // Only of a snapshot: VolumeHeader::files_with_estimated_allocation, for its clones. Feature version 5.
  std::set<InodeId> estimated_files;
  // Only of a composite snapshot: the latest of the transactions since its base that it has whole. Feature version 6.
  std::set<TransactionId> whole_transactions;

  bool operator==(const Usage&) const = default;
};

// Written when a snapshot is taken, if a file or import is unfinished. The live marks are in unfinished_files.h.
struct UnfinishedList {
  using Format = StoredRecordFormat;
  static constexpr RecordKind kKind = RecordKind::kUnfinishedList;

  size_t EstimateHeapBytes() const {
    size_t size = 0;
    for (const UnfinishedFile& file : files) size += sizeof(file) + file.path.size() + file.host_name.size();
    return size;
  }
  // `max_count` is ListBounds::mark_count.
  bool IsComplete(size_t max_count) const { return files.size() < max_count; }
  bool HasAllImports(size_t max_count) const { return IsComplete(max_count) || files.back().inode; }
  // The marks of the imports, and one that stands for those that the list may omit.
  std::vector<UnfinishedFile> ListImports(size_t max_count) const {
    std::vector<UnfinishedFile> imports;
    for (const UnfinishedFile& mark : files) {
      if (!mark.inode && (HasAllImports(max_count) || !mark.IsPlaceholder())) imports.push_back(mark);
    }
    if (!HasAllImports(max_count)) imports.insert(imports.begin(), MakePlaceholderMark(kOmittedImportsHost));
    return imports;
  }

  std::vector<UnfinishedFile> files;  // The imports come first.

  static constexpr size_t kBaseFieldCount = 1;
  // By the path of an import: the tops of the trees that it has written. Without an entry, they are unknown. Feature
  // version 6.
  std::map<std::string, std::set<InodeId>> import_roots;
};

}  // namespace rowan::volume
