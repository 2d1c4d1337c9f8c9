#include "client/read/tree_prefetcher.h"

#include <sys/stat.h>

#include <algorithm>
#include <ranges>

namespace rowan {
namespace {

// Credits, in directories, that the use of one directory adds. A hit lengthens the lead until it is kMaxLead.
constexpr size_t kCreditPerMiss = 4;
constexpr size_t kCreditPerHit = 2;
constexpr size_t kMaxLead = 128;
constexpr size_t kMaxCredit = 16;
constexpr size_t kMaxFetchCount = 8;
constexpr size_t kMaxQueueLength = 4096;

}  // namespace

TreePrefetcher::TreePrefetcher(Fetcher fetch_directory)
    : fetch_directory_(std::move(fetch_directory)),
      unfetched_directories_(kMaxQueueLength),
      fetched_directories_(2 * kMaxLead) {}

void TreePrefetcher::RecordListing(InodeId directory, const DirectoryPage& page) {
  const bool is_miss = unfetched_directories_.Find(directory) != nullptr;
  unfetched_directories_.Erase(directory);
  AddSubdirectories(page);
  RecordLookup(directory);
  if (is_miss) AddCredit(kCreditPerMiss);
}

void TreePrefetcher::RecordLookup(InodeId directory) {
  if (fetched_directories_.Find(directory) == nullptr) return;
  fetched_directories_.Erase(directory);
  AddCredit(fetched_directories_.size() < kMaxLead ? kCreditPerHit : 1);
}

void TreePrefetcher::AddSubdirectories(const DirectoryPage& page) {
  for (const DirectoryEntry& entry : page.entries | std::views::reverse) {
    const InodeId inode = entry.attributes.inode;
    if (!S_ISDIR(entry.attributes.mode) || fetched_directories_.Find(inode) != nullptr) continue;
    unfetched_directories_.Insert(inode, {});
    queue_.push_front(inode);
  }
  queue_.resize(std::min(queue_.size(), kMaxQueueLength));
}

void TreePrefetcher::AddCredit(size_t directory_count) {
  credit_ = std::min(credit_ + directory_count, kMaxCredit);
  for (size_t count = std::min({credit_, queue_.size(), kMaxFetchCount - fetches_.size()}); count > 0; --count) {
    fetches_.Spawn(RunFetches());
  }
}

Task<> TreePrefetcher::RunFetches() {
  while (credit_ > 0 && !queue_.empty()) {
    const InodeId directory = queue_.front();
    queue_.pop_front();
    if (unfetched_directories_.Find(directory) == nullptr) continue;
    unfetched_directories_.Erase(directory);
    fetched_directories_.Insert(directory, {});
    --credit_;
    co_await fetch_directory_(directory);
  }
}

}  // namespace rowan
