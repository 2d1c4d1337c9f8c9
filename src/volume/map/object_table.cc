#include "volume/map/object_table.h"

namespace rowan::volume {
namespace {

int64_t GetGarbageBytes(const ObjectRecord& record) {
  if (record.referenced_bytes == 0 || record.role == ObjectRole::kForwardTarget) return 0;
  return std::max<int64_t>(record.size - static_cast<int64_t>(record.referenced_bytes), 0);
}

}  // namespace

void ObjectTable::AddReference(const ObjectRange& range, uint32_t object_size, ObjectRole role) {
  if (!IsCounted(range.object)) return;
  const bool is_target = role == ObjectRole::kForwardTarget;
  Cached<ObjectRecord>& record = Load(range.object);
  if (!record.exists()) {
    record.stamp = history_.stamp();
    record->size = object_size;
    record->role = role;
    record->age_origin = is_target ? 0 : observer_.GetAgeOrigin();
    (is_target ? totals_.target_bytes : totals_.stored_bytes) += object_size;
    observer_.HandleFirstReference(range.object);
  }
  garbage_growth_bytes_ -= GetGarbageBytes(record.value);
  record->referenced_bytes += range.length;
  garbage_growth_bytes_ += GetGarbageBytes(record.value);
  (is_target ? totals_.forwarded_bytes : totals_.referenced_bytes) += range.length;
  cache_.MarkDirty(record);
}

void ObjectTable::RemoveReference(const ObjectRange& range) {
  if (!IsCounted(range.object)) return;
  Cached<ObjectRecord>& record = Load(range.object);
  if (record->referenced_bytes < range.length) {
    return static_cast<void>(ReportMissingRecord(cache_.store(), "object sequence", range.object.sequence));
  }
  garbage_growth_bytes_ -= GetGarbageBytes(record.value);
  record->referenced_bytes -= range.length;
  garbage_growth_bytes_ += GetGarbageBytes(record.value);
  const bool is_target = record->role == ObjectRole::kForwardTarget;
  (is_target ? totals_.forwarded_bytes : totals_.referenced_bytes) -= range.length;
  if (record->referenced_bytes > 0) return cache_.MarkDirty(record);
  (is_target ? totals_.target_bytes : totals_.stored_bytes) -= record->size;
  FreePayload(range.object, record.value);
  cache_.Delete(record);
}

void ObjectTable::LowerStamp(const ObjectId& object, Version stamp) {
  Cached<ObjectRecord>& record = Load(object);
  if (record.stamp <= stamp) return;
  record.stamp = stamp;
  cache_.MarkDirty(record);
}

void ObjectTable::FreePayload(const ObjectId& object, const ObjectRecord& record) {
  if (record.role != ObjectRole::kForwarded) return observer_.HandleUnreferenced(object, record.size);
  if (record.storage_class && (totals_.cold_bytes[record.storage_class] -= record.size) == 0) {
    totals_.cold_bytes.erase(record.storage_class);
  }
  RemoveReference(LoadForward(object));
  cache_.store().Delete(MakeForwardKey(object));
}

bool ObjectTable::Forward(const ObjectId& object, const StoredRange& target, PlacementGroupId storage_class) {
  Cached<ObjectRecord>& record = Load(object);
  if (!record.exists() || record->role == ObjectRole::kForwardTarget || record->size != target.range.length) {
    return false;
  }
  AddReference(target.range, target.object_size, ObjectRole::kForwardTarget);
  FreePayload(object, record.value);
  cache_.store().Put(MakeForwardKey(object), EncodeToString(target.range));
  record->role = ObjectRole::kForwarded;
  record->storage_class = storage_class;
  if (storage_class) totals_.cold_bytes[storage_class] += record->size;
  cache_.MarkDirty(record);
  return true;
}

void ObjectTable::MarkRecalled(const ObjectId& object, LogIndex revision) {
  Cached<ObjectRecord>& record = Load(object);
  if (!record.exists() || record->role == ObjectRole::kForwardTarget) return;
  record->age_origin = observer_.GetAgeOrigin();
  record->recall_revision = revision;
  cache_.MarkDirty(record);
}

ObjectRange ObjectTable::LoadForward(const ObjectId& object) {
  const std::optional<ObjectRange> target = LoadStored<ObjectRange>(cache_.store(), MakeForwardKey(object));
  if (!target) std::ignore = ReportMissingRecord(cache_.store(), "forward of object sequence", object.sequence);
  return target.value_or(ObjectRange());
}

ObjectUsage ObjectTable::MakeUsage(const ObjectId& object, const ObjectRecord& record) {
  ObjectUsage usage{object, record.size, record.referenced_bytes};
  if (record.role == ObjectRole::kForwarded) usage.forward = LoadForward(object);
  usage.is_forward_target = record.role == ObjectRole::kForwardTarget;
  usage.age_origin = record.age_origin;
  usage.recall_revision = record.recall_revision;
  return usage;
}

std::optional<ObjectUsage> ObjectTable::Find(const ObjectId& object) {
  const Cached<ObjectRecord>& record = Load(object);
  return record.exists() ? std::optional(MakeUsage(object, record.value)) : std::nullopt;
}

std::vector<ObjectForward> ObjectTable::ListForwards(const ObjectId& object, size_t max_count) {
  std::vector<ObjectForward> forwards;
  if (Load(object)->role != ObjectRole::kForwarded) return forwards;
  const Key end = MakeVolumeKey(history_.volume(), VolumeTable::kForwards).GetPrefixEnd();
  cache_.store().Scan(MakeForwardKey(object), end, [&](std::string_view key, std::string_view value) {
    const auto target = DecodeStored<ObjectRange>(cache_.store(), value);
    if (!forwards.empty() && target.object != forwards.front().target.object) return false;
    forwards.push_back({KeyReader::SkipVolumePrefix(key).ReadObjectId(history_.volume()), target});
    return forwards.size() < max_count;
  });
  return forwards;
}

std::vector<ObjectUsage> ObjectTable::List(const std::optional<ObjectId>& after, size_t max_count) {
  cache_.Flush();
  const VolumeId volume = history_.volume();
  const Key prefix = MakeVolumeKey(volume, VolumeTable::kObjects);
  const Key begin = after ? MakeVolumeKey(volume, VolumeTable::kObjects, *after).GetPrefixEnd() : prefix;
  std::vector<ObjectUsage> objects;
  for (const StoredPair& pair : ListStored(cache_.store(), begin, prefix.GetPrefixEnd(), max_count)) {
    const auto [object, record] = DecodeObjectRecord(cache_.store(), volume, pair);
    objects.push_back(MakeUsage(object, record));
  }
  return objects;
}

std::pair<ObjectId, ObjectRecord> DecodeObjectRecord(WriteBehindStore& store, VolumeId volume, const StoredPair& pair) {
  const auto record = DecodeStored<ObjectRecord>(store, SplitStamp(store, pair.value).payload);
  return {KeyReader::SkipVolumePrefix(pair.key).ReadObjectId(volume), record};
}

}  // namespace rowan::volume
