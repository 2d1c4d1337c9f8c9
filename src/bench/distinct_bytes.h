// Counts the bytes that one host has read, each only once. Thread-safe.
#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <mutex>
#include <unordered_map>

namespace rowan {

class DistinctBytes {
 public:
  // `content_id` names one version of one file.
  void RecordRead(uint64_t content_id, uint64_t offset, uint64_t length) {
    const std::lock_guard lock(mutex_);
    std::map<uint64_t, uint64_t>& ranges = range_starts_by_end_[content_id];
    uint64_t end = offset + length;
    for (auto range = ranges.lower_bound(offset); range != ranges.end() && range->second <= end;) {
      offset = std::min(offset, range->second);
      end = std::max(end, range->first);
      byte_count_ -= range->first - range->second;
      range = ranges.erase(range);
    }
    ranges[end] = offset;
    byte_count_ += end - offset;
  }

  uint64_t GetByteCount() const {
    const std::lock_guard lock(mutex_);
    return byte_count_;
  }

 private:
  mutable std::mutex mutex_;
  // The ranges of one content neither overlap nor touch.
  std::unordered_map<uint64_t, std::map<uint64_t, uint64_t>> range_starts_by_end_;
  uint64_t byte_count_ = 0;
};

}  // namespace rowan
