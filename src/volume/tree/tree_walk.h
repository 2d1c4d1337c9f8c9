// What the walks of removals and copies share: their rows, and the caller's permissions.
#pragma once

#include "volume/operations/operations.h"

namespace rowan::volume {

// In the table kTreeJobRows. The key of an outcome is its kind and its job; the others have their job first.
enum class TreeJobRow : char {
  kLinkedCopy = 'l',  // Source inode.
  kOutcome = 'o',
  kQueuedWork = 'q',  // Index.
};

// A directory to list, or a batch of its entries to copy.
struct QueuedWork {
  using Format = StoredRecordFormat;
  WalkedInode directory;
  std::vector<Entry> entries;         // By inode.
  bool has_distinct_cookies = false;  // Whether no two names of the directory can collide in its copy.
  bool uses_index = false;            // Whether a removal lists only its subdirectories.
};

class TreeWalk {
 public:
  TreeWalk(LiveVolume& volume, TreeJobId id, TreeJob& job) : volume_(volume), id_(id), job_(job) {}

  Key MakeRowKey(TreeJobRow kind, uint64_t index) const {
    return volume_.MakeKey(VolumeTable::kTreeJobRows, id_, kind, index);
  }

  bool HasWork() const { return job_.queue_begin < job_.queue_end; }
  void PushWork(const QueuedWork& work);
  // These three require HasWork.
  QueuedWork GetFirstWork() const;
  void PopWork();
  // Lists the next entries of the first work's `directory`, and advances to those that follow. Sets `is_last`.
  std::vector<Entry> ListNextEntries(InodeId directory, size_t max_count, bool& is_last);

  // Fails unless the caller has all `bits` (S_IROTH, S_IWOTH, S_IXOTH) on `inode`, which is the entry `name` of the
  // source's `directory`.
  Status CheckAccess(const Inode& inode, uint32_t bits, InodeId directory, std::string_view name) const;
  // An error that names that entry by its path below the source's root.
  Status MakeEntryError(ErrorCode code, InodeId directory, std::string_view name, std::string_view problem) const;

 private:
  LiveVolume& volume_;
  const TreeJobId id_;
  TreeJob& job_;
};

// As the kernel decides it, with the ACL that `inode` has in `snapshot`. `bits` are as above.
bool HasAccess(VolumeMap& map, Version snapshot, const Inode& inode, const Credentials& caller, uint32_t bits);

}  // namespace rowan::volume
