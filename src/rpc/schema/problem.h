// One finding of `rowan status`. A node adds its own to NodeReport::problems, and the catalog derives the others.
#pragma once

#include <cstdint>
#include <string>

namespace rowan {

// In ascending order of urgency.
enum class Severity : uint8_t {
  kNotice,       // Needs attention, but the cluster is healthy: it does not fail `status --check` or /ready.
  kDegraded,     // Clients are served, but with less redundancy or capacity than configured.
  kUnavailable,  // Some client requests fail or wait.
  kDataAtRisk,   // Acknowledged data is lost, or one more failure would lose it.
};

struct Problem {
  Severity severity = Severity::kDegraded;
  // One line: what is wrong, then after a semicolon what to do. The catalog prefixes a node's with the node's name.
  std::string description;

  bool operator==(const Problem&) const = default;
};

}  // namespace rowan
