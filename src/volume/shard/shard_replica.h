// A read-only copy of a shard's state for a query loop. It has its own RecordCache over a replica of the shard's store,
// and answers only the queries that depend on nothing but live records and their volume's header.
#pragma once

#include <absl/functional/function_ref.h>

#include <memory>

#include "runtime/write_behind_store.h"
#include "volume/map/keys.h"
#include "volume/map/map_options.h"
#include "volume/shard/shard_queries.h"

namespace rowan {

// A slice that CompactionHints::RecordRead has recorded on a replica.
struct StreamedSlice {
  VolumeId volume;
  InodeId inode;
  uint64_t chunk_index = 0;
};

// ShardState::CreateReplica creates it. From then on it belongs to one other loop.
class ShardReplica {
 public:
  ShardReplica(GroupId group, std::unique_ptr<WriteBehindStore> store, MapOptions options);
  ~ShardReplica();

  // False for the keys that no replica reads, and whose updates the shard may therefore delay.
  static bool IsReplicated(std::string_view key);

  // Advances to the last entry that the shard has applied, and calls `read`. Returns false if the replica has ended, or
  // if a record was unreadable. The results of `read` are then void, and the replica is of no further use.
  bool Read(absl::FunctionRef<void()> read);

  // The rest may be called only inside Read.
  volume::ShardQueries queries() { return volume::ShardQueries(*shard_); }
  // Returns nullopt for a query that only the shard itself can answer.
  std::optional<VersionedAnswer> TryAnswerQuery(const ViewQuery& query, std::vector<StreamedSlice>& streamed_slices);

 private:
  bool HandleUpdate(std::string_view key);
  void DropOutdatedRecords();
  void ReloadOutdatedVolumes();

  const GroupId group_;
  const std::unique_ptr<WriteBehindStore> store_;
  const MapOptions options_;
  std::unique_ptr<volume::LiveShard> shard_;  // Null until the first Read.
  std::vector<volume::Key> outdated_keys_;
  std::set<VolumeId> outdated_volumes_;
};

}  // namespace rowan
