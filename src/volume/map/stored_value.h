// Decoding of stored values. An undecodable value sets the store's error and reads as a default value.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/codec.h"
#include "runtime/write_behind_store.h"
#include "volume/map/keys.h"

namespace rowan::volume {

template <typename T>
T DecodeStored(WriteBehindStore& store, std::string_view value) {
  Result<T> decoded = Decode<T>(value);
  if (decoded.ok()) return *std::move(decoded);
  store.SetError(MakeError(ErrorCode::kCorrupt, "map record of {} bytes is undecodable", value.size()));
  return {};
}

template <typename T>
std::optional<T> LoadStored(WriteBehindStore& store, std::string_view key) {
  const std::optional<std::string> value = store.Get(key);
  if (!value) return std::nullopt;
  return DecodeStored<T>(store, *value);
}

// A value that starts with its stamp, which is the version from which it exists (record_history.h).
struct StampedValue {
  Version stamp;
  std::string_view payload;
};

StampedValue SplitStamp(WriteBehindStore& store, std::string_view value);

// Sets the store's error, for a record that another record names but that does not exist. Returns the error.
Status ReportMissingRecord(WriteBehindStore& store, std::string_view description, uint64_t id);

struct StoredPair {
  std::string key;
  std::string value;
};

// Copies the first pairs of [begin, end), for a caller that updates the store while it processes them.
std::vector<StoredPair> ListStored(WriteBehindStore& store, std::string_view begin, std::string_view end,
                                   size_t max_count);

inline void ScanPrefix(WriteBehindStore& store, const Key& prefix, const WriteBehindStore::Visitor& visitor) {
  store.Scan(prefix, prefix.GetPrefixEnd(), visitor);
}

// Writes the format version to an empty store. Another version sets the store's error and returns false.
bool InitializeFormat(WriteBehindStore& store);

std::vector<VolumeId> ListStoredVolumes(WriteBehindStore& store);

}  // namespace rowan::volume
