#include "client/session/own_commits.h"

namespace rowan {
namespace {

// Results arrive out of order, so a gap may still close. The oldest ranges are forgotten.
constexpr size_t kMaxRangeCount = 1024;

}  // namespace

void OwnCommits::RecordVersion(Version version) {
  if (!version || ContainsVersions(version - 1, version)) return;
  Version last_version = version;
  if (const auto next = ranges_.extract(version + 1)) last_version = next.mapped();
  const Version first_version =
      ContainsVersions(version - 1, version - 1) ? std::prev(ranges_.upper_bound(version))->first : version;
  ranges_[first_version] = last_version;
  if (ranges_.size() > kMaxRangeCount) ranges_.erase(ranges_.begin());
}

bool OwnCommits::ContainsVersions(Version base_version, Version last_version) const {
  auto range = ranges_.upper_bound(last_version);
  if (range == ranges_.begin()) return false;
  --range;
  return range->first <= base_version + 1 && range->second >= last_version;
}

}  // namespace rowan
