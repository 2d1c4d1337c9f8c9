// Finds the sites in this site's location. Load only adds to a round trip, so one short round trip proves a neighbor
// for good, and the other sites are probed again at growing intervals.
#pragma once

#include <set>

#include "cluster/cluster_view.h"

namespace rowan {

class SiteNeighbors {
 public:
  // Registers ListSiteNeighborsRequest.
  explicit SiteNeighbors(NodeContext context);

 private:
  Task<> RunSearches();
  // The active sites other than this one.
  std::vector<Address> ListOtherSites() const;
  Task<> ProbeSite(Address address);

  NodeContext context_;
  std::set<Address> neighbors_;
  TaskGroup tasks_;
};

}  // namespace rowan
