// Assigns the hosts of a site to cache groups, by channel. It is only in memory: after a restart, the hosts' renewals
// form new groups.
#pragma once

#include <functional>
#include <map>

#include "rpc/schema/cache_group.h"

namespace rowan {

class CacheGroupTable {
 public:
  // A group divides the site's bytes by its size, and costs each member twice its size in connections. A larger one is
  // split in halves.
  static constexpr size_t kMaxGroupSize = 192;
  static constexpr size_t kMaxMemberCount = 16 * 1024;
  static constexpr Duration kMemberTimeout = 3 * JoinCacheGroupRequest::kMaxRenewalInterval;

  using AccessChecker = std::function<bool(const PeerIdentity& host, const std::string& channel)>;

  // A host for which `has_access` returns false is in no assignment from then on.
  explicit CacheGroupTable(AccessChecker has_access) : has_access_(std::move(has_access)) {}

  // Adds or renews the member, and returns its group. The caller has checked the access of `host`.
  Result<std::vector<CacheGroupMember>> JoinGroup(const PeerIdentity& host, const JoinCacheGroupRequest& request,
                                                  TimePoint now);
  size_t CountMembers() const;

 private:
  struct Member {
    PeerIdentity identity;
    uint64_t namespace_id = 0;
    TimePoint expiry_time;
  };
  using Group = std::map<Address, Member>;

  void RemoveExpiredMembers(TimePoint now);
  static Group& ChooseGroup(std::vector<Group>& groups);
  static void MergeSmallGroups(std::vector<Group>& groups);

  AccessChecker has_access_;
  std::map<std::string, std::vector<Group>> groups_by_channel_;
  TimePoint next_expiry_time_ = TimePoint::min();
};

}  // namespace rowan
