// Keeps the answers of one validation within one message. The gateway splits a batch that exceeds the limit, or reads
// the range in pages.
#pragma once

#include "rpc/schema/query.h"

namespace rowan {

class AnswerSizeLimit {
 public:
  void Add(const VersionedAnswer& answer) {
    extent_count_ += CountExtents(answer);
    if (answer.answer.code() == ErrorCode::kTooLarge) status_ = answer.answer.status();
    if (extent_count_ > kMaxExtentCount) {
      status_ = MakeError(ErrorCode::kTooLarge, "the answers have more than {} extents", kMaxExtentCount);
    }
  }
  // For an answer that is about to be replaced.
  void Remove(const VersionedAnswer& answer) { extent_count_ -= CountExtents(answer); }
  const Status& status() const { return status_; }

 private:
  // Even at their longest encoding, they fit into one message.
  static constexpr size_t kMaxExtentCount = 2 * kMaxExtentsPerAnswer;

  static size_t CountExtents(const VersionedAnswer& answer) {
    const auto* map = answer.answer.ok() ? std::get_if<ExtentMap>(&*answer.answer) : nullptr;
    return map != nullptr ? map->extents.size() : 0;
  }

  size_t extent_count_ = 0;
  Status status_;
};

}  // namespace rowan
