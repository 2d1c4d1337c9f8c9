// Read-ahead for names. Once several lookups in a leased directory have missed the cache, it lists the directory, so
// that absent names need no server, and looks up the siblings of names that were found, many per round trip.
//
// Its work is proportional to the misses, so a few lookups in a huge directory never list all of it.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <deque>
#include <memory>
#include <string>

#include "base/lru_cache.h"
#include "client/client_leases.h"

namespace rowan {

class ViewReader;

class DirectoryPrefetcher {
 public:
  DirectoryPrefetcher(ViewReader& reader, ClientLeases& leases, size_t capacity_bytes)
      : reader_(reader), leases_(leases), directories_(capacity_bytes) {}

  // True if "absent" is a fresh answer for the read that began with `claim`.
  bool IsAbsent(LeaseClaim claim, const LookupQuery& lookup);
  // After a server has answered `lookup`. `ticket` is the lease of the directory's content.
  void RecordMiss(const LookupQuery& lookup, bool was_found, const LeaseTicket& ticket);

 private:
  struct Directory {
    // It was held before the listing began, so the names are the directory's for as long as it is still held.
    LeaseTicket ticket;
    std::deque<std::string> names;
    absl::flat_hash_set<std::string_view> name_set;
    size_t cost = 0;
    uint64_t last_cookie = 0;
    bool is_complete = false;
    size_t prefetched_count = 0;  // A prefix of `names`.
    size_t miss_count = 0;
    bool is_fetching = false;
  };

  Task<> Fetch(std::shared_ptr<Directory> directory, LookupQuery lookup, bool includes_siblings);
  Task<> ListPage(std::shared_ptr<Directory> directory, InodeId inode);

  ViewReader& reader_;
  ClientLeases& leases_;
  LruCache<InodeId, std::shared_ptr<Directory>> directories_;
  TaskGroup fetches_;
};

}  // namespace rowan
