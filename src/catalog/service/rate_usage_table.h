// The catalog leader's sums of what the servers use of each rate limit. None of it is logged.
#pragma once

#include "base/ids.h"
#include "base/units.h"
#include "rpc/schema/rate_limit.h"

namespace rowan {

class RateUsageTable {
 public:
  // Replaces the usage of `node`, and returns the sums over the other servers that have reported lately. Of the
  // hosts, it returns only those in `usages`: there are thousands, and each uses few servers.
  RateUsages ExchangeUsage(NodeId node, RateUsages usages, TimePoint now);

 private:
  struct Report {
    TimePoint time;
    RateUsages usages;
  };

  RateUsages& SelectSums(const std::string& name);

  std::map<NodeId, Report> reports_;
  RateUsages sums_;
  RateUsages host_sums_;
};

}  // namespace rowan
