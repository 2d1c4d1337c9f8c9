// Applies the catalog's log. The state is small and bounded, so it lives in memory and is checkpointed as one record.
#pragma once

#include <deque>
#include <functional>

#include "catalog/state/catalog_commands.h"
#include "raft/state_machine.h"
#include "runtime/write_behind_store.h"

namespace rowan {

// Applies one entry, at most once per RequestId. Sets `topology_change` if the topology changed.
Outcome ApplyEntry(CatalogState& state, LogIndex index, const CatalogEntry& entry,
                   std::optional<TopologyChange>& topology_change);

class CatalogStateMachine : public StateMachine {
 public:
  CatalogStateMachine(WriteBehindStore& store, std::function<void()> on_applied);

  // `command` is an encoded CatalogEntry, and the result an Outcome.
  std::any Apply(LogIndex index, const Buffer& command) override;
  void FlushCaches() override;

  const CatalogState& state() const { return state_; }
  // Of the last entry that this object has applied.
  LogIndex applied_index() const { return applied_index_; }
  // Fills in what brings a node from `known_version` to the current topology. Nothing is encoded more than once.
  void FillTopologyUpdate(LogIndex known_version, HeartbeatResponse& response);
  const Buffer& GetEncodedTopology();

 private:
  struct EncodedChange {
    LogIndex base_version;
    Buffer change;
  };

  Status LoadState();

  WriteBehindStore& store_;
  std::function<void()> on_applied_;
  CatalogState state_;
  LogIndex applied_index_;
  bool is_dirty_ = false;
  std::deque<EncodedChange> recent_changes_;
  Buffer encoded_topology_;  // Empty until it is needed.
};

}  // namespace rowan
