// The leader's task that takes the snapshots of pending publishes: one at a time per channel, so that a release with a
// higher number never has an earlier cut.
#pragma once

#include <map>
#include <string>

#include "catalog/releases/snapshot_cut.h"
#include "catalog/service/catalog_replica.h"

namespace rowan {

class PublishController {
 public:
  explicit PublishController(CatalogReplica& replica) : replica_(replica) {}

  void Reset();
  // Runs until it is cancelled.
  Task<> Run();

  // Why the publish that is first in the channel's queue has no snapshots yet; empty if nothing delays it.
  std::string GetWaitingReason(const std::string& channel) const;

 private:
  // What the attempts of one publish share.
  struct Progress {
    TimePoint start_time;  // Of its file timeout.
    bool has_awaited_idle_files = false;
  };

  Task<> RunPublish(LogIndex key);
  // False for a partial publish that must wait, or must be built on another release.
  bool HasCurrentBase(const PendingPublish& publish) const;
  // Returns the command that ends the attempt.
  Task<CatalogCommand> RunAttempt(PendingPublish publish, Progress& progress, Duration hold_timeout);
  // Repeats SnapshotCut::HoldVolumes while the volumes drain, and leaves them draining. kInterrupted if the publish was
  // cancelled, or must begin again.
  Task<Status> DrainAndHold(SnapshotCut& cut, const PendingPublish& publish, Progress& progress);

  CatalogReplica& replica_;
  // An attempt up to this index may have been started by an earlier leader, and is not continued.
  LogIndex inherited_index_;
  // A hold of the previous leader may last until then. Waiting for it must not use up the first drain.
  TimePoint inherited_hold_end_time_;
  uint64_t last_hold_id_ = 0;  // The term and a counter, so that it increases across leaders.
  std::map<std::string, std::string> waiting_reasons_;
};

}  // namespace rowan
