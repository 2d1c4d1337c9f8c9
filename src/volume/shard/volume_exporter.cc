#include "volume/shard/volume_exporter.h"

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
  }
  const bool continues_scan = is_scanning_ && !has_capacity();
  auto next_key = updated_keys_.begin();
  for (; has_capacity() && next_key != updated_keys_.end(); ++next_key) {
    changes.push_back({*next_key, store_.Get(*next_key)});
    byte_count += next_key->size() + changes.back().value.value_or("").size();
  }
  if (store_.HasMissed()) {
    return {};
  }
  updated_keys_.erase(updated_keys_.begin(), next_key);
  is_scanning_ = continues_scan;
  if (is_scanning_) {
    cursor_ = changes.back().key + '\0';
  }
  return changes;
}

}  // namespace rowan::volume
