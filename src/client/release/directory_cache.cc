#include "client/release/directory_cache.h"

#include <sys/stat.h>

#include <algorithm>

namespace rowan {
namespace {

// About 64 MiB.
constexpr size_t kMaxCachedEntryCount = 320'000;
constexpr uint32_t kFirstPageEntryCount = 4096;
constexpr size_t kPrefetchedDescendantCount = 64;

}  // namespace

DirectoryCache::DirectoryCache() : listings_(kMaxCachedEntryCount) {}

void DirectoryCache::Prefetch(std::shared_ptr<ViewReader> reader, InodeId directory, size_t descendant_count) {
  const Key key{reader->view(), directory};
  const auto* listing = listings_.Find(key);
  if (listing == nullptr && pending_listings_.try_emplace(key).second) fetches_.Spawn(Fetch(reader, directory));
  if (descendant_count > (listing != nullptr ? (*listing)->prefetched_descendant_count : 0)) {
    fetches_.Spawn(PrefetchDescendants(std::move(reader), directory, descendant_count));
  }
}

Task<> DirectoryCache::PrefetchDescendants(std::shared_ptr<ViewReader> reader, InodeId directory,
                                           size_t descendant_count) {
  const SharedListing listing = co_await GetListing(reader, directory, 0);
  if (!listing.ok() || (*listing)->prefetched_descendant_count >= descendant_count) co_return;
  (*listing)->prefetched_descendant_count = descendant_count;
  std::vector<InodeId> children;
  for (const DirectoryEntry& entry : (*listing)->page.entries) {
    if (S_ISDIR(entry.attributes.mode)) children.push_back(entry.attributes.inode);
  }
  if (children.size() > descendant_count) co_return;
  for (const InodeId child : children) Prefetch(reader, child, descendant_count / children.size() - 1);
}

std::span<const DirectoryEntry> DirectoryCache::FindEntries(View view, InodeId directory) {
  const auto* listing = listings_.Find({view, directory});
  return listing != nullptr ? std::span((*listing)->page.entries) : std::span<const DirectoryEntry>();
}

Task<DirectoryCache::SharedListing> DirectoryCache::GetListing(std::shared_ptr<ViewReader> reader, InodeId directory,
                                                               size_t descendant_count) {
  const Key key{reader->view(), directory};
  Prefetch(std::move(reader), directory, descendant_count);
  if (const auto* listing = listings_.Find(key)) co_return *listing;
  co_return co_await pending_listings_.at(key).Get();
}

Task<Result<DirectoryPage>> DirectoryCache::ReadPage(std::shared_ptr<ViewReader> reader, ReadDirectoryQuery query) {
  if (sites_ == nullptr || sites_->feature_version() < kFeatureVersion5) co_return co_await reader->RunQuery(query);
  query.accepts_empty_page = true;
  while (true) {
    ROWAN_CO_ASSIGN_OR_RETURN(ReleaseListing listing,
                              co_await sites_->Call(ListReleasedDirectoryRequest{reader->view(), query}));
    xattrs_.AddListing(reader->view().volume, listing);
    if (listing.page.resume_cookie <= query.after_cookie) co_return std::move(listing.page);
    query.after_cookie = listing.page.resume_cookie;
  }
}

Task<> DirectoryCache::Fetch(std::shared_ptr<ViewReader> reader, InodeId directory) {
  auto page = co_await ReadPage(reader, {.directory = directory, .max_entry_count = kFirstPageEntryCount});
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
  const SharedListing fetched = co_await GetListing(reader, directory, kPrefetchedDescendantCount);
  // A root-squashed host may search a directory that it may not list.
  if (fetched.code() != ErrorCode::kPermissionDenied) {
    ROWAN_CO_ASSIGN_OR_RETURN(const auto listing, fetched);
    const auto found = listing->attributes_by_name.find(name);
    if (found != listing->attributes_by_name.end()) co_return *found->second;
    if (listing->page.is_last) co_return MakeError(ErrorCode::kNotFound);
  }
  co_return co_await reader->RunQuery(LookupQuery{directory, std::move(name)});
}

Task<Result<DirectoryCache::Entries>> DirectoryCache::List(std::shared_ptr<ViewReader> reader, InodeId directory,
                                                           uint64_t after_cookie, uint32_t max_entry_count) {
  ROWAN_CO_ASSIGN_OR_RETURN(const auto listing, co_await GetListing(reader, directory, kPrefetchedDescendantCount));
  const auto& cached = listing->page.entries;
  const auto first = std::ranges::upper_bound(cached, after_cookie, {}, &DirectoryEntry::cookie);
  if (first != cached.end() || listing->page.is_last) {
    co_return Entries{{first, cached.end()}, listing, listing->page.is_last};
  }
  ROWAN_CO_ASSIGN_OR_RETURN(DirectoryPage page, co_await ReadPage(reader, {directory, after_cookie, max_entry_count}));
  const auto storage = std::make_shared<DirectoryPage>(std::move(page));
  co_return Entries{storage->entries, storage, storage->is_last};
}

}  // namespace rowan
