// A leader's recalls of write leases and lock delegations (rpc/schema/write_lease.h).
//
// All of it is soft state of one term. Whoever waits for a recall asks the next leader again, and that leader counts
// every holder's silence from the start of its own term.
#pragma once

#include <map>
#include <utility>
#include <vector>

#include "meta/shard/shard.h"
#include "meta/shard/shard_options.h"

namespace rowan {

class RecallManager {
 public:
  RecallManager(Runtime& runtime, Shard& shard, const ShardOptions& options);

  // Records that the sessions of `watches` are alive, waits as WatchRecallsRequest describes, and returns their
  // notices. Fails unless the term still lasts.
  Task<Result<std::vector<Result<RecallNotice>>>> HandleWatches(std::vector<WatchRecallsRequest> watches);
  // Starts the recalls that `request` asks for, and waits up to `timeout` for them.
  Task<RecallState> HandleRecall(RecallRequest request, Duration timeout);
  // kUnavailable if a holder takes too long. `inode` is as in RecallRequest. New leases may begin meanwhile: see
  // CutCoordinator.
  Task<Status> RecallWriteLeases(VolumeId volume, InodeId inode);
  // The same for the files without a link, which a recall of the whole volume omits.
  Task<Status> RecallUnlinkedFiles(VolumeId volume);
  // Starts to recall whatever has made `mutation` fail with kRecallNeeded.
  void StartRecallsFor(const Mutation& mutation);
  // Call it when `mutation` has succeeded. A holder that is flushing is not silent, even if the payload delays its
  // watches.
  void RecordFlush(const Mutation& mutation);
  // Cancels the recalls. Call it when the term ends; handlers that are still running keep the object alive.
  void Stop();

 private:
  using HolderKey = std::pair<VolumeId, SessionId>;
  using RecallResult = Future<Result<RecallState>>;
  struct Holder {
    TimePoint watch_time = TimePoint::min();  // When its last watch or buffered change arrived.
    // Each stays until its lease has ended, so that a notice covers a break that has been proposed but not applied.
    std::map<Recall, RecallResult> recalls;
    std::shared_ptr<WaitQueue> watch;  // Ends the wait of its last watch.
  };

  bool IsLeader() { return shard_.group().GetLeaderTerm() == term_; }
  std::vector<Recall> ListRecalls(const WatchRecallsRequest& watch) const;
  // Returns nothing if there is no such lease.
  std::optional<RecallResult> StartRecall(const RecallRequest& request, SessionId requester = {});
  Task<> RunRecall(HolderKey key, Recall recall, RecallResult result);
  // Returns `inode`, or for InodeId() the unfinished files.
  Task<Result<std::vector<InodeId>>> ListRecalledFiles(VolumeId volume, InodeId inode);
  // As HandleRecall, for each of `inodes`.
  Task<RecallState> RecallFiles(RecallRequest request, const std::vector<InodeId>& inodes, TimePoint deadline);
  bool IsSilent(const HolderKey& key);
  void ForgetSilentHolders();

  Runtime& runtime_;
  Shard& shard_;
  const Term term_;
  const Duration validity_;
  const TimePoint start_time_;
  TimePoint next_sweep_time_;
  std::map<HolderKey, Holder> holders_;
  // When this leader first noticed each move of a volume to its shard. Until then, holders watched another leader.
  std::map<LogIndex, TimePoint> arrival_times_;
  TaskGroup tasks_;
};

}  // namespace rowan
