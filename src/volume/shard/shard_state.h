// The state machine of one shard: its volumes, their sessions and objects, and the gateways' attachments.
//
// It is deterministic and has no clock: the leader decides when something expires, and proposes a command. Only Apply
// changes the replicated state. It and its parts belong to the shard's event loop.
#pragma once

#include <any>
#include <memory>

#include "runtime/write_behind_store.h"
#include "volume/backup/shard_backups.h"
#include "volume/branch/shard_transactions.h"
#include "volume/map/map_options.h"
#include "volume/shard/shard_garbage.h"
#include "volume/shard/shard_migrations.h"
#include "volume/shard/shard_queries.h"
#include "volume/shard/shard_replica.h"
#include "volume/tree/shard_tree_jobs.h"

namespace rowan {

using ShardStateOptions = MapOptions;

class ShardState {
 public:
  // Loads the shard `group` from `store`, which may be empty and must outlive the result.
  static std::unique_ptr<ShardState> Create(GroupId group, WriteBehindStore& store, ShardStateOptions options);
  explicit ShardState(std::unique_ptr<volume::LiveShard> shard);
  ~ShardState();

  // Applies the next entry of the log: see ApplyCommand. The replicas have its changes when this returns.
  std::any Apply(const ShardCommand& command);
  // The two halves of Apply. Nothing may learn of an entry's result before a later Publish.
  std::any ApplyWithoutPublishing(const ShardCommand& command);
  void Publish();
  // These two are as in StateMachine.
  void FlushCaches();
  bool FlushCachesPartly();

  // While it exists, each Publish writes the live records that have changed to the store.
  std::unique_ptr<ShardReplica> CreateReplica(size_t cache_bytes);
  void RecordStreamedSlices(std::span<const StreamedSlice> slices);

  volume::ShardQueries queries() { return volume::ShardQueries(*shard_); }
  volume::ShardGarbage garbage() { return volume::ShardGarbage(*shard_); }
  volume::ShardMigrations migrations() { return volume::ShardMigrations(*shard_); }
  volume::ShardTransactions transactions() { return volume::ShardTransactions(*shard_); }
  volume::ShardTreeJobs tree_jobs() { return volume::ShardTreeJobs(*shard_); }
  volume::ShardBackups backups() { return volume::ShardBackups(*shard_); }

 private:
  void FlushReplicatedRecords();

  std::unique_ptr<volume::LiveShard> shard_;
};

}  // namespace rowan
