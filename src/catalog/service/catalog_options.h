// The catalog's initial configuration and tunables.
#pragma once

#include <vector>

#include "rpc/schema/topology.h"

namespace rowan {

struct CatalogOptions {
  // The nodes of a new cluster. The first leader derives groups and placement from them; later they are ignored.
  std::vector<NodeInfo> initial_nodes;
  // Shards per cell of a new cluster; 0 is one per meta server.
  uint32_t shards_per_cell = 0;
  // Per layout; 0 scales it to the store count.
  uint32_t placement_group_count = 0;
  // Of a new cluster. The simulation lowers it to test upgrades.
  FeatureVersion initial_feature_version = kLatestFeatureVersion;

  // How long a node may be silent before it is marked as not live, and a store before it is replaced.
  Duration liveness_timeout = 3s;
  Duration store_replacement_timeout = 30s;
  // How long a store that has stopped cleanly is expected back.
  Duration planned_stop_timeout = 10min;
  // The leader changes the topology of a running cluster at most this often.
  static constexpr Duration kTopologyChangeInterval = 200ms;
  // How many placement groups one store is filled with at a time. Changes that wait for a member do not count.
  uint32_t max_repairs_per_store = 16;
  uint32_t max_balancing_moves_per_store = 4;

  Duration volume_restore_period = 24h;
  // `rowan status` reports a mirror that is further behind its source.
  Duration max_mirror_lag = 2h;

  // How long a publish may stop a volume's commits, on its first attempt.
  Duration hold_timeout = 2s;
  // How long activation waits for the remaining live sites, once a majority has staged the release.
  Duration straggler_timeout = 10s;
  Duration host_session_timeout = 60s;
};

}  // namespace rowan
