// What a copy of a file tree is asked to do, and what it has done. Paths are relative to the root of the copy.
#pragma once

#include <algorithm>
#include <functional>
#include <string>
#include <vector>

#include "transfer/exclude_pattern.h"
#include "transfer/tree_inode.h"

namespace rowan {

enum class TargetChange : uint8_t { kCopy, kDelete };

struct CopyOptions {
  bool IsExcluded(const std::string& path, const TreeInode::Entry& entry) const {
    return std::ranges::any_of(
        exclude_patterns, [&](const ExcludePattern& pattern) { return pattern.Matches(path, entry.is_directory()); });
  }

  // Copies also the files that are unchanged.
  bool ignores_times = false;
  // Takes a file with equal metadata for unchanged, without reading both copies. It is off by default because programs
  // can give different content the same time. Turn it on to resume the copy of a large tree that has not changed.
  bool trusts_times = false;
  // Removes the target's entries that the source lacks, unless they are excluded.
  bool deletes_extraneous = false;
  // Reports and counts the changes without making them.
  bool is_dry_run = false;
  std::vector<ExcludePattern> exclude_patterns;
  uint64_t run_id = 0;  // Random; part of the temporary names.
  WallTime start_time{};
  // The functions may be empty. This one reduces a source's metadata to what the target can hold.
  std::function<void(InodeMetadata&)> adapt_metadata;
  std::function<void(TargetChange, const std::string& path)> report_change;
  // Receives each name of the source that is not a directory, whether or not it is copied.
  std::function<Task<Status>(InodeId, std::string path)> report_source_file;
  // If set, an error that concerns only one entry is passed to it, and the copy continues.
  std::function<void(const Status&)> report_failure;
};

struct CopyProgress {
  uint64_t directory_count = 0;
  // Of everything but directories.
  uint64_t copied_file_count = 0;
  uint64_t unchanged_file_count = 0;
  uint64_t copied_bytes = 0;
  // Includes the entries below a removed directory.
  uint64_t removed_entry_count = 0;
  uint64_t failed_entry_count = 0;
  std::vector<std::string> unfinished_files;  // Of an export: why each such file of the source may be incomplete.
};

inline std::string GetChildPath(const std::string& path, const std::string& name) {
  return path.empty() ? name : path + "/" + name;
}

}  // namespace rowan
