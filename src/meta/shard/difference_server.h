// Reads the pages of large differences off the leader's loop, from a snapshot of the store, and once for all sites
// (journal/large-differences.md). It ends with that store.
//
// Sites read only frozen snapshots, whose records never change. So a page or a store snapshot may be some seconds old,
// provided that no snapshot of the volume has been frozen since.
#pragma once

#include <map>
#include <memory>

#include "raft/raft_group.h"
#include "volume/map/difference_page_cache.h"
#include "volume/map/record_history.h"

namespace rowan {

class DifferenceServer {
 public:
  DifferenceServer(Runtime& runtime, RaftGroup& group, WriteBehindStore& store, size_t page_record_count)
      : runtime_(runtime), group_(group), store_(store), page_record_count_(page_record_count) {}

  // `history` is that of the volume now, and has the snapshots of `request`. The task may outlive this object.
  Task<Result<DifferencePage>> ReadPage(const ReadDifferenceRequest& request, const volume::HistoryState& history);

 private:
  struct Source;

  std::shared_ptr<Source> GetSource(const ReadDifferenceRequest& request, const volume::HistoryState& history);
  Task<Result<DifferencePage>> ReadOffLoop(std::shared_ptr<Source> source, ReadDifferenceRequest request);

  Runtime& runtime_;
  RaftGroup& group_;
  WriteBehindStore& store_;
  const size_t page_record_count_;
  std::map<VolumeId, std::shared_ptr<Source>> sources_;
  // Clears `sources_`, which keep RocksDB from dropping replaced records.
  std::optional<Timer> expiry_timer_;
  DifferencePageCache pages_{runtime_};
};

}  // namespace rowan
