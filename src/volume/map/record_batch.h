// Reads many versioned records by merging their sorted keys with the live and history tables. Neighbouring keys share a
// scan, whose step costs about a tenth of a point read, and a hundredth of a seek (journal/large-differences.md).
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "volume/map/record_history.h"

namespace rowan::volume {

class RecordBatch {
 public:
  // Reads the live records of `keys`, which may repeat and have any order. The store must not change afterwards.
  RecordBatch(RecordHistory& history, std::vector<RecordKey> keys);

  // As RecordHistory::Read for each distinct key.
  std::vector<std::optional<std::string>> ReadValues(Version snapshot);
  // The index of `key`, which the batch contains, in the result of ReadValues.
  size_t FindIndex(const RecordKey& key) const;
  const std::optional<std::string>& GetLiveValue(const RecordKey& key) const { return live_values_[FindIndex(key)]; }

 private:
  RecordHistory& history_;
  std::vector<RecordKey> keys_;  // Sorted and distinct.
  std::vector<std::optional<std::string>> live_values_;
};

}  // namespace rowan::volume
