#pragma once

#include "base/units.h"
#include "cluster/worker_balancer.h"
#include "lease/lease_authority.h"
#include "volume/shard/shard_state.h"

namespace rowan {

// These decide only when something happens, never whether an answer is right.
struct ShardOptions {
  Duration attachment_timeout = 5s;
  Duration session_timeout = 60s;
  static constexpr Duration kDeletedSnapshotLifetime = 24h;
  // Lets reads that have resolved a map finish before its dead objects are deleted, instead of restarting.
  // A read from the stores times out sooner, so a longer period would only keep garbage.
  Duration deletion_grace_period = 2s;
  Duration collection_interval = 1s;
  // The pause between two passes of the compactor, and between two rounds of the recoder.
  Duration compaction_interval = 10s;
  // An object is recoded once its volume has not changed for the first time, or once it is older than the second.
  Duration recoding_quiet_period = 20s;
  Duration recoding_age = 30min;
  // While hosts are busy, the bytes that move between storage classes, for each store of the default class.
  uint64_t busy_archive_bytes_per_second = 2 * kMiB;
  // Between two comparisons of the replicas, in one term.
  Duration comparison_interval = 24h;
  // Validations and commits per second, above which one loop of a leader has the gateways send fewer and larger
  // batches.
  uint32_t max_batch_rate = 20'000;
  LeaseOptions leases;
  WorkerOptions workers;  // The shard's own loop and its query loops.
};

}  // namespace rowan
