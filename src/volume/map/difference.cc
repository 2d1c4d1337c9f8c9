// A cursor is a table, a stamp and a RecordKey. Between two snapshots, it passes through the records that were created
// in the interval and then through those that were replaced in it. From or to an empty volume it passes through all.
#include "volume/map/difference.h"

#include <algorithm>

#include "volume/map/composite_difference.h"
#include "volume/map/map_reader.h"
#include "volume/map/record_batch.h"

namespace rowan::volume {
namespace {

constexpr size_t kMaxPageBytes = kMiB;
// Bounds the values that are read in vain when a page ends by its size.
constexpr size_t kMaxBatchEntryCount = 256;
constexpr size_t kCursorBytes = 1 + sizeof(Version) + RecordKey::kEncodedSize;

struct Cursor {
  VolumeTable table;
  Version stamp;
  RecordKey key;

  std::string Encode() const { return std::string(Key(table, stamp, key)); }
  static Cursor Decode(std::string_view encoded) {
    KeyReader reader(encoded);
    return {static_cast<VolumeTable>(reader.ReadByte()), Version(reader.ReadInteger()), reader.ReadRecordKey()};
  }
};

DifferencePage ReadWholeSnapshot(RecordHistory& history, Version base, Version target, const Cursor& cursor,
                                 size_t max_count, std::string_view end_cursor) {
  const RecordKey end_key = end_cursor.empty() ? kEndRecordKey : Cursor::Decode(end_cursor).key;
  RecordPage records = history.List(cursor.key, end_key, std::max(base, target), max_count);
  if (!records.next_key && !end_cursor.empty()) records.next_key = end_key;
  DifferencePage page;
  for (Record& record : records.records) {
    page.changes.push_back({std::string(Key(record.key))});
    if (target) page.changes.back().value = std::move(record.payload);
  }
  if (records.next_key) page.next_cursor = Cursor{cursor.table, cursor.stamp, *records.next_key}.Encode();
  return page;
}

struct IndexEntry {
  Cursor cursor;
  Version replaced_stamp;  // Version() for a creation.
};

std::vector<IndexEntry> ListIndexEntries(RecordHistory& history, Version older, Version newer, Cursor cursor,
                                         size_t max_count) {
  WriteBehindStore& store = history.store();
  std::vector<IndexEntry> entries;
  const auto add_entry = [&](std::string_view index_key, std::string_view index_value) {
    KeyReader reader = KeyReader::SkipVolumePrefix(index_key);
    entries.push_back(
        {{cursor.table, Version(reader.ReadInteger()), reader.ReadRecordKey()},
         cursor.table == VolumeTable::kCreations ? Version() : DecodeStored<Version>(store, index_value)});
    return entries.size() < max_count;
  };
  while (true) {
    store.Scan(MakeVolumeKey(history.volume(), cursor.table, cursor.stamp, cursor.key),
               MakeVolumeKey(history.volume(), cursor.table, newer + 1), add_entry);
    if (entries.size() == max_count || cursor.table == VolumeTable::kReplacements) return entries;
    cursor = {VolumeTable::kReplacements, older + 1};
  }
}

// A key can have many index entries in the interval. One of them reports it: the creation of the record that the newer
// snapshot sees, or, if there is none, the replacement of the record that the older snapshot sees.
std::optional<RecordChange> FindChange(WriteBehindStore& store, const Cursor& entry,
                                       const std::optional<std::string>& older_value,
                                       const std::optional<std::string>& newer_value, bool is_target_newer) {
  const bool is_creation = entry.table == VolumeTable::kCreations;
  if (is_creation != newer_value.has_value()) return std::nullopt;
  if (is_creation && SplitStamp(store, *newer_value).stamp != entry.stamp) return std::nullopt;
  const auto get_payload = [&](const std::optional<std::string>& value) {
    return value ? std::optional(SplitStamp(store, *value).payload) : std::nullopt;
  };
  if (get_payload(older_value) == get_payload(newer_value)) return std::nullopt;
  return RecordChange{std::string(Key(entry.key)),
                      std::optional<std::string>(get_payload(is_target_newer ? newer_value : older_value))};
}

// Reverts apply these pages, so their boundaries are part of the state machine's definition.
DifferencePage ReadIndexedChanges(RecordHistory& history, Version base, Version target, Cursor cursor,
                                  size_t max_count) {
  const auto [older, newer] = std::minmax(base, target);
  DifferencePage page;
  size_t page_bytes = 0;
  for (size_t examined_count = 0; examined_count < max_count && page_bytes < kMaxPageBytes;) {
    const size_t batch_size = std::min(max_count - examined_count, kMaxBatchEntryCount);
    std::vector<IndexEntry> entries = ListIndexEntries(history, older, newer, cursor, batch_size + 1);
    const bool is_last_batch = entries.size() <= batch_size;
    if (!is_last_batch) {
      cursor = entries.back().cursor;
      entries.pop_back();
    }
    std::vector<RecordKey> keys;
    for (const IndexEntry& entry : entries) {
      if (entry.replaced_stamp <= older) keys.push_back(entry.cursor.key);
    }
    RecordBatch records(history, std::move(keys));
    const std::vector<std::optional<std::string>> older_values = records.ReadValues(older);
    const std::vector<std::optional<std::string>> newer_values = records.ReadValues(newer);
    for (const IndexEntry& entry : entries) {
      if (page_bytes >= kMaxPageBytes) {
        page.next_cursor = entry.cursor.Encode();
        return page;
      }
      if (entry.replaced_stamp > older) continue;
      const size_t index = records.FindIndex(entry.cursor.key);
      if (std::optional<RecordChange> change =
              FindChange(history.store(), entry.cursor, older_values[index], newer_values[index], target == newer)) {
        page_bytes += change->value ? change->value->size() : 0;
        page.changes.push_back(*std::move(change));
      }
    }
    if (is_last_batch) return page;
    examined_count += batch_size;
  }
  page.next_cursor = cursor.Encode();
  return page;
}

}  // namespace

Status CheckDifferenceSnapshots(const RecordHistory& history, Version base, Version target) {
  if (base && !history.HasSnapshot(base)) {
    return MakeStaleSnapshotError({history.volume(), base});
  }
  return history.HasSnapshot(target) ? Status() : MakeStaleSnapshotError({history.volume(), target});
}

Result<DifferencePage> ReadDifferencePage(RecordHistory& history, Version base, Version target,
                                          std::string_view encoded_cursor, size_t max_count,
                                          std::string_view end_cursor) {
  const Version older = std::min(base, target);
  if (older && (history.IsComposite(base) || history.IsComposite(target))) {
    return ReadCompositeDifferencePage(history, base, target, encoded_cursor, max_count);
  }
  Cursor cursor{VolumeTable::kCreations, older + 1};
  if (!encoded_cursor.empty()) {
    cursor = Cursor::Decode(encoded_cursor);
    const bool is_index = cursor.table == VolumeTable::kCreations || cursor.table == VolumeTable::kReplacements;
    if (encoded_cursor.size() != kCursorBytes || !is_index || cursor.stamp <= older) {
      return MakeError(ErrorCode::kInvalidArgument, "cursor of {} bytes does not belong to this difference",
                       encoded_cursor.size());
    }
  }
  if (base == target) return DifferencePage();
  max_count = std::max<size_t>(max_count, 1);
  DifferencePage page = older ? ReadIndexedChanges(history, base, target, cursor, max_count)
                              : ReadWholeSnapshot(history, base, target, cursor, max_count, end_cursor);
  page.ancestors = history.ancestors();
  return page;
}

}  // namespace rowan::volume
