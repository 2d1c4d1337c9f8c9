// Finds the objects of one volume that are worth recoding. It belongs to one leader's term, and nothing of it is
// stored.
//
// A *pass* lists the objects that have become cold since the last complete pass. Everything is cold in a volume that
// has been quiet for a while, and otherwise whatever is older than ShardOptions::recoding_age.
#pragma once

#include <map>
#include <optional>

#include "cluster/cluster_view.h"
#include "meta/reclamation/fill_balancer.h"
#include "meta/shard/shard_options.h"

namespace rowan {

struct RecodingGoal {
  uint32_t data_fragment_count = 0;  // The layout that the volume's objects should have.
  bool only_empties_closed_groups = false;

  bool operator==(const RecodingGoal&) const = default;
};

class RecodingScanner {
 public:
  RecodingScanner(const ClusterView& cluster, FillBalancer& balancer, VolumeId volume, const ShardOptions& options)
      : cluster_(cluster), balancer_(balancer), volume_(volume), options_(options) {}

  // Begins a pass if none is under way and one is due. With `is_forced`, every sealed object counts as cold.
  void Update(ShardState& state, RecodingGoal goal, TimePoint now, bool is_forced);
  bool is_scanning() const { return pass_.has_value(); }
  // True if no pass is under way, and a forced one has begun since `time`.
  bool HasFinishedForcedPass(TimePoint time) const { return !pass_ && forced_pass_time_ >= time; }
  void ForgetForcedPass() { forced_pass_time_.reset(); }
  // Continues the pass by a bounded step. Returns whole objects for one new object, or none if it has too few so far.
  // Only a batch of one object exceeds `max_bytes`.
  std::vector<ObjectRange> TakeBatch(ShardState& state, size_t max_bytes);
  // Reads the records that TakeBatch will need, and returns their number.
  size_t TouchBatch(ShardState& state, size_t max_bytes) const;
  // Makes the objects of a batch that found no space the next candidates again.
  void ReturnBatch(ShardState& state, std::span<const ObjectRange> batch);
  // Says that a batch has not been recoded, so a later pass must list its objects again.
  void RecordFailure(TimePoint now);

 private:
  struct Pass {
    SealPoint cold;
    std::optional<ObjectId> cursor;
    bool has_listed_all = false;
  };

  void Restart();
  void AddCandidate(const ObjectUsage& usage);
  bool NeedsPage() const;
  Result<std::vector<ObjectUsage>> ReadPage(ShardState& state) const;
  void ListPage(ShardState& state);
  bool ShouldRecode(ShardState& state, const ObjectUsage& usage) const;
  bool ShouldRebalance(ShardState& state, const ObjectUsage& usage);

  const ClusterView& cluster_;
  FillBalancer& balancer_;
  const VolumeId volume_;
  const ShardOptions& options_;
  RecodingGoal goal_;
  size_t closed_group_count_ = 0;
  bool has_closing_groups_ = false;  // Some closed group still has members.
  Version version_;
  TimePoint change_time_;
  bool is_version_scanned_ = false;
  // What was sealed at `aging_start_time_`.
  SealPoint aging_;
  TimePoint aging_start_time_;
  // What needs no further look, and the same without the latest pass.
  std::optional<SealPoint> scanned_;
  std::optional<SealPoint> previously_scanned_;
  uint64_t scanned_target_garbage_ = 0;
  std::optional<TimePoint> retry_time_;
  Duration retry_delay_{};
  std::optional<Pass> pass_;
  std::optional<TimePoint> forced_pass_time_;
  uint64_t balancer_revision_ = 0;
  ObjectId last_taken_object_;  // The object that had the bytes of the last candidate taken.
  // The sizes of the candidates, by the object that has their bytes and then by their own id. In that order one sparse
  // target is emptied after the other, so little space is needed. Too few for a coded object wait for the next pass.
  std::map<std::pair<ObjectId, ObjectId>, uint32_t> candidates_;
};

}  // namespace rowan
