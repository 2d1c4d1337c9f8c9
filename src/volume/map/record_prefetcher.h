// Moves the cached records that a batch of queries or mutations will use into the CPU's cache. One lookup is a chain of
// about five cache misses; taking the whole batch through one link at a time overlaps them (journal/read-path.md).
// It changes no state, and reads nothing from the store.
#pragma once

#include <vector>

#include "rpc/schema/mutation.h"
#include "volume/map/record_cache.h"

namespace rowan::volume {

class RecordPrefetcher {
 public:
  explicit RecordPrefetcher(RecordCache& cache) : cache_(cache) {}

  void PrefetchForQueries(std::span<const ViewQuery> queries);
  void PrefetchForMutations(std::span<const Mutation> mutations);
  // Where the inodes will be inserted that `mutations` create in `volume`, whose highest one is `last_inode`.
  void PrefetchNewInodes(std::span<const Mutation> mutations, VolumeId volume, InodeId last_inode);
  // Only the directory entries that `mutations` name, and the inodes behind them.
  void PrefetchNames(std::span<const Mutation> mutations);

 private:
  struct Target {
    VolumeId volume;
    uint32_t chunk_offset = 0;
  };

  // Each of these adds to `keys_`, unless that has as many as the CPU's cache can hold.
  void AddChunk(VolumeId volume, InodeId inode, uint64_t offset);
  void AddEntry(VolumeId volume, InodeId directory, std::string_view name);
  void AddInode(VolumeId volume, InodeId inode);
  // Each of these empties `keys_`. An overwrite also needs the records of its extents' objects.
  void PrefetchChunks(bool includes_objects);
  void PrefetchEntries();
  void PrefetchInodes(size_t byte_count);
  void PrefetchSessions(std::span<const Mutation> mutations);

  RecordCache& cache_;
  std::vector<Key> keys_;
  std::vector<Target> targets_;
};

}  // namespace rowan::volume
