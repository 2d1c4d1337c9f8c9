#include "volume/map/stored_value.h"

namespace rowan::volume {
namespace {

constexpr uint64_t kFormatVersion = 1;

}  // namespace

StampedValue SplitStamp(WriteBehindStore& store, std::string_view value) {
  Decoder decoder(value);
  const Version stamp(decoder.ReadVarint());
  if (!stamp) store.SetError(MakeError(ErrorCode::kCorrupt, "map record of {} bytes has no stamp", value.size()));
  return {stamp, decoder.remaining()};
}

Status ReportMissingRecord(WriteBehindStore& store, std::string_view description, uint64_t id) {
  store.SetError(MakeError(ErrorCode::kCorrupt, "the map record of {} {} is missing", description, id));
  return store.status();
}

std::vector<StoredPair> ListStored(WriteBehindStore& store, std::string_view begin, std::string_view end,
                                   size_t max_count) {
  std::vector<StoredPair> pairs;
  if (max_count == 0) return pairs;
  store.Scan(begin, end, [&](std::string_view key, std::string_view value) {
    pairs.push_back({std::string(key), std::string(value)});
    return pairs.size() < max_count;
  });
  return pairs;
}

bool InitializeFormat(WriteBehindStore& store) {
  const std::optional<uint64_t> version = LoadStored<uint64_t>(store, Key(Table::kFormat));
  if (!version) {
    store.Put(Key(Table::kFormat), EncodeToString(kFormatVersion));
  } else if (*version != kFormatVersion) {
    store.SetError(MakeError(ErrorCode::kNotSupported, "volume map format version is {}, but this build reads only {}",
                             *version, kFormatVersion));
  }
  return store.status().ok();
}

std::vector<VolumeId> ListStoredVolumes(WriteBehindStore& store) {
  std::vector<VolumeId> volumes;
  ScanPrefix(store, Key(Table::kVolumeList), [&](std::string_view key, std::string_view) {
    volumes.emplace_back(KeyReader(key.substr(1)).ReadInteger());
    return true;
  });
  return volumes;
}

}  // namespace rowan::volume
