#include "simulation/tunables.h"

namespace rowan {
namespace {

void RandomizeRaft(RaftOptions& raft, RandomSource& random) {
  raft.election_timeout = random.DrawDuration(300ms, 800ms);
  raft.heartbeat_interval = raft.election_timeout / random.DrawInteger(3, 6);
  raft.leadership_return_delay = random.DrawDuration(500ms, 10s);
  raft.max_batch_bytes = random.DrawLogUniform(256, 256 * kKiB);
  raft.max_in_flight_bytes = raft.max_batch_bytes * random.DrawInteger(1, 8);
  raft.max_uncommitted_bytes = random.DrawLogUniform(16 * kKiB, kMiB);
  raft.max_log_bytes = raft.max_uncommitted_bytes * random.DrawInteger(4, 16);
  raft.retained_log_bytes = random.DrawLogUniform(256, 64 * kKiB);
  raft.segment_bytes = random.DrawLogUniform(4 * kKiB, 128 * kKiB);
  raft.checkpoint_interval = random.DrawDuration(100ms, 10s);
  raft.checkpoint_bytes = random.DrawLogUniform(2 * kKiB, raft.max_uncommitted_bytes);
  raft.scrub_interval = random.DrawDuration(2s, 60s);
  raft.snapshot_chunk_bytes = random.DrawLogUniform(kKiB, 256 * kKiB);
  raft.min_file_snapshot_bytes = raft.snapshot_chunk_bytes;
}

void RandomizeMeta(MetaOptions& meta, RandomSource& random) {
  RandomizeRaft(meta.raft, random);
  meta.catalog.shards_per_cell = random.DrawInteger(1, 3);
  meta.catalog.placement_group_count = random.DrawLogUniform(2, 16);
  meta.catalog.liveness_timeout = random.DrawDuration(1500ms, 3s);
  meta.catalog.store_replacement_timeout = meta.catalog.liveness_timeout + random.DrawDuration(100ms, 10s);
  meta.catalog.max_repairs_per_store = random.DrawLogUniform(1, 16);
  meta.catalog.hold_timeout = random.DrawDuration(100ms, 2s);
  meta.catalog.straggler_timeout = random.DrawDuration(50ms, 5s);
  meta.shard_state.cache_bytes = random.DrawLogUniform(kKiB, 4 * kMiB);
  meta.shard_state.page_record_count = random.DrawLogUniform(2, 2048);
  meta.catalog.host_session_timeout = 40s;  // Longer than the faults of a seed, so that no host loses its releases.
  meta.shard.attachment_timeout = random.DrawDuration(2s, 5s);
  meta.shard.session_timeout = random.DrawDuration(4s, 30s);
  meta.shard.deletion_grace_period = random.DrawDuration(1ms, 2s);
  meta.shard.collection_interval = random.DrawDuration(50ms, 1s);
  meta.shard.compaction_interval = random.DrawDuration(300ms, 10s);
  meta.shard.recoding_quiet_period = random.DrawDuration(500ms, 10s);
  meta.shard.recoding_age = random.DrawDuration(300ms, 10s);
  meta.shard.leases.quiet_period = random.DrawDuration(10ms, 2s);
  meta.shard.comparison_interval = meta.raft.scrub_interval;
  meta.shard.leases.first_quiet_period = meta.shard.leases.quiet_period / 10;
}

void RandomizeObjectLog(ObjectLogOptions& log, RandomSource& random) {
  log.min_segment_bytes = random.DrawLogUniform(128 * kKiB, 4 * kMiB);
  log.max_segment_bytes = log.min_segment_bytes * random.DrawInteger(1, 4);
  log.max_batch_bytes = random.DrawLogUniform(16 * kKiB, 4 * kMiB);
  log.zero_fill_bytes = random.DrawLogUniform(4 * kKiB, 32 * kKiB);
  log.checkpoint_bytes = random.DrawLogUniform(64 * kKiB, 16 * kMiB);
  log.checkpoint_interval = random.DrawDuration(200ms, 10s);
  log.index_cache_entries = random.DrawLogUniform(1, 4096);
}

void RandomizePayload(PayloadOptions& payload, RandomSource& random) {
  payload.cache_bytes = random.DrawLogUniform(4 * kKiB, 16 * kMiB);
  payload.min_hedge_delay = random.DrawDuration(1ms, 30ms);
  payload.max_backlog_bytes = random.DrawLogUniform(4 * kKiB, 64 * kMiB);
  payload.group_rotation_bytes = random.DrawLogUniform(4 * kKiB, 8 * kMiB);
  payload.group_rotation_interval = random.DrawDuration(5ms, 1s);
  payload.min_coded_object_bytes = random.DrawLogUniform(256, 256 * kKiB);
}

// A threshold near the simulated load makes sessions move back and forth.
void RandomizeWorkers(WorkerOptions& workers, RandomSource& random) {
  workers.min_count = random.DrawInteger(1, 2);
  workers.max_count = random.DrawInteger(workers.min_count, 4);
  workers.saturated_utilization = 1e-4 * static_cast<double>(random.DrawLogUniform(10, 500));
  workers.shrink_delay = random.DrawDuration(200ms, 3s);
}

void RandomizeStore(StoreOptions& store, RandomSource& random) {
  RandomizeWorkers(store.workers, random);
  RandomizeObjectLog(store.log, random);
  store.anti_entropy_interval = random.DrawDuration(200ms, 3s);
  store.idle_anti_entropy_interval = random.DrawDuration(3s, 10s);
  store.max_concurrent_repairs = random.DrawLogUniform(1, 32);
  store.sweep_interval = random.DrawDuration(500ms, 10s);
  store.sweep_page_interval = random.DrawDuration(1ms, 100ms);
  store.scrub_interval = random.DrawDuration(5s, 20s);
}

void RandomizeGateway(GatewayOptions& gateway, RandomSource& random) {
  RandomizeWorkers(gateway.workers, random);
  RandomizePayload(gateway.payload, random);
  gateway.map_cache_bytes = random.DrawLogUniform(kKiB, 4 * kMiB);
  gateway.attachment.renewal_interval = random.DrawDuration(200ms, 800ms);
  gateway.attachment.commits.max_in_flight = random.DrawInteger(1, 4);
  gateway.attachment.commits.max_batch_cost = random.DrawLogUniform(1, 64);
  gateway.validation.max_in_flight = random.DrawInteger(1, 4);
  gateway.packing.small_writes.max_in_flight = gateway.packing.large_writes.max_in_flight = random.DrawLogUniform(1, 8);
}

void RandomizeSite(SiteOptions& site, RandomSource& random) {
  RandomizeWorkers(site.workers, random);
  RandomizePayload(site.payload, random);
  RandomizeObjectLog(site.object_log, random);
  if (random.DrawBoolean(0.3)) site.capacity_bytes = random.DrawLogUniform(64 * kKiB, 16 * kMiB);
  site.staging_bytes_per_second = random.DrawLogUniform(64 * kKiB, 256 * kMiB);
  site.staging_window_bytes = random.DrawLogUniform(4 * kKiB, 32 * kMiB);
  site.peer_wait_timeout = random.DrawDuration(100ms, 3s);
  site.peer_map_timeout = random.DrawDuration(1s, 20s);
  site.checkpoint_bytes = random.DrawLogUniform(64, 2 * kMiB);
  site.map.cache_bytes = random.DrawLogUniform(kKiB, 4 * kMiB);
  site.map.page_record_count = random.DrawLogUniform(2, 2048);
}

}  // namespace

void ScaleTunablesDown(NodeConfig& config) {
  config.meta.raft.segment_bytes = 64 * kKiB;
  config.meta.raft.reserve_bytes = 512 * kKiB;
  config.meta.catalog.placement_group_count = 8;
  config.store.log.min_segment_bytes = 2 * kMiB;
  config.store.log.zero_fill_bytes = 8 * kKiB;
  config.store.idle_anti_entropy_interval = 10s;
  config.store.sweep_interval = 10s;
  config.store.scrub_interval = 30s;
  config.site.object_log = config.store.log;
}

void RandomizeTunables(NodeConfig& config, RandomSource& random) {
  config.cluster_view.heartbeat_interval = random.DrawDuration(200ms, 600ms);
  RandomizeMeta(config.meta, random);
  RandomizeStore(config.store, random);
  RandomizeGateway(config.gateway, random);
  RandomizeSite(config.site, random);
  RandomizeWorkers(config.meta.shard.workers, random);
}

}  // namespace rowan
