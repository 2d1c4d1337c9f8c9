// The segments of a log in the order of their live fraction, at a cost in proportion to the segments that change.
#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include "object_log/object_index.h"

namespace rowan {

class SegmentRanking {
 public:
  struct Entry {
    double live_fraction = 0;  // 0 only for a segment without live records.
    SegmentNumber number = 0;
    auto operator<=>(const Entry&) const = default;
  };

  SegmentRanking(SegmentSet& segments, ObjectIndex& index) : segments_(segments), index_(index) {}

  // Returns all segments but the spares, the emptiest first. The result is valid until the next co_await.
  const absl::btree_set<Entry>& ListSegments() {
    for (const SegmentNumber number : segments_.TakeChangedSegments()) UpdateEntry(number);
    for (const SegmentNumber number : index_.TakeChangedSegments()) UpdateEntry(number);
    return entries_;
  }

 private:
  void UpdateEntry(SegmentNumber number) {
    if (const auto old = live_fractions_.extract(number)) entries_.erase({old.mapped(), number});
    const auto found = segments_.segments().find(number);
    if (found == segments_.segments().end() || segments_.spares().contains(number)) return;
    const double live_fraction = static_cast<double>(index_.GetLiveBytes(number)) /
                                 static_cast<double>(std::max<uint64_t>(found->second.size, 1));
    live_fractions_[number] = live_fraction;
    entries_.insert({live_fraction, number});
  }

  SegmentSet& segments_;
  ObjectIndex& index_;
  absl::btree_set<Entry> entries_;
  absl::flat_hash_map<SegmentNumber, double> live_fractions_;
};

}  // namespace rowan
