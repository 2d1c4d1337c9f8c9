// Exact Zipf sampling, also for exponents below 1, which absl::zipf_distribution does not allow. Thread-safe.
#pragma once

#include <algorithm>
#include <cmath>
#include <random>
#include <vector>

namespace rowan {

using RandomGenerator = std::mt19937_64;

// Uniform in [0, 1). The real distributions of libstdc++ compute two long double logarithms for each value.
inline double DrawFraction(RandomGenerator& random) { return (random() >> 11) * 0x1p-53; }

class ZipfDistribution {
 public:
  // Requires count > 0.
  ZipfDistribution(size_t count, double exponent) : cumulative_weights_(count) {
    double sum = 0;
    for (size_t rank = 0; rank < count; ++rank) cumulative_weights_[rank] = sum += std::pow(rank + 1, -exponent);
  }

  // In [0, count); rank 0 is the most frequent.
  size_t DrawRank(RandomGenerator& random) const {
    const double weight = DrawFraction(random) * cumulative_weights_.back();
    return std::ranges::lower_bound(cumulative_weights_, weight) - cumulative_weights_.begin();
  }

 private:
  std::vector<double> cumulative_weights_;
};

// Uniform in [minimum, maximum].
inline uint64_t DrawUniform(RandomGenerator& random, uint64_t minimum, uint64_t maximum) {
  return std::uniform_int_distribution(minimum, maximum)(random);
}

// Differs between processes.
inline uint64_t CreateRandomSeed() {
  std::random_device device;
  return std::uniform_int_distribution<uint64_t>()(device);
}

}  // namespace rowan
