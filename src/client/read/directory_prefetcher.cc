#include "client/read/directory_prefetcher.h"

#include <sys/stat.h>

#include <algorithm>
#include <bit>

#include "base/overloaded.h"
#include "client/read/view_reader.h"

namespace rowan {
namespace {

// One fetch costs the servers about as much as these misses did.
constexpr size_t kMissesPerFetch = 4;
constexpr uint32_t kPageEntryCount = 512;
// It doubles with each fetch, because a program that keeps missing is going through the whole directory.
constexpr size_t kMinSiblingsPerFetch = 128;
// After this many listings without a lookup of a file, a walk is taken to need only the names, as that of `find` does.
constexpr size_t kMaxListingsWithoutLookup = 16;
constexpr size_t kMaxNameFetchCount = 8;
constexpr size_t kMaxPrefetchedXattrCount = 4;
constexpr size_t kMaxListingBytes = 12 * kMiB;
constexpr size_t kListingOverheadBytes = 1024;
constexpr size_t kNameOverheadBytes = 96;

// Prefetch credits, in files, that one read adds after a cache miss and after a hit. The first bounds the waste, and
// the second keeps the prefetch ahead of its reader.
constexpr size_t kCreditPerUnfetchedFile = 4;
constexpr size_t kCreditPerPrefetchedFile = 2;
constexpr size_t kFilesPerFetch = 16;
constexpr size_t kMaxFileFetchCount = 64;
constexpr size_t kMaxSkippedFileCount = 4096;
constexpr size_t kMaxRecentFileCount = 1024;
constexpr size_t kMaxUnleasedDirectoryCount = 1024;

bool IsSmallFile(const Attributes& attributes) {
  return S_ISREG(attributes.mode) && attributes.size > 0 && attributes.size <= DirectoryPrefetcher::kMaxPrefetchedBytes;
}

size_t GetNameCost(const std::string& name) { return kNameOverheadBytes + 3 * name.size(); }

}  // namespace

DirectoryPrefetcher::DirectoryPrefetcher(ViewReader& reader, size_t capacity_bytes)
    : reader_(reader),
      listings_(capacity_bytes),
      file_directories_(kMaxRecentFileCount),
      unleased_miss_counts_(kMaxUnleasedDirectoryCount),
      tree_(std::bind_front(&DirectoryPrefetcher::FetchDirectory, this)) {}

auto DirectoryPrefetcher::FindListing(InodeId directory, Version version) -> SharedListing {
  const SharedListing* found = listings_.Find(directory);
  return found != nullptr && (*found)->version == version ? *found : nullptr;
}

auto DirectoryPrefetcher::CreateListing(InodeId directory, Version version) -> SharedListing {
  return listings_.Insert(directory, std::make_shared<Listing>(directory, version), kListingOverheadBytes);
}

void DirectoryPrefetcher::UpdateCost(const SharedListing& listing) {
  const size_t page_cost = listing->first_page ? listing->first_page->entries.size() * sizeof(DirectoryEntry) : 0;
  listings_.Insert(listing->inode, listing, kListingOverheadBytes + listing->cost + page_cost);
}

bool DirectoryPrefetcher::IsAbsent(const Attributes& directory, const std::string& name) {
  const SharedListing listing = FindListing(directory.inode, directory.content_version);
  return listing && listing->is_complete && !listing->names.contains(name) && IsListableName(name);
}

bool IsListableName(const std::string& name) {
  return !name.empty() && name.size() <= kMaxNameBytes && name != "." && name != ".." &&
         name.find_first_of(std::string_view("/\0", 2)) == std::string::npos;
}

std::optional<DirectoryPage> DirectoryPrefetcher::FindEmptyPage(const Attributes& directory, uint64_t after_cookie) {
  const SharedListing listing = FindListing(directory.inode, directory.content_version);
  if (!listing || !listing->is_complete || listing->has_added_names || after_cookie < listing->last_cookie) {
    return std::nullopt;
  }
  return DirectoryPage{.is_last = true, .parent = listing->parent, .content_version = listing->version};
}

std::optional<DirectoryPage> DirectoryPrefetcher::FindNames(const Attributes& directory,
                                                            const ReadDirectoryQuery& query) {
  const SharedListing listing = FindListing(directory.inode, directory.content_version);
  if (!listing || !listing->first_page) return std::nullopt;
  const DirectoryPage& page = *listing->first_page;
  const auto begin = std::ranges::upper_bound(page.entries, query.after_cookie, {}, &DirectoryEntry::cookie);
  const auto end = std::ranges::next(begin, query.max_entry_count, page.entries.end());
  // A single entry does not show the next cookie, which a mount needs to assign an offset.
  if (!page.is_last && end - begin <= 1) return std::nullopt;
  return DirectoryPage{{begin, end}, page.is_last && end == page.entries.end(), page.parent, page.content_version};
}

void DirectoryPrefetcher::RecordListing(InodeId directory, const DirectoryPage& page) {
  // A program that lists a directory and then looks up one name will usually look up all.
  if (const SharedListing listing = FindListing(directory, page.content_version)) listing->miss_count = kMissesPerFetch;
  listings_since_file_lookup_ += !page.entries.empty();
  tree_.RecordListing(directory, page);
}

void DirectoryPrefetcher::RecordPage(const ReadDirectoryQuery& query, const DirectoryPage& page, bool is_prefetch) {
  const SharedListing* found = listings_.Find(query.directory);
  const bool is_newer = found == nullptr || (*found)->version < page.content_version;
  const SharedListing listing = is_newer && !is_prefetch && query.after_cookie == 0
                                    ? CreateListing(query.directory, page.content_version)
                                    : FindListing(query.directory, page.content_version);
  if (!listing || listing->is_complete || query.after_cookie > listing->last_cookie ||
      listing->cost > kMaxListingBytes) {
    return;
  }
  for (const auto& [name, cookie, attributes] : page.entries) {
    if (cookie <= listing->last_cookie) continue;
    listing->last_cookie = cookie;
    if (!listing->names.insert(name).second) continue;
    listing->cost += GetNameCost(name);
    listing->unfetched_names.push_back(name);
    if (IsSmallFile(attributes)) {
      listing->unfetched_file_count += listing->unread_files.emplace(attributes.inode, false).second;
    }
  }
  listing->parent = page.parent;
  listing->is_complete = page.is_last;
  if (query.after_cookie == 0) listing->first_page = page;
  UpdateCost(listing);
}

void DirectoryPrefetcher::ChangeListing(InodeId directory, Version previous_version, Version version,
                                        const std::string* removed_name, const std::string* added_name) {
  const SharedListing listing = previous_version ? FindListing(directory, previous_version) : nullptr;
  if (!listing) return;
  if (added_name != nullptr && listing->cost > kMaxListingBytes) return listings_.Erase(directory);
  listing->version = version;
  listing->first_page.reset();
  // The cost of a listed name stays, because `unfetched_names` may still have it.
  if (removed_name != nullptr && listing->names.erase(*removed_name) > 0 && listing->unfetched_names.empty()) {
    listing->cost -= GetNameCost(*removed_name);
  }
  if (added_name != nullptr && listing->names.insert(*added_name).second) {
    listing->cost += GetNameCost(*added_name);
    listing->has_added_names = true;
  }
  UpdateCost(listing);
}

void DirectoryPrefetcher::RecordMutation(const Operation& operation, const MutationResult& result) {
  const auto change = [&](InodeId directory, const std::string* removed_name, const std::string* added_name) {
    ChangeListing(directory, result.previous_directory_version, result.version, removed_name, added_name);
  };
  std::visit(Overloaded{
                 [&](const CreateInode& create) {
                   change(create.directory, nullptr, &create.name);
                   if (!S_ISDIR(create.mode) || !result.attributes) return;
                   const SharedListing child =
                       CreateListing(result.attributes->inode, result.attributes->content_version);
                   child->parent = create.directory;
                   child->is_complete = true;
                 },
                 [&](const CreateLink& link) { change(link.directory, nullptr, &link.name); },
                 [&](const RemoveEntry& remove) { change(remove.directory, &remove.name, nullptr); },
                 [&](const RenameEntry& rename) {
                   const bool is_one_directory = rename.source_directory == rename.target_directory;
                   change(rename.source_directory, rename.mode == RenameMode::kExchange ? nullptr : &rename.source_name,
                          is_one_directory ? &rename.target_name : nullptr);
                   if (is_one_directory) return;
                   ChangeListing(rename.target_directory, result.previous_target_directory_version, result.version,
                                 nullptr, &rename.target_name);
                 },
                 [](const auto&) {},
             },
             operation);
}

void DirectoryPrefetcher::RecordMiss(const Attributes& directory, const LookupQuery& lookup, bool was_found) {
  SharedListing listing = FindListing(directory.inode, directory.content_version);
  if (!listing) listing = CreateListing(directory.inode, directory.content_version);
  if (const size_t* earlier_count = unleased_miss_counts_.Find(directory.inode)) listing->miss_count += *earlier_count;
  unleased_miss_counts_.Erase(directory.inode);
  if (++listing->miss_count < kMissesPerFetch || listing->is_fetching_names ||
      name_fetches_.size() >= kMaxNameFetchCount) {
    return;
  }
  listing->miss_count = 0;
  listing->is_fetching_names = true;
  name_fetches_.Spawn(FetchNames(std::move(listing), lookup, was_found));
}

void DirectoryPrefetcher::RecordMissWithoutLease(InodeId directory) {
  size_t* miss_count = unleased_miss_counts_.Find(directory);
  if (miss_count == nullptr) miss_count = &unleased_miss_counts_.Insert(directory, 0);
  // A directory that keeps changing gets no lease, so the attempts become rarer.
  if (++*miss_count > 1 && std::has_single_bit(*miss_count) && name_fetches_.size() < kMaxNameFetchCount) {
    name_fetches_.Spawn(reader_.Prefetch(GetAttributesQuery{directory}));
  }
}

Task<> DirectoryPrefetcher::FetchNames(SharedListing listing, LookupQuery lookup, bool includes_siblings) {
  // All names have been fetched before, so their leases have ended.
  if (includes_siblings && listing->is_complete && listing->unfetched_names.empty() && !listing->has_added_names) {
    listing->unfetched_names.assign(listing->names.begin(), listing->names.end());
    std::ranges::sort(listing->unfetched_names);
  }
  if (!includes_siblings || listing->unfetched_names.empty()) co_await FetchPage(listing, kPageEntryCount);
  const size_t sibling_count = std::clamp<size_t>(listing->fetched_name_count, kMinSiblingsPerFetch, kPageEntryCount);
  TaskGroup siblings;
  for (auto& names = listing->unfetched_names; includes_siblings && siblings.size() < sibling_count && !names.empty();
       names.pop_front()) {
    lookup.name = std::move(names.front());
    if (listing->names.contains(lookup.name)) siblings.Spawn(FetchSibling(lookup));
  }
  listing->fetched_name_count += siblings.size();
  co_await siblings.Join();
  listing->is_fetching_names = false;
}

Task<> DirectoryPrefetcher::FetchSibling(LookupQuery lookup) {
  co_await reader_.Prefetch(lookup);
  const std::optional<LeasedAttributes> leased = reader_.FindLeasedAttributes(lookup);
  if (!leased || !leased->attributes.has_xattrs) co_return;
  const InodeId inode = leased->attributes.inode;
  const Result<Answer> answer = co_await reader_.QueryCommittedState(ListXattrsQuery{inode});
  const auto* names = answer.ok() ? std::get_if<ListXattrsQuery::Answer>(&*answer) : nullptr;
  if (names == nullptr) co_return;
  TaskGroup values;
  for (const std::string& name : *names) {
    if (names->size() <= kMaxPrefetchedXattrCount || name.starts_with("system.")) {
      values.Spawn(reader_.Prefetch(GetXattrQuery{inode, name}));
    }
  }
  co_await values.Join();
}

// The reader passes the page to RecordPage.
Task<> DirectoryPrefetcher::FetchPage(SharedListing listing, uint32_t entry_count) {
  if (listing->is_complete || listing->cost > kMaxListingBytes) co_return;
  co_await reader_.Prefetch(ReadDirectoryQuery{listing->inode, listing->last_cookie, entry_count});
}

Task<> DirectoryPrefetcher::FetchDirectory(InodeId directory) {
  const bool was_leased = reader_.FindLeasedAttributes(GetAttributesQuery{directory}).has_value();
  if (!was_leased) co_await reader_.Prefetch(GetAttributesQuery{directory});
  const auto leased = reader_.FindLeasedAttributes(GetAttributesQuery{directory});
  if (!leased) co_return;
  SharedListing listing = FindListing(directory, leased->attributes.content_version);
  if (listing && was_leased) co_return;
  if (!listing) listing = CreateListing(directory, leased->attributes.content_version);
  co_await FetchPage(listing, kMinSiblingsPerFetch);
  if (listing->first_page) tree_.AddSubdirectories(*listing->first_page);
  if (listings_since_file_lookup_ > kMaxListingsWithoutLookup || std::exchange(listing->is_fetching_names, true)) {
    co_return;
  }
  co_await FetchNames(std::move(listing), MakePathLookup(directory, ""), /*includes_siblings=*/true);
}

void DirectoryPrefetcher::RecordAnswer(const Query& query, const Result<Answer>& answer) {
  const auto* lookup = std::get_if<LookupQuery>(&query);
  if (lookup == nullptr) return;
  tree_.RecordLookup(lookup->directory);
  const Attributes* file = GetAttributes(answer);
  if (file != nullptr && !S_ISDIR(file->mode)) listings_since_file_lookup_ = 0;
  if (file != nullptr && IsSmallFile(*file)) file_directories_.Insert(file->inode, lookup->directory);
}

// Files are often read in the order of their creation, which is that of their inode numbers.
void DirectoryPrefetcher::RecordRead(InodeId file) {
  const InodeId* directory = file_directories_.Find(file);
  const SharedListing* found = directory ? listings_.Find(*directory) : nullptr;
  if (found == nullptr) return;
  Listing& listing = **found;
  auto& files = listing.unread_files;
  auto next = files.find(file);
  if (next == files.end()) return;
  file_credit_ =
      std::min(file_credit_ + (next->second ? kCreditPerPrefetchedFile : kCreditPerUnfetchedFile), kMaxFileFetchCount);
  listing.unfetched_file_count -= !next->second;
  next = files.erase(next);
  if (file_credit_ < kFilesPerFetch) return;
  for (size_t step_count = std::min(files.size(), kMaxSkippedFileCount);
       step_count > 0 && file_credit_ > 0 && listing.unfetched_file_count > 0 &&
       file_fetches_.size() < kMaxFileFetchCount;
       --step_count, ++next) {
    if (next == files.end()) next = files.begin();
    if (std::exchange(next->second, true)) continue;
    file_fetches_.Spawn(reader_.PrefetchFile(next->first));
    --file_credit_;
    --listing.unfetched_file_count;
  }
}

}  // namespace rowan
