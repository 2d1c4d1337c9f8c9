// A shard's attachments, which decide whether an object can still be committed (I3), and so whether one without
// references is dead (I13).
#pragma once

#include <set>

#include "volume/map/object_table.h"
#include "volume/shard/shard_garbage.h"

namespace rowan::volume {

// The low bits of generations and session ids count within a shard; the group's id is above them.
inline constexpr int kShardCounterBits = 40;

struct Attachment {
  using Format = StoredRecordFormat;
  uint64_t object_watermark = 0;
  // The sizes of the objects, by sequence, that have lost their references but that a later commit may name again.
  std::map<std::pair<uint64_t, ObjectId>, uint32_t> unreferenced_objects;
};

struct LifecycleState {
  using Format = StoredRecordFormat;
  Generation last_generation;
  std::map<NodeId, Generation> generations;
  std::map<Generation, Attachment> attachments;
  std::set<NodeId> fenced_nodes;
  uint64_t dead_queue_begin = 0;
  uint64_t dead_queue_end = 0;
};

class ObjectLifecycle final : public ObjectObserver {
 public:
  // The owner persists `state`.
  ObjectLifecycle(WriteBehindStore& store, GroupId group, LifecycleState& state)
      : store_(store), group_(group), state_(state) {}

  // Of the entry that is being applied.
  void SetEntry(WallTime time, FeatureVersion feature_version) {
    time_ = time;
    age_origin_ = feature_version >= kFeatureVersion5 ? time / 1s : 0;
  }

  Result<Generation> Attach(NodeId node);
  void Detach(NodeId node);
  void SetFence(NodeId node, bool is_fenced);
  // kFenced unless `generation` is the node's current one.
  Status CheckGeneration(NodeId node, Generation generation) const;
  // These two require a current generation.
  Status CheckCommittable(Generation generation, const ObjectId& object) const;
  void AdvanceWatermark(Generation generation, uint64_t watermark);

  bool IsOwnGeneration(Generation generation) const {
    return generation.value() >> kShardCounterBits == group_.value();
  }
  // Whether this shard issued the object's generation.
  bool IsIssued(const ObjectId& object) const;
  // Whether no later commit can name the object.
  bool IsSealed(const ObjectId& object) const;

  uint32_t GetAgeOrigin() const override { return age_origin_; }
  void HandleFirstReference(const ObjectId& object) override;
  void HandleUnreferenced(const ObjectId& object, uint32_t size) override;

  void AddDeadObject(const ObjectId& object, uint32_t size);
  std::vector<DeadObject> ListDeadObjects(size_t max_count);
  void ForgetObjects(const std::vector<ObjectId>& objects);

 private:
  void ScanDeadObjects(absl::FunctionRef<bool(uint64_t queue_index, const DeadObject&)> visit);

  WriteBehindStore& store_;
  GroupId group_;
  LifecycleState& state_;
  WallTime time_{};
  uint32_t age_origin_ = 0;
};

}  // namespace rowan::volume
