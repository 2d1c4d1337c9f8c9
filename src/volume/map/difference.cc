// A cursor is a table, a stamp and a RecordKey. Between two snapshots, it passes through the records that were created
// in the interval and then through those that were replaced in it. From or to an empty volume it passes through all.
#include "volume/map/difference.h"

#include <algorithm>

#include "volume/map/map_reader.h"

namespace rowan::volume {
namespace {

constexpr size_t kMaxPageBytes = kMiB;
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

// A key can have many index entries in the interval. One of them reports it: the creation of the record that the newer
// snapshot sees, or, if there is none, the replacement of the record that the older snapshot sees.
std::optional<RecordChange> FindChange(RecordHistory& history, Version base, Version target, const Cursor& entry,
                                       std::string_view index_value) {
  WriteBehindStore& store = history.store();
  const auto [older, newer] = std::minmax(base, target);
  const bool is_creation = entry.table == VolumeTable::kCreations;
  if (!is_creation && DecodeStored<Version>(store, index_value) > older) return std::nullopt;
  const std::optional<std::string> newer_value = history.Read(entry.key, newer);
  if (is_creation != newer_value.has_value()) return std::nullopt;
  if (is_creation && SplitStamp(store, *newer_value).stamp != entry.stamp) return std::nullopt;

  const std::optional<std::string> older_value = history.Read(entry.key, older);
  const auto get_payload = [&](const std::optional<std::string>& value) {
    return value ? std::optional(SplitStamp(store, *value).payload) : std::nullopt;
  };
  if (get_payload(older_value) == get_payload(newer_value)) return std::nullopt;
  return RecordChange{std::string(Key(entry.key)),
                      std::optional<std::string>(get_payload(target == newer ? newer_value : older_value))};
}

DifferencePage ReadIndexedChanges(RecordHistory& history, Version base, Version target, Cursor cursor,
                                  size_t max_count) {
  const auto [older, newer] = std::minmax(base, target);
  DifferencePage page;
  size_t examined_count = 0;
  size_t page_bytes = 0;
  const auto visit_entry = [&](std::string_view index_key, std::string_view index_value) {
    KeyReader reader = KeyReader::SkipVolumePrefix(index_key);
    const Cursor entry{cursor.table, Version(reader.ReadInteger()), reader.ReadRecordKey()};
    if (examined_count++ >= max_count || page_bytes >= kMaxPageBytes) {
      page.next_cursor = entry.Encode();
      return false;
    }
    if (std::optional<RecordChange> change = FindChange(history, base, target, entry, index_value)) {
      page_bytes += change->value ? change->value->size() : 0;
      page.changes.push_back(*std::move(change));
    }
    return true;
  };
  while (true) {
    history.store().Scan(MakeVolumeKey(history.volume(), cursor.table, cursor.stamp, cursor.key),
                         MakeVolumeKey(history.volume(), cursor.table, newer + 1), visit_entry);
    if (!page.next_cursor.empty() || cursor.table == VolumeTable::kReplacements) return page;
    cursor = {VolumeTable::kReplacements, older + 1};
  }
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
  return older ? ReadIndexedChanges(history, base, target, cursor, max_count)
               : ReadWholeSnapshot(history, base, target, cursor, max_count, end_cursor);
}

}  // namespace rowan::volume
