// One finding of `rowan status`. A node reports its own with NodeReport::AddProblem, and the catalog derives the
// others.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

namespace rowan {

// In ascending order of urgency.
enum class Severity : uint8_t {
  kNotice,       // Needs attention, but the cluster is healthy: it does not fail `status --check` or /ready.
  kDegraded,     // Clients are served, but with less redundancy or capacity than configured.
  kUnavailable,  // Some client requests fail or wait.
  kDataAtRisk,   // Acknowledged data is lost, or one more failure would lose it.
};

constexpr std::string_view GetSeverityName(Severity severity) {
  constexpr std::array<std::string_view, 4> kNames{"notice", "degraded", "unavailable", "data at risk"};
  return kNames[std::min(static_cast<size_t>(severity), kNames.size() - 1)];
}

// The findings that have a metric and an alert of their own.
enum class ProblemKind : uint8_t {
  kOther,
  kStoresFull,
  kPublishBlocked,
  kMirrorBehind,
  kScheduleOverdue,
  kVolumeAtQuota
};

inline constexpr std::array<std::string_view, 6> kProblemKindNames{
    "other", "stores_full", "publish_blocked", "mirror_behind", "schedule_overdue", "volume_at_quota"};

constexpr std::string_view GetProblemKindName(ProblemKind kind) {
  const auto index = static_cast<size_t>(kind);
  return kProblemKindNames[index < kProblemKindNames.size() ? index : 0];
}

struct Problem {
  Severity severity = Severity::kDegraded;
  // One line: what is wrong, then after a semicolon what to do. The catalog prefixes a node's with the node's name.
  std::string description;

  static constexpr size_t kBaseFieldCount = 2;
  ProblemKind kind = ProblemKind::kOther;

  bool IsAboutVolume() const { return kind >= ProblemKind::kPublishBlocked; }
  bool operator==(const Problem&) const = default;
};

// Pairs the elements by index. A description without a severity is kDegraded.
inline std::vector<Problem> CombineProblems(const std::vector<std::string>& descriptions,
                                            std::vector<Severity> severities) {
  severities.resize(descriptions.size(), Severity::kDegraded);
  std::vector<Problem> problems;
  problems.reserve(descriptions.size());
  for (const std::string& description : descriptions) problems.push_back({severities[problems.size()], description});
  return problems;
}

}  // namespace rowan
