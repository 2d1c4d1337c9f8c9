#pragma once

#include "cluster/worker_balancer.h"
#include "object_log/object_log.h"
#include "s3/bucket_client.h"

namespace rowan {

struct StoreOptions {
  // 0 is the size of the file system. It replaces log.capacity_bytes.
  uint64_t capacity_bytes = 0;
  ObjectLogOptions log;
  WorkerOptions workers;

  // Between comparisons of digests with a peer: while anything changes, and while nothing does.
  Duration anti_entropy_interval = 1s;
  Duration idle_anti_entropy_interval = 30s;
  // Fewer run while the disk is slow to write them.
  size_t max_concurrent_repairs = 32;

  // Between two orphan sweeps, and between two pages of one.
  Duration sweep_interval = 5min;
  Duration sweep_page_interval = 500ms;
  Duration scrub_interval = 1h;
  // 0 derives it from the stored bytes and the speed of the disk.
  uint64_t scrub_bytes_per_second = 0;

  // If set, it replaces the S3 client, which the simulator cannot run.
  BucketClientFactory create_bucket_client;
};

}  // namespace rowan
