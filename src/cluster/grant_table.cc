#include "cluster/grant_table.h"

namespace rowan {

GrantTable::GrantTable(const std::vector<Grant>& grants) {
  for (const Grant& grant : grants) {
    ClientGrants& client = clients_[grant.client_name];
    (grant.scope == GrantScope::kVolume ? client.volumes : client.channels)[grant.target_name] = grant;
  }
}

const Grant* GrantTable::FindGrant(const std::string& client_name, GrantScope scope,
                                   const std::string& target_name) const {
  const auto client = clients_.find(client_name);
  if (client == clients_.end()) return nullptr;
  const auto& targets = scope == GrantScope::kVolume ? client->second.volumes : client->second.channels;
  auto found = targets.find(target_name);
  if (found == targets.end()) found = targets.find(std::string(kAnyGrantTarget));
  return found == targets.end() ? nullptr : &found->second;
}

}  // namespace rowan
