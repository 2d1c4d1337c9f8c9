// One event loop's counters and gauges. Simulation tests also read them, to prove that rare branches were reached.
#pragma once

#include <cstdint>
#include <map>
#include <string>

namespace rowan {

class Metrics {
 public:
  using Values = std::map<std::string, uint64_t>;

  // The reference stays valid, so a hot path looks it up once. Counter names end in _total; the others are gauges.
  uint64_t& GetValue(const std::string& name) { return values_[name]; }
  const Values& values() const { return values_; }

 private:
  Values values_;
};

}  // namespace rowan
