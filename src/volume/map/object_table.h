// Reference counts of one volume's objects: the bytes that the stored chunks name, as chunk_history.h counts them. An
// object has a record exactly while that count is positive. Its stamp is at most that of any chunk that names it.
//
// A recoded object keeps its record and its count, but is dead on the stores. Its forward is a reference to the target.
//
// A clone does not count the objects of its ancestors, whose snapshots keep them. A replica has no such snapshots, so
// there each object has one count for all volumes.
#pragma once

#include <map>

#include "rpc/schema/recoding.h"
#include "rpc/schema/shard_admin.h"
#include "volume/map/record_cache.h"
#include "volume/map/record_history.h"

namespace rowan::volume {

enum class ObjectRole : uint8_t { kPlain, kForwarded, kForwardTarget };

struct ObjectRecord {
  using Format = StoredRecordFormat;
  uint32_t size = 0;  // 0 in a replica.
  uint64_t referenced_bytes = 0;

  static constexpr size_t kBaseFieldCount = 2;
  ObjectRole role = ObjectRole::kPlain;
  // The rest needs feature version 5.
  uint32_t age_origin = 0;         // As in ObjectUsage.
  PlacementGroupId storage_class;  // The StorageClassId of a forwarded object's target.
  LogIndex recall_revision;        // As in ObjectUsage.
};

struct ObjectTotals {
  using Format = StoredRecordFormat;
  uint64_t stored_bytes = 0;  // The sizes of the objects that chunks reference.
  uint64_t referenced_bytes = 0;

  static constexpr size_t kBaseFieldCount = 2;
  // The same two for the objects that forwards reference.
  uint64_t target_bytes = 0;
  uint64_t forwarded_bytes = 0;
  // The parts of `stored_bytes` by ObjectRecord::storage_class, without the default class. Feature version 5.
  std::map<PlacementGroupId, uint64_t> cold_bytes;
};

class ObjectObserver {
 public:
  virtual ~ObjectObserver() = default;
  virtual bool CountsInheritedObjects() const { return false; }
  // The ObjectRecord::age_origin of a new object.
  virtual uint32_t GetAgeOrigin() const { return 0; }
  virtual void HandleFirstReference(const ObjectId& object) = 0;
  virtual void HandleUnreferenced(const ObjectId& object, uint32_t size) = 0;
};

class ObjectTable {
 public:
  ObjectTable(RecordCache& cache, const RecordHistory& history, ObjectTotals& totals, ObjectObserver& observer)
      : cache_(cache), history_(history), totals_(totals), observer_(observer) {}

  Cached<ObjectRecord>& Load(const ObjectId& object) {
    return cache_.Load<ObjectRecord>(
        MakeVolumeKey(IsCounted(object) ? object.volume : history_.volume(), VolumeTable::kObjects, object));
  }
  bool IsCounted(const ObjectId& object) const {
    return object.volume == history_.volume() || observer_.CountsInheritedObjects();
  }
  // These count the bytes of `range`. A caller that replaces a reference adds the new one first, so that the count
  // never passes through zero. `object_size` is used only for the first reference to the object.
  void AddReference(const ObjectRange& range, uint32_t object_size = 0) {
    AddReference(range, object_size, ObjectRole::kPlain);
  }
  void RemoveReference(const ObjectRange& range);
  // Call it after adding a reference from a history record that has `stamp`.
  void LowerStamp(const ObjectId& object, Version stamp);
  // Sets or replaces the forward of the sealed `object`. Returns false unless it is referenced and fits `target`.
  bool Forward(const ObjectId& object, const StoredRange& target, PlacementGroupId storage_class);
  // Restarts the age of `object`, if it is referenced, and records that it was recalled under `revision`.
  void MarkRecalled(const ObjectId& object, LogIndex revision);

  // The change in the unreferenced bytes of referenced objects since this process loaded the volume.
  int64_t garbage_growth_bytes() const { return garbage_growth_bytes_; }

  std::optional<ObjectUsage> Find(const ObjectId& object);
  std::vector<ObjectUsage> List(const std::optional<ObjectId>& after, size_t max_count);
  // The forward of `object`, if it has one, and up to `max_count` in all of those that follow it in the same target.
  std::vector<ObjectForward> ListForwards(const ObjectId& object, size_t max_count);

 private:
  Key MakeForwardKey(const ObjectId& object) const {
    return MakeVolumeKey(history_.volume(), VolumeTable::kForwards, object);
  }
  ObjectRange LoadForward(const ObjectId& object);
  void AddReference(const ObjectRange& range, uint32_t object_size, ObjectRole role);
  // Frees the bytes of `object`: the object itself on the stores, or its range of a target.
  void FreePayload(const ObjectId& object, const ObjectRecord& record);
  ObjectUsage MakeUsage(const ObjectId& object, const ObjectRecord& record);

  RecordCache& cache_;
  const RecordHistory& history_;
  ObjectTotals& totals_;
  ObjectObserver& observer_;
  int64_t garbage_growth_bytes_ = 0;
};

std::pair<ObjectId, ObjectRecord> DecodeObjectRecord(WriteBehindStore& store, VolumeId volume, const StoredPair& pair);

}  // namespace rowan::volume
