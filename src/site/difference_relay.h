// Passes the shards' pages of differences down the tree of sites while they arrive. So all sites apply a difference at
// the same time, and none of them has to compute it (journal/large-differences.md).
#pragma once

#include <map>

#include "cluster/cluster_view.h"
#include "volume/map/difference_page_cache.h"

namespace rowan {

class DifferenceRelay {
 public:
  explicit DifferenceRelay(NodeContext context) : context_(context) {}

  // Later pages of `volume` come from `peer`, or from the shard if that is empty. A peer must have a lower node id than
  // this site, so that no request travels in a cycle.
  void SetSource(VolumeId volume, Address peer);
  Task<Result<DifferencePage>> ReadPage(const ReadDifferenceRequest& request);

 private:
  Task<Result<DifferencePage>> FetchPage(ReadDifferenceRequest request);

  NodeContext context_;
  std::map<VolumeId, Address> peers_;
  DifferencePageCache pages_{context_.runtime};
};

}  // namespace rowan
