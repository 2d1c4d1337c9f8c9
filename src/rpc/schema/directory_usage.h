// The totals of a live volume's directories (docs/directories.md). Feature version 5.
#pragma once

#include <string>
#include <vector>

#include "rpc/schema/query_properties.h"

namespace rowan {

// Of everything below one directory.
struct DirectoryUsage {
  InodeId directory;
  std::string name;
  uint64_t allocated_bytes = 0;
  uint64_t file_count = 0;  // Of all types but directories.
  uint64_t directory_count = 0;
  uint64_t quota_bytes = 0;  // 0 is unlimited.
  // What counts towards a quota: also open transactions, and later writes to unlinked files.
  uint64_t charged_bytes = 0;
};

struct DirectoryUsagePage {
  DirectoryUsage total;
  std::vector<DirectoryUsage> children;  // The subdirectories, by inode.
  InodeId next_child;                    // InodeId() in the last page.
  bool is_counting = false;              // The totals omit the files that have not been counted yet.
  bool has_staged_changes = false;       // They include a part of a revert, mirror round or commit.
};

struct GetDirectoryUsageQuery {
  static constexpr uint32_t kMaxChildCount = 256;
  using Answer = DirectoryUsagePage;

  InodeId directory;
  InodeId first_child;
  uint32_t max_child_count = kMaxChildCount;

  QueryProperties GetProperties() const {
    return {directory, RequiredAccess::kRead, AnswerLease::kNone, BufferedWrites::kIrrelevant, kLargeAnswerCost};
  }
};

}  // namespace rowan
