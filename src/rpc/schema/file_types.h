// The types that queries and mutations share.
#pragma once

#include <limits>
#include <string>

#include "base/ids.h"
#include "base/units.h"
#include "rpc/schema/object.h"

namespace rowan {

// A file volume's root directory, or a block volume's only file.
inline constexpr InodeId kRootInode{1};
inline constexpr size_t kMaxNameBytes = 255;
inline constexpr size_t kMaxSymlinkBytes = 4095;
inline constexpr uint64_t kMaxFileBytes = std::numeric_limits<int64_t>::max();
// The largest read or write that is one request, and therefore atomic.
inline constexpr size_t kMaxIoBytes = kMaxObjectBytes;

// What a read names: a snapshot or pin of a volume, or the live volume if `snapshot` is Version().
struct View {
  using Format = FrozenValueFormat;
  VolumeId volume;
  Version snapshot;

  auto operator<=>(const View&) const = default;

  template <typename Hash>
  friend Hash AbslHashValue(Hash hash, const View& view) {
    return Hash::combine(std::move(hash), view.volume, view.snapshot);
  }
};

struct Attributes {
  using Format = FrozenValueFormat;
  InodeId inode;
  uint32_t mode = 0;  // As st_mode.
  uint32_t link_count = 0;
  uint32_t user_id = 0;
  uint32_t group_id = 0;
  uint64_t size = 0;
  uint64_t allocated_bytes = 0;
  uint64_t device = 0;
  WallTime access_time{};
  WallTime modification_time{};
  WallTime change_time{};
  // The version of the last change to data, attributes, xattrs or directory entries; compaction leaves it alone. So
  // (volume, inode, content_version) names immutable content.
  Version content_version;
  bool has_xattrs = false;

  static constexpr size_t kBaseFieldCount = 13;
  // If set, that session may have buffered later changes (write_lease.h). ViewReader recalls them before it answers,
  // except for the entries of a DirectoryPage. It means nothing in a snapshot.
  SessionId write_lease_holder;
  // Tells apart the inodes that get one number when a cluster is restored from a backup (I24). It never changes. It is
  // 0 if the inode is from before feature version 6, or has arrived in a mirror round.
  uint32_t creation_stamp = 0;

  bool operator==(const Attributes&) const = default;
};

struct ByteRange {
  using Format = FrozenValueFormat;
  uint64_t offset = 0;
  uint64_t length = 0;

  bool operator==(const ByteRange&) const = default;
};

enum class LockType : uint8_t {
  kUnlocked,
  kShared,
  kExclusive,
  // Only hosts of version 0.4 take it, for a file that they have both locked and mapped for writing. It conflicts with
  // another session's kMapping and first lock on the file, and ends with the session's last other lock.
  kMapping,
  // A cache lock lets a host's kernel keep the file's pages: no other session can change the data or the size. It is
  // independent of kShared and kExclusive (volume/operations/cache_locks.h). Feature version 5.
  kSharedCache,
  kExclusiveCache,
};

inline bool IsCacheLock(LockType type) { return type == LockType::kSharedCache || type == LockType::kExclusiveCache; }

// An advisory lock, held by (session, owner). flock and fcntl locks do not conflict with each other.
struct FileLock {
  using Format = FrozenValueFormat;
  LockType type = LockType::kUnlocked;
  bool is_flock = false;
  uint64_t owner = 0;
  uint64_t first_offset = 0;
  uint64_t last_offset = kMaxFileBytes;  // Inclusive.
  uint32_t process_id = 0;

  static constexpr size_t kBaseFieldCount = 6;
  // If set, this is no lock, but stands for whatever locks its session has granted locally (write_lease.h).
  Version delegation_epoch;
};

}  // namespace rowan
