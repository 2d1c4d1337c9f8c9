// Advises each session which gateway to use. The advice affects only speed: every gateway serves every volume.
//
// Each shard has a range of home gateways. Sessions that stay in it share caches, objects and validation batches, and a
// leader has few peers however large the cluster is. Sessions move gradually from busier gateways to less busy ones,
// and leave the range when it is much busier than the rest. A volume with many sessions extends its shard's range, so
// that no gateway has to notify more than a few dozen hosts. journal/gateway-choice.md has the measurements.
#pragma once

#include <optional>

#include "base/lru_cache.h"
#include "cluster/cluster_view.h"
#include "rpc/schema/gateway.h"
#include "runtime/synchronization.h"

namespace rowan {

class SessionBalancer {
 public:
  // Adds this gateway's load to its heartbeats.
  explicit SessionBalancer(NodeContext context);
  ~SessionBalancer();

  // The gateway to which a session on `shard` should move, if any.
  std::optional<Endpoint> ChooseGateway(GroupId shard, const ChooseGatewayRequest& request);
  // Keeps the other gateways from sending sessions to this one for a while.
  void RecordFailure();

 private:
  struct SessionCount {
    uint64_t count = 0;
    TimePoint request_time;
  };

  Task<> MeasureLoad();
  // The last known number, or 0. It asks the leader in the background if that is old.
  uint64_t GetSessionCount(GroupId shard, VolumeId volume);
  Task<> FetchSessionCount(GroupId shard, VolumeId volume);

  NodeContext context_;
  // The mean number of client requests in progress.
  double load_ = 0;
  // Of the volumes that had requests in the last measurement interval.
  size_t active_volume_count_ = 0;
  TimePoint last_advice_time_;
  // A gateway that fails requests has few in progress, and must not attract sessions.
  TimePoint unhealthy_until_;
  LruCache<VolumeId, SessionCount> session_counts_;
  TaskGroup tasks_;
};

}  // namespace rowan
