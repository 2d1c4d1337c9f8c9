// The topology's grants, indexed for a lookup on every request.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <string>
#include <vector>

#include "rpc/schema/topology.h"

namespace rowan {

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

}  // namespace rowan
