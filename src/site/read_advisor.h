// Remembers what a site's hosts have read, and tells a host what the hosts that are most like it have read besides.
// Hosts that render one shot read nearly the same files, so a few reads identify the rest (journal/cold-hosts.md).
#pragma once

#include <absl/container/flat_hash_set.h>

#include <deque>
#include <list>

#include "base/lru_cache.h"
#include "rpc/schema/read_advice.h"

namespace rowan {

class ReadAdvisor {
 public:
  ReadAdvisor();

  // Records `request.read_regions`, and returns ReadAdvice::regions. Only hosts of `request.channel` contribute.
  Result<std::vector<FileRegion>> AdviseHost(const AdviseReadsRequest& request);
  // The regions of `volume` that hosts have read lately, in any channel.
  std::vector<FileRegion> ListReadRegions(VolumeId volume) const;

 private:
  // A hash of the channel and the region.
  using RegionId = uint64_t;

  struct Host {
    std::string channel;
    SessionId session;
    std::deque<RegionId> history;            // Oldest first.
    absl::flat_hash_set<RegionId> read_ids;  // The elements of `history`.
    absl::flat_hash_set<RegionId> advised_ids;
  };

  Host& FindOrAddHost(const AdviseReadsRequest& request);
  std::vector<const Host*> ListSimilarHosts(const Host& host) const;
  std::vector<FileRegion> RankRegions(Host& host);

  // Most recently active first. A host stays after its mount has ended, because its history is still useful.
  std::list<Host> hosts_;
  LruCache<RegionId, FileRegion> regions_;
};

}  // namespace rowan
