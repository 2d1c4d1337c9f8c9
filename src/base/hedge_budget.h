// Limits hedged reads to a few percent of all reads. When all stores are slow, unlimited hedges add load until most
// reads are sent twice (journal/scaling.md, journal/direct-path.md).
#pragma once

#include <algorithm>
#include <cstddef>

namespace rowan {

class HedgeBudget {
 public:
  void RecordRead() { hedge_count_ = std::min(hedge_count_ + kHedgesPerRead, kMaxHedgeCount); }
  // For a hedge that makes `read_count` reads. Returns false, and spends nothing, if less than one is left.
  bool TrySpendHedge(size_t read_count = 1) {
    if (hedge_count_ < 1) return false;
    hedge_count_ -= static_cast<double>(read_count);
    return true;
  }

 private:
  static constexpr double kHedgesPerRead = 0.02;
  static constexpr double kMaxHedgeCount = 32;

  double hedge_count_ = kMaxHedgeCount;
};

}  // namespace rowan
