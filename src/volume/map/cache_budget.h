// The memory that the RecordCaches of one server share, so that a busy shard can use what the others leave. Any thread
// may use it.
//
// A cache may always have an equal share. It evicts only while it works, so with an idle one that had grown beyond its
// share, the sum can approach twice the capacity.
#pragma once

#include <algorithm>
#include <atomic>
#include <cstddef>
#include <memory>
#include <utility>

#include "base/units.h"

namespace rowan {

class CacheBudget {
 public:
  // One cache's part. It belongs to that cache's thread.
  class Account {
   public:
    explicit Account(std::shared_ptr<CacheBudget> budget) : budget_(std::move(budget)) { ++budget_->account_count_; }
    Account(const Account&) = delete;
    Account& operator=(const Account&) = delete;
    ~Account() {
      budget_->used_bytes_ -= reported_bytes_;
      --budget_->account_count_;
    }

    // Returns the size to which a cache of `size_bytes` must shrink now.
    size_t UpdateSize(size_t size_bytes) { return size_bytes_ = std::min(size_bytes, ComputeMaxSize(size_bytes)); }

   private:
    size_t ComputeMaxSize(size_t size_bytes) {
      if (std::max(size_bytes, reported_bytes_) - std::min(size_bytes, reported_bytes_) >= kGranularityBytes) {
        budget_->used_bytes_ += size_bytes - std::exchange(reported_bytes_, size_bytes);
      }
      const size_t capacity_bytes = budget_->capacity_bytes_;
      const size_t other_bytes = std::min(budget_->used_bytes_ - reported_bytes_, capacity_bytes);
      if (size_bytes + other_bytes <= capacity_bytes) return size_bytes;
      const size_t allowed_bytes = std::max(capacity_bytes - other_bytes, capacity_bytes / budget_->account_count_);
      return std::max(allowed_bytes, size_bytes_ - std::min(size_bytes_, kMaxEvictionBytes));
    }

    const std::shared_ptr<CacheBudget> budget_;
    size_t size_bytes_ = 0;  // After the last UpdateSize.
    size_t reported_bytes_ = 0;
  };

  explicit CacheBudget(size_t capacity_bytes) : capacity_bytes_(capacity_bytes) {}

 private:
  // Keeps the writes of the shared counter rare.
  static constexpr size_t kGranularityBytes = 64 * kKiB;
  // By which one call shrinks a cache whose allowance has fallen: about 1 ms of work.
  static constexpr size_t kMaxEvictionBytes = 512 * kKiB;

  const size_t capacity_bytes_;
  std::atomic<size_t> used_bytes_ = 0;
  std::atomic<size_t> account_count_ = 0;
};

}  // namespace rowan
