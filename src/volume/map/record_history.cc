#include "volume/map/record_history.h"

#include <algorithm>

namespace rowan::volume {

bool RecordHistory::IsFrozen(Version stamp) const {
  if (!state_.first_sharing_stamp) return IsCovered(stamp);
  if (stamp && stamp <= std::max(state_.last_branch_base, state_.inherited_snapshot)) return true;
  return stamp && stamp <= state_.last_frozen_snapshot && HasSnapshotIn(stamp, state_.last_frozen_snapshot + 1);
}

void RecordHistory::BeginSharingReferences(Version snapshot) {
  if (state_.first_sharing_stamp) return;
  state_.first_sharing_stamp = snapshot + 1;
  // No record says which of the earlier snapshots have been in a release.
  state_.last_frozen_snapshot = GetNewestSnapshot();
}

void RecordHistory::FreezeSnapshot(Version snapshot) {
  if (state_.first_sharing_stamp) state_.last_frozen_snapshot = std::max(state_.last_frozen_snapshot, snapshot);
}

void RecordHistory::AddSnapshotReference(Version snapshot) {
  if (IsComposite(snapshot)) return static_cast<void>(++state_.composites.at(snapshot).reference_count);
  ++state_.snapshots[snapshot];
  state_.stamp = std::max(state_.stamp, snapshot + 1);
}

void RecordHistory::RemoveSnapshotReference(Version snapshot) {
  if (IsComposite(snapshot)) {
    CompositeSnapshot& composite = state_.composites.at(snapshot);
    if (--composite.reference_count > 0) return;
    for (const Version input : std::exchange(composite.inputs, {})) RemoveSnapshotReference(input);
    snapshot = composite.base;
  }
  const auto found = state_.snapshots.find(snapshot);
  if (found == state_.snapshots.end() || --found->second > 0) return;
  // A record that only this snapshot covered was replaced after it, and before the next one.
  const auto next = state_.snapshots.erase(found);
  state_.sweeps[snapshot] = {std::string(MakeVolumeKey(volume_, VolumeTable::kReplacements, snapshot + 1)),
                             next == state_.snapshots.end() ? state_.stamp : next->first};
}

void RecordHistory::PrepareReplacement(const RecordKey& key, Version old_stamp, std::optional<std::string> old_value,
                                       bool will_exist) {
  if (will_exist && old_stamp == stamp()) return;
  if (IsCovered(old_stamp)) {
    if (!old_value) old_value = Read(key, Version());
    if (!old_value) return static_cast<void>(ReportMissingRecord(store_, "inode", key.inode.value()));
    store_.Put(MakeVolumeKey(volume_, VolumeTable::kHistory, key, stamp()), *std::move(old_value));
    store_.Put(MakeVolumeKey(volume_, VolumeTable::kReplacements, stamp(), key), EncodeToString(old_stamp));
    if (IsInherited(old_stamp)) store_.Put(MakeVolumeKey(volume_, VolumeTable::kReplacedInherited, key), {});
  } else {
    DeleteCreationEntry(key, old_stamp);
  }
  // Without an earlier snapshot, no difference can ask for this creation.
  if (will_exist && !state_.snapshots.empty()) {
    store_.Put(MakeVolumeKey(volume_, VolumeTable::kCreations, stamp(), key), {});
  }
}

std::optional<std::string> RecordHistory::ReadHistory(const RecordKey& key, Version snapshot) {
  std::optional<std::string> visible_value;
  store_.Scan(MakeVolumeKey(volume_, VolumeTable::kHistory, key, snapshot + 1),
              MakeVolumeKey(volume_, VolumeTable::kHistory, key, kMaxInteger),
              [&](std::string_view, std::string_view value) {
                if (SplitStamp(store_, value).stamp <= snapshot) visible_value = value;
                return false;
              });
  return visible_value;
}

RecordPage RecordHistory::ListOwnRecords(const RecordKey& begin, const RecordKey& end, Version snapshot,
                                         size_t max_count) {
  RecordPage page;
  size_t examined_count = 0;
  size_t page_bytes = 0;
  store_.Scan(MakeVolumeKey(volume_, VolumeTable::kLive, begin), MakeVolumeKey(volume_, VolumeTable::kLive, end),
              [&](std::string_view stored_key, std::string_view value) {
                const RecordKey key = KeyReader::SkipVolumePrefix(stored_key).ReadRecordKey();
                if (examined_count++ >= max_count || page_bytes >= kMaxRecordPageBytes) {
                  page.next_key = key;
                  return false;
                }
                const StampedValue stamped = SplitStamp(store_, value);
                if (!snapshot || stamped.stamp <= snapshot) {
                  page.records.push_back({key, std::string(stamped.payload), stamped.stamp});
                }
                // The size of a value that no snapshot sees depends on the cache, so it must not end a page.
                if (stamped.stamp <= snapshot) page_bytes += value.size();
                return true;
              });
  if (snapshot) MergeHistory(begin, page.next_key.value_or(end), snapshot, max_count, page);
  return page;
}

void RecordHistory::MergeHistory(const RecordKey& begin, const RecordKey& end, Version snapshot, size_t max_count,
                                 RecordPage& page) {
  const size_t live_count = page.records.size();
  size_t examined_count = 0;
  size_t page_bytes = 0;
  RecordKey previous_key = begin;
  store_.Scan(MakeVolumeKey(volume_, VolumeTable::kHistory, begin), MakeVolumeKey(volume_, VolumeTable::kHistory, end),
              [&](std::string_view stored_key, std::string_view value) {
                KeyReader reader = KeyReader::SkipVolumePrefix(stored_key);
                const RecordKey key = reader.ReadRecordKey();
                if ((examined_count++ >= max_count || page_bytes >= kMaxRecordPageBytes) && key != previous_key) {
                  page.next_key = key;
                  return false;
                }
                previous_key = key;
                const StampedValue stamped = SplitStamp(store_, value);
                if (stamped.stamp <= snapshot && snapshot < Version(reader.ReadInteger())) {
                  page.records.push_back({key, std::string(stamped.payload), stamped.stamp});
                  page_bytes += value.size();
                }
                return true;
              });
  if (page.records.size() > live_count) std::ranges::sort(page.records, {}, &Record::key);
  while (page.next_key && !page.records.empty() && page.records.back().key >= *page.next_key) page.records.pop_back();
}

size_t RecordHistory::Sweep(size_t max_count,
                            absl::FunctionRef<void(std::string_view, std::string_view)> before_chunk_deletion,
                            std::string* dry_run_cursor) {
  HistorySweep& sweep = state_.sweeps.begin()->second;
  const bool is_dry_run = dry_run_cursor != nullptr;
  const std::string& begin_key = is_dry_run && !dry_run_cursor->empty() ? *dry_run_cursor : sweep.begin_key;
  const std::vector<StoredPair> entries = ListStored(
      store_, begin_key, MakeVolumeKey(volume_, VolumeTable::kReplacements, sweep.last_end_stamp + 1), max_count);
  for (const auto& [index_key, encoded_stamp] : entries) {
    KeyReader reader = KeyReader::SkipVolumePrefix(index_key);
    const Version end_stamp(reader.ReadInteger());
    const RecordKey key = reader.ReadRecordKey();
    const auto record_stamp = DecodeStored<Version>(store_, encoded_stamp);
    if (HasSnapshotIn(record_stamp, end_stamp)) continue;
    const Key history_key = MakeVolumeKey(volume_, VolumeTable::kHistory, key, end_stamp);
    if (const auto value = key.kind == RecordKind::kChunk ? store_.Get(history_key) : std::nullopt) {
      before_chunk_deletion(history_key, *value);
    }
    if (is_dry_run) {
      continue;
    }
    store_.Delete(history_key);
    store_.Delete(index_key);
    DeleteCreationEntry(key, record_stamp);
  }
  if (is_dry_run) {
    if (!entries.empty()) *dry_run_cursor = entries.back().key + '\0';
    return entries.size();
  }
  if (entries.size() < max_count) {
    state_.sweeps.erase(state_.sweeps.begin());
  } else {
    sweep.begin_key = entries.back().key + '\0';
  }
  return entries.size();
}

bool RecordHistory::HasSnapshotIn(Version begin, Version end) const {
  const auto found = state_.snapshots.lower_bound(begin);
  return found != state_.snapshots.end() && found->first < end;
}

std::vector<Version> RecordHistory::ListSnapshotsIn(Version begin, Version end) const {
  std::vector<Version> snapshots;
  for (auto next = state_.snapshots.lower_bound(begin); next != state_.snapshots.end() && next->first < end; ++next) {
    snapshots.push_back(next->first);
  }
  return snapshots;
}

Version RecordHistory::FindSnapshotBefore(Version version) const {
  const auto next = state_.snapshots.lower_bound(version);
  return next == state_.snapshots.begin() ? Version() : std::prev(next)->first;
}

void RecordHistory::DeleteCreationEntry(const RecordKey& key, Version stamp) {
  if (stamp > HistoryState().stamp) store_.Delete(MakeVolumeKey(volume_, VolumeTable::kCreations, stamp, key));
}

}  // namespace rowan::volume
