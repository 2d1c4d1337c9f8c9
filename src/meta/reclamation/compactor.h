// Rewrites the live parts of mostly dead objects, and fragmented ranges. Each of its commits is conditional on the
// extents being unchanged, so it never undoes a write.
#pragma once

#include "meta/reclamation/compaction_pacer.h"
#include "meta/reclamation/garbage_collector.h"
#include "meta/reclamation/object_rewriter.h"
#include "meta/shard/shard.h"
#include "meta/shard/shard_options.h"

namespace rowan {

class Compactor {
 public:
  Compactor(NodeContext context, Shard& shard, ObjectRewriter& rewriter, GarbageCollector& collector,
            ShardOptions options);
  ~Compactor() { SetBehind(false); }

  // Continues the current pass for a bounded time. GarbageReport::has_more_work is false when the pass has ended.
  Task<Result<GarbageReport>> Compact(CompactionMode mode);
  // A release keeps whole objects, so a volume with much garbage gets a regular pass first. Returns true while the
  // publish `attempt` should wait for that, which is for a bounded time.
  bool DelaysPublish(VolumeId volume, LogIndex attempt);
  // Counts only periodic passes.
  bool HasRelocatedSince(TimePoint time) const { return pacer_.HasRelocatedSince(time); }
  // As CompactionPacer::IsBehind.
  bool is_behind() const { return is_behind_; }

 private:
  using Candidates = std::vector<CompactionCandidate>;

  // The limits on the relocations of one call of RelocateAll.
  struct Limits {
    size_t window_bytes = 0;
    bool uses_reserve = false;
    // Copies of coded data could take the last space of the stores, and free nothing.
    bool requires_coding = false;
    // Whether a write quorum suffices while no group has all its stores. Otherwise a rewrite never lowers redundancy.
    bool accepts_write_quorum = false;
    // Whether batches that find no space are tried again, one source object at a time.
    bool retries_by_object = false;
    TimePoint deadline;  // No relocation begins after it.
  };

  Task<> Run();
  Task<> RefreshFills();
  Task<Status> RunPeriodicPass(bool is_regular);
  Task<> RunPeriodicStep(Candidates candidates, Limits limits, Semaphore::Permit permit);
  Task<> DeletePromptly();
  // Removes and returns the candidates that have an extent outside the default storage class.
  Candidates TakeColdCandidates(Candidates& candidates);
  // Returns the number of bytes moved. What fails is left to the next pass.
  Task<uint64_t> RelocateAll(Candidates candidates, Limits limits);
  // Moves `candidates`, which are of one volume, into one new object. Returns the number of bytes moved.
  Task<Result<uint64_t>> Relocate(Candidates candidates, const Limits& limits, Semaphore& buffer_space);
  void SetBehind(bool is_behind);

  NodeContext context_;
  Shard& shard_;
  ObjectRewriter& rewriter_;
  GarbageCollector& collector_;
  ShardOptions options_;
  CompactionPacer pacer_;
  WaitQueue fills_refreshed_;
  bool is_behind_ = false;
  TimePoint cold_retry_time_;
  // When each volume's last publish attempt asked for a pass.
  std::map<VolumeId, std::pair<LogIndex, TimePoint>> publish_requests_;
  bool is_pass_requested_ = false;
  WaitQueue pass_requested_;
  std::optional<TimePoint> completed_pass_start_time_;  // Of the last regular pass.
  Semaphore step_permits_{CompactionPacer::kMaxConcurrentStepCount};
  TaskGroup prompt_deletion_;
  TaskGroup tasks_;
};

}  // namespace rowan
