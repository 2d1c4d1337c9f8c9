// The random choices of a test. They are separate from the simulator's, so that the cluster's shape and the fault
// schedule of a seed stay the same when the code under test changes.
#pragma once

#include <cmath>
#include <initializer_list>
#include <random>
#include <vector>

#include "base/check.h"
#include "base/units.h"

namespace rowan {

class RandomSource {
 public:
  explicit RandomSource(uint64_t seed) : generator_(seed) {}

  RandomSource Split() { return RandomSource(generator_()); }

  // Both bounds are inclusive.
  uint64_t DrawInteger(uint64_t min, uint64_t max) { return min + generator_() % (max - min + 1); }
  double DrawReal(double min, double max) { return min + (max - min) * std::ldexp(generator_() >> 11, -53); }
  bool DrawBoolean(double probability = 0.5) { return DrawReal(0, 1) < probability; }
  // Uniform in the logarithm, so that every order of magnitude is as likely.
  uint64_t DrawLogUniform(uint64_t min, uint64_t max) {
    return std::llround(std::exp(DrawReal(std::log(min), std::log(max))));
  }
  Duration DrawDuration(Duration min, Duration max) { return Duration(DrawLogUniform(min.count(), max.count())); }

  template <typename T>
  T Choose(const std::vector<T>& values) {
    ROWAN_CHECK(!values.empty());
    return values[DrawInteger(0, values.size() - 1)];
  }

 private:
  std::mt19937_64 generator_;
};

}  // namespace rowan
