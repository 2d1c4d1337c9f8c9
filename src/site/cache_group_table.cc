#include "site/cache_group_table.h"

namespace rowan {
namespace {

constexpr size_t kMaxAddressBytes = 255;
// Below kMaxGroupSize, so that a few hosts that come and go do not split and merge a group again and again.
constexpr size_t kMaxMergedSize = CacheGroupTable::kMaxGroupSize * 3 / 4;
constexpr Duration kExpiryInterval = 1s;

}  // namespace

Result<std::vector<CacheGroupMember>> CacheGroupTable::JoinGroup(const PeerIdentity& host,
                                                                 const JoinCacheGroupRequest& request, TimePoint now) {
  if (request.address.empty() || request.address.size() > kMaxAddressBytes) {
    return MakeError(ErrorCode::kInvalidArgument, "address has {} bytes; expected 1 to {}", request.address.size(),
                     kMaxAddressBytes);
  }
  if (request.channel.size() > kMaxNameBytes) {
    return MakeError(ErrorCode::kNameTooLong, "channel name of {} bytes exceeds {}", request.channel.size(),
                     kMaxNameBytes);
  }
  if (now >= next_expiry_time_) RemoveExpiredMembers(now);

  std::vector<Group>& groups = groups_by_channel_[request.channel];
  const auto known = std::ranges::find_if(groups, [&](const Group& group) { return group.contains(request.address); });
  if (known == groups.end() && CountMembers() >= kMaxMemberCount) {
    return MakeError(ErrorCode::kOverloaded, "the site's cache groups have {} members", kMaxMemberCount);
  }
  if (known != groups.end() && known->at(request.address).identity.name != host.name) {
    return MakeError(ErrorCode::kBusy, "a client of another name shares its cache at {:?}", request.address);
  }
  Group& group = known != groups.end() ? *known : ChooseGroup(groups);
  group[request.address] = {host, request.namespace_id, now + kMemberTimeout};
  std::erase_if(group, [&](const auto& entry) { return !has_access_(entry.second.identity, request.channel); });

  std::vector<CacheGroupMember> members;
  members.reserve(group.size());
  for (const auto& [address, member] : group) {
    members.push_back({address, member.namespace_id, member.identity.name, member.identity.role});
  }
  return members;
}

size_t CacheGroupTable::CountMembers() const {
  size_t member_count = 0;
  for (const auto& [channel, groups] : groups_by_channel_) {
    for (const Group& group : groups) member_count += group.size();
  }
  return member_count;
}

void CacheGroupTable::RemoveExpiredMembers(TimePoint now) {
  next_expiry_time_ = now + kExpiryInterval;
  for (auto& [channel, groups] : groups_by_channel_) {
    for (Group& group : groups) {
      std::erase_if(group, [&](const auto& entry) { return now >= entry.second.expiry_time; });
    }
    std::erase_if(groups, std::ranges::empty);
    MergeSmallGroups(groups);
  }
  std::erase_if(groups_by_channel_, [](const auto& entry) { return entry.second.empty(); });
}

// The smallest group, which is split first if it is full.
CacheGroupTable::Group& CacheGroupTable::ChooseGroup(std::vector<Group>& groups) {
  if (groups.empty()) return groups.emplace_back();
  Group& smallest = *std::ranges::min_element(groups, {}, std::ranges::size);
  if (smallest.size() < kMaxGroupSize) return smallest;
  Group half;
  while (half.size() < smallest.size()) half.insert(smallest.extract(smallest.begin()));
  return groups.emplace_back(std::move(half));
}

void CacheGroupTable::MergeSmallGroups(std::vector<Group>& groups) {
  std::ranges::sort(groups, {}, std::ranges::size);
  if (groups.size() < 2 || groups[0].size() + groups[1].size() > kMaxMergedSize) return;
  groups[1].merge(groups[0]);
  groups.erase(groups.begin());
}

}  // namespace rowan
