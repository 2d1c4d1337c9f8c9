// The methods of RecordHistory that read through the overrides of composite snapshots and the ancestors of clones.
#include <algorithm>
#include <set>

#include "volume/map/branch_state.h"
#include "volume/map/map_records.h"
#include "volume/map/record_history.h"

namespace rowan::volume {
namespace {

// The sessions, leases and allowances of a clone's source mean nothing in the clone. Applying it twice changes nothing.
std::string AdaptInheritedInode(WriteBehindStore& store, std::string_view payload) {
  auto inode = DecodeStored<Inode>(store, payload);
  inode.attributes.write_lease_holder = SessionId();
  inode.write_lease = {};
  inode.broken_leases.clear();
  inode.has_allowance = false;
  inode.anonymous_version = Version();
  if (!inode.writers.empty()) inode.writers = {SessionId()};
  return EncodeToString(inode);
}

// Adds the records of `lower`, which covers no more keys than `page`, for which `page` has neither a record nor a
// tombstone. Ends the result at `max_count` records, and that of a snapshot also at kMaxRecordPageBytes.
void MergeLowerPage(RecordPage& page, RecordPage lower, size_t max_count, bool is_snapshot) {
  std::vector<Record> records;
  std::ranges::set_union(std::make_move_iterator(page.records.begin()), std::make_move_iterator(page.records.end()),
                         std::make_move_iterator(lower.records.begin()), std::make_move_iterator(lower.records.end()),
                         std::back_inserter(records), {}, &Record::key, &Record::key);
  page = {.next_key = lower.next_key ? lower.next_key : page.next_key};
  size_t page_bytes = 0;
  for (Record& record : records) {
    if (page.next_key && record.key >= *page.next_key) break;
    if (record.stamp == kTombstoneStamp) continue;
    if (page.records.size() >= max_count || page_bytes >= kMaxRecordPageBytes) {
      page.next_key = record.key;
      break;
    }
    if (is_snapshot) page_bytes += record.payload.size();
    page.records.push_back(std::move(record));
  }
}

}  // namespace

RecordLayer RecordHistory::GetLayer(Version snapshot) const {
  const auto composite = state_.composites.find(snapshot);
  return composite == state_.composites.end() ? RecordLayer{volume_, snapshot}
                                              : RecordLayer{volume_, composite->second.base, snapshot};
}

std::optional<std::string> RecordHistory::Read(const RecordKey& key, Version snapshot) {
  std::optional<std::string> value = ReadLayers(GetLayer(snapshot), state_.inherited_layers, key);
  if (!value || key.kind != RecordKind::kInode || state_.inherited_layers.empty()) return value;
  const StampedValue stamped = SplitStamp(store_, *value);
  if (!IsInherited(stamped.stamp)) return value;
  return EncodeToString(stamped.stamp) + AdaptInheritedInode(store_, stamped.payload);
}

std::optional<std::string> RecordHistory::ReadLayers(const RecordLayer& layer, std::span<const RecordLayer> lower,
                                                     const RecordKey& key) {
  if (layer.composite) {
    if (auto value = store_.Get(MakeVolumeKey(layer.volume, VolumeTable::kOverrides, layer.composite, key))) {
      return SplitStamp(store_, *value).stamp == kTombstoneStamp ? std::nullopt : std::move(value);
    }
  }
  if (std::optional<std::string> live = store_.Get(MakeVolumeKey(layer.volume, VolumeTable::kLive, key))) {
    if (!layer.snapshot || SplitStamp(store_, *live).stamp <= layer.snapshot) return live;
  } else if (!lower.empty() && !store_.Get(MakeVolumeKey(layer.volume, VolumeTable::kReplacedInherited, key))) {
    if (std::optional<std::string> inherited = ReadLayers(lower.front(), lower.subspan(1), key)) return inherited;
  }
  if (!layer.snapshot) return std::nullopt;
  return RecordHistory(store_, layer.volume, state_).ReadHistory(key, layer.snapshot);
}

RecordPage RecordHistory::List(const RecordKey& begin, const RecordKey& end, Version snapshot, size_t max_count) {
  RecordPage page = ListLayers(GetLayer(snapshot), state_.inherited_layers, begin, end, max_count);
  if (state_.inherited_layers.empty()) return page;
  for (Record& record : page.records) {
    if (record.key.kind == RecordKind::kInode && IsInherited(record.stamp)) {
      record.payload = AdaptInheritedInode(store_, record.payload);
    }
  }
  return page;
}

RecordPage RecordHistory::ListLayers(const RecordLayer& layer, std::span<const RecordLayer> lower,
                                     const RecordKey& begin, const RecordKey& end, size_t max_count) {
  RecordHistory history(store_, layer.volume, state_);
  if (layer.composite) {
    RecordPage page = history.ListOverrides(layer.composite, begin, end, max_count);
    RecordPage base = ListLayers({layer.volume, layer.snapshot}, lower, begin, page.next_key.value_or(end), max_count);
    MergeLowerPage(page, std::move(base), max_count, /*is_snapshot=*/true);
    return page;
  }
  RecordPage page = history.ListOwnRecords(begin, end, layer.snapshot, max_count);
  if (lower.empty()) return page;
  RecordPage inherited = ListLayers(lower.front(), lower.subspan(1), begin, page.next_key.value_or(end), max_count);
  if (!inherited.records.empty()) {
    // Only inherited keys have a row, so this scan is no longer than the page.
    const auto make_key = [&](const RecordKey& key) {
      return MakeVolumeKey(layer.volume, VolumeTable::kReplacedInherited, key);
    };
    std::set<RecordKey> replaced_keys;
    store_.Scan(make_key(begin), make_key(inherited.records.back().key).GetPrefixEnd(),
                [&](std::string_view key, std::string_view /*value*/) {
                  replaced_keys.insert(ReadTrailingRecordKey(key));
                  return true;
                });
    std::erase_if(inherited.records, [&](const Record& record) { return replaced_keys.contains(record.key); });
  }
  MergeLowerPage(page, std::move(inherited), max_count, static_cast<bool>(layer.snapshot));
  return page;
}

RecordPage RecordHistory::ListOverrides(Version composite, const RecordKey& begin, const RecordKey& end,
                                        size_t max_count) {
  RecordPage page;
  size_t page_bytes = 0;
  store_.Scan(MakeVolumeKey(volume_, VolumeTable::kOverrides, composite, begin),
              MakeVolumeKey(volume_, VolumeTable::kOverrides, composite, end),
              [&](std::string_view key, std::string_view value) {
                if (page.records.size() >= max_count || page_bytes >= kMaxRecordPageBytes) {
                  page.next_key = ReadTrailingRecordKey(key);
                  return false;
                }
                const StampedValue stamped = SplitStamp(store_, value);
                page.records.push_back({ReadTrailingRecordKey(key), std::string(stamped.payload), stamped.stamp});
                page_bytes += value.size();
                return true;
              });
  return page;
}

}  // namespace rowan::volume
