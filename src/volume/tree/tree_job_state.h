// The part of a volume's header for tree jobs (tree_jobs.h) and the hidden directory (hidden_trees.h).
#pragma once

#include <map>
#include <string>

#include "volume/tree/tree_job_commands.h"

namespace rowan::volume {

// A file or directory of a walk. A removal has no `copy`.
struct WalkedInode {
  using Format = StoredRecordFormat;
  InodeId source;
  InodeId copy;
};

struct TreeJob {
  using Format = StoredRecordFormat;
  bool IsCopy() const { return static_cast<bool>(snapshot); }
  bool IsRunning() const { return phase != TreeJobPhase::kCleaning; }

  TreeJobPhase phase = TreeJobPhase::kWalking;
  TreeJobStatus status;
  std::string name;  // In `status.directory`.
  WalkedInode root;
  Credentials caller;
  std::string client_name;
  std::string host_name;
  // The walk is breadth-first. Its queue is in the table kTreeJobRows.
  uint64_t queue_begin = 0;
  uint64_t queue_end = 0;
  uint64_t next_cookie = 0;  // In the directory of the first QueuedWork.
  uint64_t found_count = 0;  // Its subdirectories that a removal has found, or its entries that a copy has handled.
  // Of a copy. The job holds a reference to `snapshot` while it is running.
  Version snapshot;
  uint32_t default_group_id = 0;  // For the inodes whose group the caller cannot keep.
  WalkedInode partial_file;       // A file whose chunks from `next_chunk_index` on have yet to be copied.
  uint64_t next_chunk_index = 0;
  std::string cleaning_cursor;
};

// A position in the depth-first walk that unlinks the hidden directory's garbage.
struct UnlinkCursor {
  using Format = StoredRecordFormat;
  InodeId directory = kHiddenDirectory;
  uint64_t cookie = 0;
};

struct TreeJobTable {
  using Format = StoredRecordFormat;

  std::map<TreeJobId, TreeJob> jobs;
  uint64_t outcome_count = 0;         // Of the stored outcomes.
  bool has_hidden_directory = false;  // Whether clients see it linked. It spares all other volumes the checks.
  UnlinkCursor unlink_cursor;
};

}  // namespace rowan::volume
