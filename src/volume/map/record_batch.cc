#include "volume/map/record_batch.h"

#include <algorithm>
#include <span>

namespace rowan::volume {
namespace {

// A scan cannot count the tombstones that it steps over, so it spans only keys whose inode numbers are this close.
constexpr uint64_t kMaxInodeGap = 32;
// After so many records that no key names, a seek is cheaper than further steps.
constexpr size_t kMaxSkippedRecordCount = 16;
// Fewer live records are cheaper to read singly.
constexpr size_t kMinScannedKeyCount = 4;

// Calls `visit(begin, end)` for each maximal range of neighbours in the sorted `keys`.
void VisitRuns(std::span<const RecordKey> keys, absl::FunctionRef<void(size_t, size_t)> visit) {
  for (size_t begin = 0, end = 1; end <= keys.size(); ++end) {
    if (end == keys.size() || keys[end].kind != keys[end - 1].kind ||
        keys[end].inode.value() - keys[end - 1].inode.value() > kMaxInodeGap) {
      visit(std::exchange(begin, end), end);
    }
  }
}

// Calls `visit(index, key, value)` with the first record at or after each of the sorted `bounds`, if one precedes
// `end`. It returns once it would have to seek, with the number of bounds that it has handled, which is at least 1.
size_t ScanLowerBounds(WriteBehindStore& store, std::span<const Key> bounds, const Key& end,
                       absl::FunctionRef<void(size_t, std::string_view, std::string_view)> visit) {
  size_t index = 0;
  size_t skipped_count = 0;
  store.Scan(bounds.front(), end, [&](std::string_view key, std::string_view value) {
    ++skipped_count;
    for (; index < bounds.size() && bounds[index].view() <= key; ++index) {
      visit(index, key, value);
      skipped_count = 0;
    }
    return index < bounds.size() && skipped_count < kMaxSkippedRecordCount;
  });
  return skipped_count == kMaxSkippedRecordCount ? index : bounds.size();
}

}  // namespace

RecordBatch::RecordBatch(RecordHistory& history, std::vector<RecordKey> keys)
    : history_(history), keys_(std::move(keys)) {
  std::ranges::sort(keys_);
  keys_.erase(std::ranges::unique(keys_).begin(), keys_.end());
  live_values_.resize(keys_.size());
  std::vector<Key> live_keys;
  live_keys.reserve(keys_.size());
  for (const RecordKey& key : keys_) live_keys.push_back(MakeVolumeKey(history.volume(), VolumeTable::kLive, key));
  VisitRuns(keys_, [&](size_t begin, size_t end) {
    const auto copy_value = [&](size_t offset, std::string_view key, std::string_view value) {
      if (key == live_keys[begin + offset].view()) live_values_[begin + offset] = value;
    };
    // A short scan shows that the keys are sparse, such as a few names of a large directory.
    for (size_t count = end - begin; std::min(count, end - begin) >= kMinScannedKeyCount; begin += count) {
      count = ScanLowerBounds(history.store(), std::span(live_keys).subspan(begin, end - begin),
                              live_keys[end - 1].GetPrefixEnd(), copy_value);
    }
    for (; begin < end; ++begin) live_values_[begin] = history.store().Get(live_keys[begin]);
  });
  for (size_t index = 0; history.HasInheritedLayers() && index < keys_.size(); ++index) {
    if (!live_values_[index]) live_values_[index] = history.Read(keys_[index], Version());
  }
}

std::vector<std::optional<std::string>> RecordBatch::ReadValues(Version snapshot) {
  WriteBehindStore& store = history_.store();
  std::vector<std::optional<std::string>> values(keys_.size());
  if (history_.IsComposite(snapshot)) {
    std::ranges::transform(keys_, values.begin(), [&](const RecordKey& key) { return history_.Read(key, snapshot); });
    return values;
  }
  std::vector<size_t> indexes;
  std::vector<RecordKey> keys;
  std::vector<Key> bounds;
  for (size_t index = 0; index < keys_.size(); ++index) {
    if (live_values_[index] && SplitStamp(store, *live_values_[index]).stamp <= snapshot) {
      values[index] = live_values_[index];
      continue;
    }
    indexes.push_back(index);
    keys.push_back(keys_[index]);
    bounds.push_back(MakeVolumeKey(history_.volume(), VolumeTable::kHistory, keys_[index], snapshot + 1));
  }
  VisitRuns(keys, [&](size_t begin, size_t end) {
    const auto copy_value = [&](size_t offset, std::string_view key, std::string_view value) {
      if (KeyReader::SkipVolumePrefix(key).ReadRecordKey() == keys[begin + offset] &&
          SplitStamp(store, value).stamp <= snapshot) {
        values[indexes[begin + offset]] = value;
      }
    };
    const Key end_key = MakeVolumeKey(history_.volume(), VolumeTable::kHistory, keys[end - 1], kMaxInteger);
    while (begin < end) {
      begin += ScanLowerBounds(store, std::span(bounds).subspan(begin, end - begin), end_key, copy_value);
    }
  });
  return values;
}

size_t RecordBatch::FindIndex(const RecordKey& key) const {
  return std::ranges::lower_bound(keys_, key) - keys_.begin();
}

}  // namespace rowan::volume
