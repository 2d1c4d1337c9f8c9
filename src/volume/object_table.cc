#include "volume/object_table.h"

namespace rowan::volume {

void ObjectTable::AddReference(const ObjectRange& range, uint32_t object_size) {
  Cached<ObjectRecord>& record = Load(range.object);
  if (!record.exists()) {
    record.stamp = history_.stamp();
    record->size = object_size;
    totals_.stored_bytes += object_size;
    observer_.HandleFirstReference(range.object);
  }
  record->referenced_bytes += range.length;
  totals_.referenced_bytes += range.length;
  cache_.MarkDirty(record);
}

void ObjectTable::RemoveReference(const ObjectRange& range) {
  Cached<ObjectRecord>& record = Load(range.object);
  if (record->referenced_bytes < range.length) {
    return static_cast<void>(ReportMissingRecord(cache_.store(), "object sequence", range.object.sequence));
  }
  record->referenced_bytes -= range.length;
  totals_.referenced_bytes -= range.length;
  if (record->referenced_bytes > 0) return cache_.MarkDirty(record);
  totals_.stored_bytes -= record->size;
  observer_.HandleUnreferenced(range.object, record->size);
  cache_.Delete(record);
}

std::vector<ObjectUsage> ObjectTable::List(const std::optional<ObjectId>& after, size_t max_count) {
  cache_.Flush();
  const VolumeId volume = history_.volume();
  const Key prefix = MakeVolumeKey(volume, VolumeTable::kObjects);
  const Key begin = after ? MakeVolumeKey(volume, VolumeTable::kObjects, *after).GetPrefixEnd() : prefix;
  std::vector<ObjectUsage> objects;
  for (const StoredPair& pair : ListStored(cache_.store(), begin, prefix.GetPrefixEnd(), max_count)) {
    objects.push_back(DecodeObjectUsage(cache_.store(), volume, pair));
  }
  return objects;
}

ObjectUsage DecodeObjectUsage(WriteBehindStore& store, VolumeId volume, const StoredPair& pair) {
  const auto record = DecodeStored<ObjectRecord>(store, SplitStamp(store, pair.value).payload);
  return {KeyReader::SkipVolumePrefix(pair.key).ReadObjectId(volume), record.size, record.referenced_bytes};
}

}  // namespace rowan::volume
