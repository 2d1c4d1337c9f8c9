// Listings of immutable directories. The first access fetches a directory's first page, which for most is all of it,
// so that absent names and siblings cost no further round trip. Beyond that page, requests go to the server.
// A path walk usually continues below, so a bounded number of subdirectories is listed ahead.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <span>
#include <string>

#include "base/lru_cache.h"
#include "client/read/view_reader.h"
#include "client/release/xattr_cache.h"

namespace rowan {

class DirectoryCache {
 public:
  struct Entries {
    std::span<const DirectoryEntry> entries;
    std::shared_ptr<const void> storage;
    bool is_last = false;  // No entry follows these.
  };

  DirectoryCache();

  // For readers whose pool is `sites`: listings then bring the xattrs of their entries.
  void SetSites(ServerPool& sites) { sites_ = &sites; }
  XattrCache& xattrs() { return xattrs_; }

  // Also lists up to `descendant_count` directories below it, whole levels at a time.
  void Prefetch(std::shared_ptr<ViewReader> reader, InodeId directory, size_t descendant_count = 0);
  // The first page if it is cached, and otherwise no entries. They are valid until the caller suspends.
  std::span<const DirectoryEntry> FindEntries(View view, InodeId directory);
  Task<Result<Attributes>> Lookup(std::shared_ptr<ViewReader> reader, InodeId directory, std::string name);
  // Some of the entries that follow `after_cookie`; none only at the end of the directory.
  Task<Result<Entries>> List(std::shared_ptr<ViewReader> reader, InodeId directory, uint64_t after_cookie,
                             uint32_t max_entry_count);

 private:
  struct Listing {
    DirectoryPage page;
    absl::flat_hash_map<std::string_view, const Attributes*> attributes_by_name;
    // The highest `descendant_count` that Prefetch has been given for it.
    mutable size_t prefetched_descendant_count = 0;
  };
  using Key = std::pair<View, InodeId>;
  using SharedListing = Result<std::shared_ptr<const Listing>>;

  Task<SharedListing> GetListing(std::shared_ptr<ViewReader> reader, InodeId directory, size_t descendant_count);
  Task<> PrefetchDescendants(std::shared_ptr<ViewReader> reader, InodeId directory, size_t descendant_count);
  Task<Result<DirectoryPage>> ReadPage(std::shared_ptr<ViewReader> reader, ReadDirectoryQuery query);
  Task<> Fetch(std::shared_ptr<ViewReader> reader, InodeId directory);

  ServerPool* sites_ = nullptr;
  XattrCache xattrs_;
  LruCache<Key, std::shared_ptr<const Listing>> listings_;
  // A fetch is shared by all that wait for it, and continues if they are cancelled.
  absl::flat_hash_map<Key, Future<SharedListing>> pending_listings_;
  TaskGroup fetches_;
};

}  // namespace rowan
