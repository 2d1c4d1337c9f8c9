// Finds the grant that applies to a client and a target.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <string>
#include <vector>

#include "rpc/schema/topology.h"

namespace rowan {

// Indexed for a lookup on every request.
class GrantTable {
 public:
  GrantTable() = default;
  explicit GrantTable(const std::vector<Grant>& grants);

  // The grant that applies (grant_rules.h), or null.
  const Grant* FindGrant(const std::string& client_name, GrantScope scope, const std::string& target_name) const;

 private:
  struct TargetGrants {
    absl::flat_hash_map<std::string, Grant> by_name;
    std::vector<Grant> patterns;  // In the order of precedence.
  };
  struct ClientGrants {
    TargetGrants volumes;
    TargetGrants channels;
  };

  absl::flat_hash_map<std::string, ClientGrants> clients_;
};

// For a single lookup: it takes linear time.
std::optional<Grant> FindGrant(const std::vector<Grant>& grants, const std::string& client_name, GrantScope scope,
                               const std::string& target_name);
// A release shows every file to root on the channel's hosts, so its publisher must be able to read them all.
Status CheckMayPublishVolume(const std::vector<Grant>& grants, const std::string& client_name,
                             const std::string& volume_name);

}  // namespace rowan
