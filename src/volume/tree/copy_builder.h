// Builds a job's copy in the hidden directory, as `cp -a` would for its caller.
//
// Entries are stored in the order of their hashes, and inodes in that of their creation. So a directory's entries are
// first sorted by inode and queued in batches, whose records one scan reads.
//
// A chunk is read from the snapshot and referenced in the same entry, and the job keeps no extent between entries. So
// compaction may go on relocating the snapshot's extents, and the copy is counted like the result of a CopyRange.
#pragma once

#include "volume/operations/links.h"
#include "volume/tree/tree_walk.h"

namespace rowan::volume {

class CopyBuilder {
 public:
  CopyBuilder(const OperationContext& context, TreeJobId id, TreeJob& job, size_t budget)
      : context_(context), volume_(context.volume), job_(job), walk_(volume_, id, job), budget_(budget) {}

  // Returns true once the copy is complete. After kRecallNeeded, a later step can continue.
  Result<bool> Advance();
  // Reads what Advance will probably need. It changes only the job, which must be a temporary copy.
  void TouchRecords();

 private:
  Status CopyRoot();
  // Returns the next entries of the first work's `directory`, and counts that work.
  std::vector<Entry> ListNextEntries(InodeId directory, bool& is_last);
  Status QueueNextEntries(const WalkedInode& directory);
  Status CopyBatch(const QueuedWork& batch);
  Status CopyEntry(const QueuedWork& batch, Cached<Inode>& directory, const Entry& entry);
  void TouchBatch(std::span<const Entry> entries);
  void TouchChunks(const Inode& file, uint64_t first_index);
  // `directory` and `name` are for errors. The caller must give the result a name, which saves it.
  Result<Cached<Inode>*> CopyInode(const Inode& source, InodeId directory, std::string_view name);
  Status CheckCopyable(const Inode& source, InodeId directory, std::string_view name) const;
  void CopyXattrs(const Inode& source, Inode& copy);
  Status ContinuePartialFile();
  RecordPage ListNextChunks(InodeId file, uint64_t first_index);
  // Copies chunks from `next_chunk_index` on, and sets `partial_file` if more remain. The caller saves `copy`.
  void CopyChunks(const Inode& source, Inode& copy);
  void CopyChunk(const Inode& source, uint64_t index, Chunk chunk, Inode& copy);

  const OperationContext& context_;
  LiveVolume& volume_;
  TreeJob& job_;
  TreeWalk walk_;
  const size_t budget_;
  size_t work_count_ = 0;
  Status data_status_;  // It ends the job once the inode that has caused it is saved.
};

}  // namespace rowan::volume
