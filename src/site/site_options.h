#pragma once

#include "cluster/worker_balancer.h"
#include "object_log/object_log.h"
#include "runtime/disk.h"
#include "store_client/payload_client.h"
#include "volume/map/map_options.h"

namespace rowan {

struct SiteOptions {
  // The bound on staged payload; 0 is 80% of the file system. Payload beyond it is read through from the stores.
  uint64_t capacity_bytes = 0;
  // The bound on the rate of staged payload, which keeps disk and network available for reads; 0 is unlimited.
  uint64_t staging_bytes_per_second = 256 * kMiB;
  // After this long, a release counts as staged without the rest of its payload, which is copied in the background.
  Duration staging_timeout = 10min;
  // Payload that is being fetched or flushed at one time.
  size_t staging_window_bytes = 32 * kMiB;
  // How long a peer may take to start on a map, or to stage its next object, before the next source is tried.
  Duration peer_wait_timeout = 3s;
  // How long peers may take to complete a map that they have started on.
  Duration peer_map_timeout = 5min;
  static constexpr Duration kPeerSilenceTimeout = 700ms;
  // The longest time between two reports of progress to the catalog.
  static constexpr Duration kProgressInterval = 1s;
  // Pause between two verifications of all checksums of the maps.
  Duration map_scrub_interval = 1h;
  // Unwritten map updates that make staging wait for a checkpoint.
  size_t checkpoint_bytes = 2 * kMiB;

  WorkerOptions workers;
  PayloadOptions payload;
  // For reads that staging makes. A full window queues for longer than a host's read may take, and hedging it would
  // double what the stores send (journal/sites.md). These reads have no cache.
  static constexpr PayloadOptions kStagingReads{.timeout = 30s, .min_hedge_delay = 700ms, .max_hedge_delay = 10s};
  ObjectLogOptions object_log;  // `capacity_bytes` above replaces its own.
  MapOptions map;
};

}  // namespace rowan
