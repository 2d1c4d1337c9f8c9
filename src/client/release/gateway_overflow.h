// Sends a share of a host's reads of released data to near gateways, while they answer sooner than its site
// (journal/site-overflow.md). A site's network is the limit when its hosts start together, and the gateways are then
// mostly idle. The share falls to zero when the site's queue ends, or when the gateways queue as much.
//
// No read depends on a gateway: after any failure the caller asks its site.
#pragma once

#include <algorithm>
#include <memory>

#include "client/connection/response_time_estimator.h"
#include "client/connection/server_pool.h"
#include "rpc/schema/release_read.h"

namespace rowan {

class GatewayOverflow {
 public:
  // Starts to look for near gateways. `site_estimator` must outlive this object.
  GatewayOverflow(ServerPool& sites, std::string channel, const ResponseTimeEstimator& site_estimator);

  // Returns all of `range`, which lies within the file, or nullopt if the site should be asked.
  Task<std::optional<BufferList>> TryRead(View view, InodeId inode, ByteRange range);
  bool HasGateways() const { return std::ranges::count(gateways_, false, &Gateway::has_failed) > 0; }
  // Until then, gateways take so many reads that a guess at the site would displace a read.
  TimePoint saturation_end_time() const { return saturation_end_time_; }

 private:
  struct Gateway {
    Address address;
    uint64_t hash_seed = 0;
    ResponseTimeEstimator estimator;
    bool is_connected = false;
    bool has_failed = false;  // The last attempt to connect.
    TimePoint avoidance_end_time = TimePoint::min();
    TimePoint last_use_time = TimePoint::min();
  };

  bool IsSiteQueueing() const;
  std::shared_ptr<Gateway> ChooseGateway(View view, InodeId inode, uint64_t offset);
  Task<> Connect(std::shared_ptr<Gateway> gateway);
  Task<> FindGateways();

  ServerPool& sites_;
  Runtime& runtime_ = sites_.runtime();
  const std::string channel_;
  uint64_t& read_bytes_ = runtime_.metrics().GetValue("client_overflow_bytes_total");
  const ResponseTimeEstimator& site_estimator_;
  std::vector<std::shared_ptr<Gateway>> gateways_;
  size_t candidate_count_ = 0;  // Of the last search.
  Duration shortest_round_trip_ = Duration::max();
  Duration search_interval_{};
  TimePoint next_search_time_;
  // A moving average over the reads.
  double gateway_share_ = 0;
  TimePoint saturation_end_time_ = TimePoint::min();
  TaskGroup tasks_;
};

}  // namespace rowan
