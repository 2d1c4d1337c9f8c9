// The ranges of a key-value store that are known to hold only tombstones, so that scans can seek past them.
//
// A range is announced before its scan begins, and every insertion from then on shortens it. So a completed range has
// been empty ever since its announcement. All functions are thread-safe.
#pragma once

#include <algorithm>
#include <atomic>
#include <deque>
#include <mutex>

#include "runtime/key_value_store.h"

namespace rowan {

class EmptyRanges {
 public:
  // Returns the id of a new range within [begin, end). An empty `end` is unbounded. No write may be in progress.
  uint64_t AnnounceRange(std::string_view begin, std::string_view end) {
    const std::lock_guard lock(mutex_);
    if (ranges_.size() == kMaxRangeCount) {
      ranges_.pop_front();
    }
    ranges_.push_back({++last_id_, std::string(begin), std::string(end), /*is_complete=*/false});
    return last_id_;
  }

  // `first_key` is what the scan of the range `id` has found, if anything.
  void CompleteRange(uint64_t id, std::optional<std::string_view> first_key) {
    const std::lock_guard lock(mutex_);
    const auto range = std::ranges::find(ranges_, id, &Range::id);
    if (range == ranges_.end()) {
      return;
    }
    range->is_complete = true;
    if (first_key && !range->ExcludeKey(*first_key)) {
      ranges_.erase(range);
    }
  }

  // Call it before `updates` become visible.
  void RecordUpdates(const std::vector<KeyValueUpdate>& updates) {
    for (const KeyValueUpdate& update : updates) {
      const std::lock_guard lock(mutex_);
      if (ranges_.empty()) {
        return;
      }
      for (auto range = ranges_.begin(); update.value && range != ranges_.end();) {
        range = range->ExcludeKey(update.key) ? std::next(range) : ranges_.erase(range);
      }
    }
  }

  // Returns the end of a completed range that contains `key`. `max_id` is last_id() from before the caller's snapshot,
  // which may still have keys in a later range.
  std::optional<std::string> FindRangeEnd(std::string_view key, uint64_t max_id) const {
    const std::lock_guard lock(mutex_);
    const auto range = std::find_if(ranges_.rbegin(), ranges_.rend(), [&](const Range& candidate) {
      return candidate.is_complete && candidate.id <= max_id && candidate.Contains(key);
    });
    return range != ranges_.rend() ? std::optional(range->end) : std::nullopt;
  }

  uint64_t last_id() const { return last_id_; }

 private:
  static constexpr size_t kMaxRangeCount = 32;

  struct Range {
    bool Contains(std::string_view key) const { return begin <= key && (end.empty() || key < end); }
    // Returns false if nothing would remain.
    bool ExcludeKey(std::string_view key) {
      if (Contains(key)) {
        end = key;
      }
      return key != begin;
    }

    uint64_t id;
    std::string begin;
    std::string end;
    bool is_complete;
  };

  mutable std::mutex mutex_;
  std::deque<Range> ranges_;
  std::atomic<uint64_t> last_id_ = 0;
};

}  // namespace rowan
