// Limits hedged reads to a few percent of all reads. When all stores are slow, unlimited hedges add load until most
// reads are sent twice (journal/scaling.md, journal/direct-path.md).
#pragma once

#include <algorithm>

namespace rowan {

class HedgeBudget {
 public:
  void RecordRead() { hedge_count_ = std::min(hedge_count_ + kHedgesPerRead, kMaxHedgeCount); }
  // Returns false, and spends nothing, if less than one hedge is left.
  bool TrySpendHedge() {
    if (hedge_count_ < 1) return false;
    --hedge_count_;
    return true;
  }

 private:
  static constexpr double kHedgesPerRead = 0.02;
  static constexpr double kMaxHedgeCount = 32;

  double hedge_count_ = kMaxHedgeCount;
};

}  // namespace rowan
