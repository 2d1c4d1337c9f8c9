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
      targets.by_name[GetTargetName(grant)] = grant;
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

std::optional<Grant> FindGrant(const std::vector<Grant>& grants, const std::string& client_name, GrantScope scope,
                               const std::string& target_name) {
  std::vector<Grant> client_grants;
  std::ranges::copy_if(grants, std::back_inserter(client_grants),
                       [&](const Grant& grant) { return grant.client_name == client_name; });
  const GrantTable table(client_grants);
  const Grant* grant = table.FindGrant(client_name, scope, target_name);
  return grant != nullptr ? std::optional(*grant) : std::nullopt;
}

Status CheckMayPublishVolume(const std::vector<Grant>& grants, const std::string& client_name,
                             const std::string& volume_name) {
  const std::optional<Grant> grant = FindGrant(grants, client_name, GrantScope::kVolume, volume_name);
  if (grant && IsPathGrant(*grant)) {
    return MakeError(ErrorCode::kPermissionDenied, "to publish volume {:?}, client {:?} needs a grant on all of it",
                     volume_name, client_name);
  }
  if (grant && !grant->squashes_root) {
    return {};
  }
  return MakeError(ErrorCode::kPermissionDenied, "to publish volume {:?}, client {:?} needs a grant on it{}",
                   volume_name, client_name, grant ? " without --root-squash" : "");
}

}  // namespace rowan
