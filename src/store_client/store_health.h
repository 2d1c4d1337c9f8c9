// What one client has observed of the stores. It steers requests away from a store and never forbids one, so a wrong
// opinion costs only time.
#pragma once

#include <absl/container/node_hash_map.h>

#include "cluster/cluster_view.h"
#include "runtime/synchronization.h"
#include "store_client/payload_client.h"

namespace rowan {

class StoreHealth {
 public:
  StoreHealth(NodeContext context, const PayloadOptions& options) : context_(context), options_(options) {}

  // False from a failure until a probe succeeds, and for a store that is removed.
  bool IsResponsive(NodeId store);
  // Responsive, not much slower than other stores, and live in the catalog's opinion.
  bool IsUsable(NodeId store);
  // A usable holder of the fragment `index`, preferably the previous one; NodeId() if there is none.
  NodeId FindUsableHolder(const PlacementGroup& group, size_t index);
  bool IsFarBehind(NodeId store) { return GetBacklogBytes(store) >= options_.max_backlog_bytes; }
  bool IsFull(NodeId store);
  // Meaningful only while a call to `store` has been in progress since `time`.
  bool IsSilentSince(NodeId store, TimePoint time) const;

  // PutObjectResponse::fill of a recent put. Without one it is 0, so a store that was once fuller is tried again.
  uint32_t GetFill(NodeId store);
  void RecordFill(NodeId store, uint32_t fill);

  // A rewrite needs every member, and fails slowly on a stalled one. So it prefers other groups for much longer after a
  // failure than IsFull and IsUsable remember it.
  void AvoidForRewrites(NodeId store);
  bool IsAvoided(NodeId store);
  // What the catalog says of a store. A stalled disk counts as down for puts until the next call.
  void RecordReport(const StoreFill& fill);
  // A client that gets such reports has stores make its puts, so a failure of its own link does not count.
  bool IsReadyForPuts(NodeId store);
  // `executor` has failed to put to `member`. If another has too, the member is at fault, and otherwise their link.
  void RecordLinkFailure(NodeId executor, NodeId member);
  bool HasLinkFailed(NodeId executor, NodeId member);
  // True if a call has failed within the last timeout of a put, because the store was unreachable or stalled.
  bool HasFailedRecently(NodeId store);

  // After a deletion has succeeded.
  void RecordFreeSpace(NodeId store) { records_[store].full_until = {}; }
  // Interprets the error of a call.
  void RecordFailure(NodeId store, ErrorCode code);
  // Starts a comparison with other stores, unless one has just run.
  void RecordLateRead(NodeId store);
  // The bytes of the puts that the store has not answered, although they succeeded elsewhere.
  size_t& GetBacklogBytes(NodeId store) { return records_[store].backlog_bytes; }

 private:
  struct Record {
    bool is_suspect = false;
    bool is_being_compared = false;
    bool is_slow = false;
    bool is_stalled = false;
    bool is_reported = false;
    std::map<NodeId, TimePoint> link_failure_times;  // By executor.
    uint32_t fill = 0;
    TimePoint fill_time;
    TimePoint full_until;
    TimePoint avoided_until;
    std::optional<TimePoint> failure_time;
    size_t backlog_bytes = 0;
  };

  Task<> ProbeUntilResponsive(NodeId store);
  Task<> CompareWhileSlow(NodeId store);
  // Probes `store` and a random usable one at the same time.
  Task<bool> IsSlowerThanAnother(NodeId store);

  NodeContext context_;
  const PayloadOptions& options_;
  absl::node_hash_map<NodeId, Record> records_;
  TaskGroup probes_;
};

}  // namespace rowan
