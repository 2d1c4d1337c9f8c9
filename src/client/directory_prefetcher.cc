#include "client/directory_prefetcher.h"

#include "client/view_reader.h"

namespace rowan {
namespace {

// One fetch costs the servers about as much as these misses did.
constexpr size_t kMissesPerFetch = 4;
constexpr uint32_t kPageEntryCount = 512;
constexpr size_t kSiblingsPerFetch = 128;
constexpr size_t kMaxNameCount = 64 * 1024;
constexpr size_t kMaxFetchCount = 8;
constexpr size_t kDirectoryOverheadBytes = 1024;
constexpr size_t kNameOverheadBytes = 80;

}  // namespace

bool DirectoryPrefetcher::IsAbsent(LeaseClaim claim, const LookupQuery& lookup) {
  const std::shared_ptr<Directory>* found = directories_.Find(lookup.directory);
  if (found == nullptr || !(*found)->is_complete || (*found)->name_set.contains(lookup.name)) return false;
  // A listing omits "." and "..", and an invalid name has another error.
  const std::string& name = lookup.name;
  const bool is_ordinary = !name.empty() && name.size() <= kMaxNameBytes && name != "." && name != ".." &&
                           name.find_first_of(std::string_view("/\0", 2)) == std::string::npos;
  return is_ordinary && leases_.CanAnswer(claim, (*found)->ticket);
}

void DirectoryPrefetcher::RecordMiss(const LookupQuery& lookup, bool was_found, const LeaseTicket& ticket) {
  const std::shared_ptr<Directory>* found = directories_.Find(lookup.directory);
  if (found == nullptr || (*found)->ticket.subject_stamp != ticket.subject_stamp) {
    found = &directories_.Insert(lookup.directory, std::make_shared<Directory>(ticket), kDirectoryOverheadBytes);
  }
  Directory& directory = **found;
  if (++directory.miss_count < kMissesPerFetch || directory.is_fetching || fetches_.size() >= kMaxFetchCount) return;
  directory.miss_count = 0;
  directory.is_fetching = true;
  fetches_.Spawn(Fetch(*found, lookup, was_found));
}

Task<> DirectoryPrefetcher::Fetch(std::shared_ptr<Directory> directory, LookupQuery lookup, bool includes_siblings) {
  if (!includes_siblings || directory->prefetched_count == directory->names.size()) {
    co_await ListPage(directory, lookup.directory);
  }
  TaskGroup siblings;
  while (includes_siblings && siblings.size() < kSiblingsPerFetch &&
         directory->prefetched_count < directory->names.size()) {
    lookup.name = directory->names[directory->prefetched_count++];
    siblings.Spawn(reader_.Prefetch(lookup));
  }
  co_await siblings.Join();
  directory->is_fetching = false;
}

Task<> DirectoryPrefetcher::ListPage(std::shared_ptr<Directory> directory, InodeId inode) {
  if (directory->is_complete || directory->names.size() >= kMaxNameCount) co_return;
  Result<DirectoryPage> page = co_await reader_.Ask(ReadDirectoryQuery{inode, directory->last_cookie, kPageEntryCount});
  if (!page.ok()) co_return;
  for (DirectoryEntry& entry : page->entries) {
    directory->cost += kNameOverheadBytes + entry.name.size();
    directory->last_cookie = entry.cookie;
    directory->name_set.insert(directory->names.emplace_back(std::move(entry.name)));
  }
  directory->is_complete = page->is_last;
  directories_.Insert(inode, directory, kDirectoryOverheadBytes + directory->cost);
}

}  // namespace rowan
