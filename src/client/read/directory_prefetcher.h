// Read-ahead within a leased directory. Once several lookups have missed the cache, it lists the directory, so that
// absent names need no server, and looks up the siblings of names that were found, with their xattrs, many per round
// trip. Once several small files have been read, it reads their siblings. During a walk, it also fetches the
// directories that come next.
//
// A listing belongs to one content_version of its directory, so it needs no lease of its own: it is fresh whenever the
// directory's attributes are. This host's own changes advance it to the next version.
//
// The work is proportional to the misses, so a few lookups in a huge directory never list all of it.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_set.h>

#include <deque>
#include <memory>
#include <optional>
#include <string>

#include "base/lru_cache.h"
#include "client/read/tree_prefetcher.h"
#include "rpc/schema/mutation.h"
#include "runtime/task.h"

namespace rowan {

class ViewReader;

// Whether a listing without `name` proves its absence. It omits "." and "..", and an invalid name has another error.
bool IsListableName(const std::string& name);

class DirectoryPrefetcher {
 public:
  // Of a file whose data is prefetched.
  static constexpr uint64_t kMaxPrefetchedBytes = 64 * kKiB;

  DirectoryPrefetcher(ViewReader& reader, size_t capacity_bytes);

  // These answers are as fresh as `directory`.
  bool IsAbsent(const Attributes& directory, const std::string& name);
  // The last page, if no entry follows `after_cookie`.
  std::optional<DirectoryPage> FindEmptyPage(const Attributes& directory, uint64_t after_cookie);
  // Of the attributes in its entries, only the inode and its type are fresh.
  std::optional<DirectoryPage> FindNames(const Attributes& directory, const ReadDirectoryQuery& query);

  void RecordPage(const ReadDirectoryQuery& query, const DirectoryPage& page, bool is_prefetch);
  // For each page that a program has read, whether it was cached or not.
  void RecordListing(InodeId directory, const DirectoryPage& page);
  void RecordMutation(const Operation& operation, const MutationResult& result);
  // After a server has answered `lookup`, in a directory that is leased.
  void RecordMiss(const Attributes& directory, const LookupQuery& lookup, bool was_found);
  // The same in a directory that is not leased. A path walk asks only for its permissions, so this asks for its lease.
  void RecordMissWithoutLease(InodeId directory);
  // Notes the directory of a file that may be read next.
  void RecordAnswer(const Query& query, const Result<Answer>& answer);
  // For a read at the start of a leased file.
  void RecordRead(InodeId file);

 private:
  struct Listing {
    InodeId inode;
    Version version;
    InodeId parent;
    // Every name up to `last_cookie`, and those that this host has added.
    absl::flat_hash_set<std::string> names;
    uint64_t last_cookie = 0;
    bool is_complete = false;
    bool has_added_names = false;
    size_t cost = 0;
    std::optional<DirectoryPage> first_page;  // Until the directory changes.

    std::deque<std::string> unfetched_names;
    size_t fetched_name_count = 0;
    size_t miss_count = 0;
    bool is_fetching_names = false;

    // The small files that have not been read, and whether each has been prefetched.
    absl::btree_map<InodeId, bool> unread_files;
    size_t unfetched_file_count = 0;
  };
  using SharedListing = std::shared_ptr<Listing>;

  // Null unless it is of `version`.
  SharedListing FindListing(InodeId directory, Version version);
  SharedListing CreateListing(InodeId directory, Version version);
  void UpdateCost(const SharedListing& listing);
  // Advances the listing of `directory` from `previous_version` to `version`. Either name may be null.
  void ChangeListing(InodeId directory, Version previous_version, Version version, const std::string* removed_name,
                     const std::string* added_name);
  Task<> FetchNames(SharedListing listing, LookupQuery lookup, bool includes_siblings);
  // Also fetches the inode's xattrs, because the kernel asks for the ACL, and `ls -l` for more, whenever it has any.
  Task<> FetchSibling(LookupQuery lookup);
  Task<> FetchPage(SharedListing listing, uint32_t entry_count);
  Task<> FetchDirectory(InodeId directory);

  ViewReader& reader_;
  LruCache<InodeId, SharedListing> listings_;
  LruCache<InodeId, InodeId> file_directories_;
  LruCache<InodeId, size_t> unleased_miss_counts_;
  // A program that has read the files of one directory will read those of the next.
  size_t file_credit_ = 0;
  size_t listings_since_file_lookup_ = 0;
  TaskGroup name_fetches_;
  TaskGroup file_fetches_;
  TreePrefetcher tree_;
};

}  // namespace rowan
