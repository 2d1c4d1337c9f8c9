// Chooses the directories that a program which walks a tree will list next.
//
// Listing a subdirectory of a listed directory is taken for a walk. Each such listing pays for the prefetch of a few
// other subdirectories, depth first, so the waste is proportional to what the program has listed.
#pragma once

#include <deque>
#include <functional>
#include <variant>

#include "base/lru_cache.h"
#include "rpc/schema/query.h"
#include "runtime/task.h"

namespace rowan {

class TreePrefetcher {
 public:
  // Fetches a directory, and passes its page to AddSubdirectories.
  using Fetcher = std::function<Task<>(InodeId directory)>;

  explicit TreePrefetcher(Fetcher fetch_directory);

  // For each page that a program has read.
  void RecordListing(InodeId directory, const DirectoryPage& page);
  void RecordLookup(InodeId directory);
  void AddSubdirectories(const DirectoryPage& page);

 private:
  void AddCredit(size_t directory_count);
  Task<> RunFetches();

  Fetcher fetch_directory_;
  // It may also have directories that have left `unfetched_directories_`.
  std::deque<InodeId> queue_;
  // The program has not used the directories in these two sets yet.
  LruCache<InodeId, std::monostate> unfetched_directories_;
  LruCache<InodeId, std::monostate> fetched_directories_;
  size_t credit_ = 0;
  TaskGroup fetches_;
};

}  // namespace rowan
