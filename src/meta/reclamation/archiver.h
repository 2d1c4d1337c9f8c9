// Applies the volumes' cold policies, and is the recoder of all classes but the default one: it also repacks their
// sparse targets, empties their closed groups, and follows their layouts.
//
// A *pass* lists all objects of a volume. The ages are in their records, so a new leader only lists them once more.
#pragma once

#include <map>

#include "meta/reclamation/class_mover.h"

namespace rowan {

class Archiver {
 public:
  Archiver(NodeContext context, Shard& shard, ClassMover& mover);

  // Says that objects of `volume` have new ages.
  void RecordRecall(VolumeId volume) { volumes_[volume].has_recalled = true; }
  // As ListClassMoveErrorsRequest.
  std::map<VolumeId, Status> ListErrors() const;

 private:
  // What a pass depends on besides time and the volume's objects. A change starts one at once.
  struct Goal {
    ColdPolicy policy;
    Redundancy redundancy = Redundancy::kAuto;
    size_t group_count = 0;
    size_t closed_group_count = 0;

    bool operator==(const Goal&) const = default;
  };

  struct VolumeState {
    bool is_in_pass = false;
    bool has_recalled = false;  // Since the start of the last pass.
    std::optional<Goal> goal;   // Of the last pass.
    // As of the start of the last pass.
    VolumeSummary summary;
    uint64_t target_garbage_bytes = 0;
    WallTime next_cold_time = WallTime::max();  // Of the objects that it has left in place.
    TimePoint pass_end_time;
    Duration listing_duration{};
    // Set while passes fail. A pass that has given up is continued after `cursor`.
    Status error;
    TimePoint first_error_time;
    Duration retry_delay{};
    std::optional<ObjectId> cursor;
  };

  struct Pass;

  Task<> Run();
  Task<> StartDuePasses();
  bool IsPassDue(VolumeId volume, VolumeState& state, const Goal& goal, const VolumeSummary& summary);
  Task<> RunPass(VolumeId volume, VolumeState& state);
  Task<Status> ListAndMove(Pass& pass);
  // The class into which `usage` should be rewritten now, if any. `target` is the record of its forward's target.
  std::optional<std::string> ChooseClass(const ObjectUsage& usage, const ObjectUsage* target, Pass& pass) const;
  // Whether the last `batch` of a pass is too short for a bucket, and likely to grow.
  bool ShouldWaitForMore(Pass& pass, const MoveBatch& batch) const;
  Task<> StartBatch(Pass& pass, MoveBatch& batch);
  Task<> MoveAndRecord(Pass& pass, MoveBatch batch, Semaphore::Permit permit);

  NodeContext context_;
  Shard& shard_;
  ClassMover& mover_;
  std::map<VolumeId, VolumeState> volumes_;
  Semaphore pass_permits_;
  TaskGroup tasks_;
};

}  // namespace rowan
