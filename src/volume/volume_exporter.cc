#include "volume/volume_exporter.h"

namespace rowan::volume {
namespace {

constexpr size_t kMaxPageBytes = 512 * kKiB;

}  // namespace

VolumeExporter::VolumeExporter(WriteBehindStore& store, VolumeId volume)
    : store_(store), prefix_(Table::kVolumeData, volume), cursor_(prefix_.view()) {
  store_.SetUpdateObserver([this](std::string_view key) {
    if (key.starts_with(prefix_.view()) && (!is_scanning_ || key < cursor_)) updated_keys_.emplace(key);
  });
}

VolumeExporter::~VolumeExporter() { store_.SetUpdateObserver(nullptr); }

std::vector<RecordChange> VolumeExporter::ReadPage(size_t max_count) {
  std::vector<RecordChange> changes;
  size_t byte_count = 0;
  const auto has_capacity = [&] { return changes.size() < max_count && byte_count < kMaxPageBytes; };
  if (is_scanning_) {
    store_.Scan(cursor_, prefix_.GetPrefixEnd(), [&](std::string_view key, std::string_view value) {
      changes.push_back({std::string(key), std::string(value)});
      byte_count += key.size() + value.size();
      return has_capacity();
    });
    is_scanning_ = !has_capacity();
    if (is_scanning_) cursor_ = changes.back().key + '\0';
  }
  while (has_capacity() && !updated_keys_.empty()) {
    const std::string key = std::move(updated_keys_.extract(updated_keys_.begin()).value());
    changes.push_back({key, store_.Get(key)});
    byte_count += key.size() + changes.back().value.value_or("").size();
  }
  return changes;
}

}  // namespace rowan::volume
