#include "volume/map/version_history.h"

namespace rowan::volume {
namespace {

// Both are part of the state machine's definition.
constexpr size_t kMaxGapCount = 256;
// Bounds the pseudo-random gap that is used while the version is ahead of the leader's clock.
constexpr uint64_t kMaxRandomGapLength = uint64_t{1} << 32;

}  // namespace

void VersionHistory::RecordLeader(GroupId leader_group, Term leader_term, WallTime time, Version& version) {
  if (!leader_term || (group == leader_group && term == leader_term)) return;
  group = leader_group;
  term = leader_term;
  const auto nanoseconds = static_cast<uint64_t>(std::max(time, WallTime()).count());
  const Version clock_version(nanoseconds / 1000);
  const Version next = clock_version > version ? clock_version : version + 1 + nanoseconds % kMaxRandomGapLength;
  gaps.emplace(next, version);
  if (gaps.size() > kMaxGapCount) gaps.erase(gaps.begin());
  version = next;
}

bool VersionHistory::WasSkipped(Version version) const {
  const auto gap = gaps.upper_bound(version);
  return gap != gaps.end() && gap->second < version;
}

}  // namespace rowan::volume
