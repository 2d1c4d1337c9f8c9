#include "volume/shard/volume_exporter.h"

#include <algorithm>

namespace rowan::volume {
namespace {

constexpr size_t kMaxPageBytes = 512 * kKiB;
// Bounds the memory of a replica while no leader records progress.
constexpr size_t kMaxTrackedKeyCount = 1024 * 1024;

}  // namespace

VolumeExporter::VolumeExporter(WriteBehindStore& store, VolumeId volume)
    : store_(store), volume_(volume), prefix_(Table::kVolumeData, volume) {
  store_.SetUpdateObserver([this](std::string_view key) { RecordUpdate(key); });
}

VolumeExporter::~VolumeExporter() { store_.SetUpdateObserver(nullptr); }

void VolumeExporter::RecordUpdate(std::string_view key) {
  if (!key.starts_with(prefix_.view())) return;
  if (is_reading_ && (is_resumed_ || key < cursor_)) unread_.recent.emplace(key);
  if (!is_tracking_) return;
  updated_.recent.emplace(key);
  if (updated_.recent.size() <= kMaxTrackedKeyCount) return;
  is_tracking_ = false;
  resume_cursor_.reset();
  updated_ = {};
}

void VolumeExporter::RecordProgress(LogIndex move_id, const std::string& cursor) {
  const bool knows_updates = std::exchange(move_id_, move_id) == move_id && is_tracking_;
  resume_cursor_ = knows_updates || cursor.empty() ? std::optional(cursor) : std::nullopt;
  is_tracking_ = true;
  updated_.earlier = std::exchange(updated_.recent, {});
  unread_.earlier.merge(std::exchange(unread_.recent, {}));
}

void VolumeExporter::BeginReading() {
  is_reading_ = true;
  is_resumed_ = resume_cursor_.has_value();
  cursor_ = std::max<std::string_view>(resume_cursor_.value_or(""), prefix_.view());
  unread_ = updated_;
}

void VolumeExporter::EndReading() {
  is_reading_ = false;
  unread_ = {};
}

std::vector<RecordChange> VolumeExporter::ReadPage(size_t max_count) {
  std::vector<RecordChange> changes;
  size_t byte_count = 0;
  const auto has_capacity = [&](size_t divisor = 1) {
    return changes.size() * divisor < max_count && byte_count * divisor < kMaxPageBytes;
  };
  const auto read_keys = [&](absl::btree_set<std::string>& keys, size_t divisor) {
    auto next_key = keys.begin();
    for (; has_capacity(divisor) && next_key != keys.end(); ++next_key) {
      changes.push_back({*next_key, store_.Get(*next_key)});
      byte_count += next_key->size() + changes.back().value.value_or("").size();
    }
    return next_key;
  };
  // Half of the page is for the scan, which thus ends under any load.
  const auto next_earlier_key = read_keys(unread_.earlier, is_scanning() ? 2 : 1);
  std::string next_cursor(prefix_.GetPrefixEnd().view());
  if (is_scanning()) {
    store_.Scan(cursor_, prefix_.GetPrefixEnd(), [&](std::string_view key, std::string_view value) {
      changes.push_back({std::string(key), std::string(value)});
      byte_count += key.size() + value.size();
      if (!has_capacity()) next_cursor = changes.back().key + '\0';
      return has_capacity();
    });
  }
  const auto next_recent_key = read_keys(unread_.recent, 1);
  if (store_.HasMissed()) {
    return {};
  }
  unread_.earlier.erase(unread_.earlier.begin(), next_earlier_key);
  unread_.recent.erase(unread_.recent.begin(), next_recent_key);
  cursor_ = std::move(next_cursor);
  return changes;
}

std::optional<std::string> VolumeExporter::GetProgress() const {
  return unread_.earlier.empty() ? std::optional(cursor_) : std::nullopt;
}

}  // namespace rowan::volume
