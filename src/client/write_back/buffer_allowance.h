// The holder's account of the WriteAllowance of one write lease.
#pragma once

#include <algorithm>

#include "rpc/schema/write_lease.h"

namespace rowan {

class BufferAllowance {
 public:
  // Takes MutationResult::allowance of the lease's grant and of each of its changes, in any order.
  void UpdateLimit(const std::optional<WriteAllowance>& allowance) {
    if (!allowance) return;
    const bool has_ended = limit_bytes_ == 0 || allowance->limit_bytes == 0;
    limit_bytes_ = has_ended ? 0 : std::max(limit_bytes_.value_or(0), allowance->limit_bytes);
  }
  void AddPayload(uint64_t byte_count) { payload_bytes_ += byte_count; }

  bool CoversWrite(uint64_t byte_count) const { return !limit_bytes_ || payload_bytes_ + byte_count <= *limit_bytes_; }
  bool is_limited() const { return limit_bytes_.has_value(); }

 private:
  std::optional<uint64_t> limit_bytes_;
  uint64_t payload_bytes_ = 0;  // Of all changes of the lease, committed or not.
};

}  // namespace rowan
