#include "cluster/grant_table.h"

#include <algorithm>

#include "cluster/grant_rules.h"

namespace rowan {

GrantTable::GrantTable(const std::vector<Grant>& grants) {
  for (const Grant& grant : grants) {
    ClientGrants& client = clients_[grant.client_name];
    TargetGrants& targets = grant.scope == GrantScope::kVolume ? client.volumes : client.channels;
    if (HasPattern(grant)) {
      targets.patterns.insert(std::ranges::upper_bound(targets.patterns, grant, HasPrecedence), grant);
    } else {
      targets.by_name[grant.target_name] = grant;
    }
  }
}

const Grant* GrantTable::FindGrant(const std::string& client_name, GrantScope scope,
                                   const std::string& target_name) const {
  const auto client = clients_.find(client_name);
  if (client == clients_.end()) return nullptr;
  const TargetGrants& targets = scope == GrantScope::kVolume ? client->second.volumes : client->second.channels;
  if (const auto found = targets.by_name.find(target_name); found != targets.by_name.end()) {
    return &found->second;
  }
  const auto found =
      std::ranges::find_if(targets.patterns, [&](const Grant& grant) { return CoversTarget(grant, target_name); });
  return found == targets.patterns.end() ? nullptr : &*found;
}

}  // namespace rowan
