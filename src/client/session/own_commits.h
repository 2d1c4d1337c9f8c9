// The versions of a volume that this client's own mutations have created. Each commit has a version of its own, so a
// range of versions that is recorded without a gap has no other host's change. That proof needs no lease or watch.
#pragma once

#include <absl/cleanup/cleanup.h>

#include <map>
#include <set>

#include "base/ids.h"

namespace rowan {

class OwnCommits {
 public:
  // Keep the result until the mutation has failed or its version is recorded. That version will exceed `floor`.
  auto BeginMutation(Version floor) {
    return absl::MakeCleanup([this, position = pending_floors_.insert(floor)] { pending_floors_.erase(position); });
  }
  // Whether a mutation in progress may have created `version` or an earlier one.
  bool HasPendingResult(Version version) const {
    return !pending_floors_.empty() && *pending_floors_.begin() < version;
  }

  void RecordVersion(Version version);
  void ForgetVersions() { ranges_.clear(); }
  // Whether `last_version`, and every version between `base_version` and it, is recorded.
  bool ContainsVersions(Version base_version, Version last_version) const;

 private:
  std::map<Version, Version> ranges_;  // The last version of each range, by its first. No two are adjacent.
  std::multiset<Version> pending_floors_;
};

}  // namespace rowan
