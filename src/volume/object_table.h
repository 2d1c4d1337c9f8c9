// Reference counts of one volume's objects: the bytes that all stored chunks name, live and in history. An object has a
// record exactly while that count is positive, stamped as of its first reference.
#pragma once

#include "rpc/schema/shard_admin.h"
#include "volume/record_cache.h"
#include "volume/record_history.h"

namespace rowan::volume {

struct ObjectRecord {
  uint32_t size = 0;  // 0 in a replica.
  uint64_t referenced_bytes = 0;
};

struct ObjectTotals {
  uint64_t stored_bytes = 0;  // The sizes of the referenced objects.
  uint64_t referenced_bytes = 0;
};

class ObjectObserver {
 public:
  virtual ~ObjectObserver() = default;
  virtual void HandleFirstReference(const ObjectId& object) = 0;
  virtual void HandleUnreferenced(const ObjectId& object, uint32_t size) = 0;
};

class ObjectTable {
 public:
  ObjectTable(RecordCache& cache, const RecordHistory& history, ObjectTotals& totals, ObjectObserver& observer)
      : cache_(cache), history_(history), totals_(totals), observer_(observer) {}

  Cached<ObjectRecord>& Load(const ObjectId& object) {
    return cache_.Load<ObjectRecord>(MakeVolumeKey(history_.volume(), VolumeTable::kObjects, object));
  }
  // These count the bytes of `range`. A caller that replaces a reference adds the new one first, so that the count
  // never passes through zero. `object_size` is used only for the first reference to the object.
  void AddReference(const ObjectRange& range, uint32_t object_size = 0);
  void RemoveReference(const ObjectRange& range);

  std::vector<ObjectUsage> List(const std::optional<ObjectId>& after, size_t max_count);

 private:
  RecordCache& cache_;
  const RecordHistory& history_;
  ObjectTotals& totals_;
  ObjectObserver& observer_;
};

ObjectUsage DecodeObjectUsage(WriteBehindStore& store, VolumeId volume, const StoredPair& pair);

}  // namespace rowan::volume
