#include "fuse/directory_cache.h"

#include <algorithm>

namespace rowan {
namespace {

// About 64 MiB.
constexpr size_t kMaxCachedEntryCount = 320'000;
constexpr uint32_t kFirstPageEntryCount = 4096;

}  // namespace

DirectoryCache::DirectoryCache() : listings_(kMaxCachedEntryCount) {}

void DirectoryCache::Prefetch(std::shared_ptr<ViewReader> reader, InodeId directory) {
  const Key key{reader->view(), directory};
  if (listings_.Find(key) == nullptr && pending_listings_.try_emplace(key).second) {
    fetches_.Spawn(Fetch(std::move(reader), directory));
  }
}

Task<DirectoryCache::SharedListing> DirectoryCache::GetListing(std::shared_ptr<ViewReader> reader, InodeId directory) {
  const Key key{reader->view(), directory};
  if (const auto* listing = listings_.Find(key)) co_return *listing;
  Prefetch(std::move(reader), directory);
  co_return co_await pending_listings_.at(key).Get();
}

Task<> DirectoryCache::Fetch(std::shared_ptr<ViewReader> reader, InodeId directory) {
  auto page = co_await reader->Ask(ReadDirectoryQuery{.directory = directory, .max_entry_count = kFirstPageEntryCount});
  const Key key{reader->view(), directory};
  const Future<SharedListing> fetched = std::move(pending_listings_.extract(key).mapped());
  if (!page.ok()) co_return fetched.Set(page.status());
  const auto listing = std::make_shared<Listing>(Listing{.page = *std::move(page)});
  listing->attributes_by_name.reserve(listing->page.entries.size());
  for (const DirectoryEntry& entry : listing->page.entries) listing->attributes_by_name[entry.name] = &entry.attributes;
  fetched.Set(listings_.Insert(key, listing, 1 + listing->page.entries.size()));
}

Task<Result<Attributes>> DirectoryCache::Lookup(std::shared_ptr<ViewReader> reader, InodeId directory,
                                                std::string name) {
  ROWAN_CO_ASSIGN_OR_RETURN(const auto listing, co_await GetListing(reader, directory));
  const auto found = listing->attributes_by_name.find(name);
  if (found != listing->attributes_by_name.end()) co_return *found->second;
  if (listing->page.is_last) co_return MakeError(ErrorCode::kNotFound);
  co_return co_await reader->Ask(LookupQuery{directory, std::move(name)});
}

Task<Result<DirectoryCache::Entries>> DirectoryCache::List(std::shared_ptr<ViewReader> reader, InodeId directory,
                                                           uint64_t after_cookie, uint32_t max_entry_count) {
  ROWAN_CO_ASSIGN_OR_RETURN(const auto listing, co_await GetListing(reader, directory));
  const auto& cached = listing->page.entries;
  const auto first = std::ranges::upper_bound(cached, after_cookie, {}, &DirectoryEntry::cookie);
  if (first != cached.end() || listing->page.is_last) co_return Entries{{first, cached.end()}, listing};
  ROWAN_CO_ASSIGN_OR_RETURN(DirectoryPage page,
                            co_await reader->Ask(ReadDirectoryQuery{directory, after_cookie, max_entry_count}));
  const auto storage = std::make_shared<DirectoryPage>(std::move(page));
  co_return Entries{storage->entries, storage};
}

}  // namespace rowan
