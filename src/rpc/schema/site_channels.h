// Limits a site to some channels (journal/site-channels.md).
#pragma once

#include <string>
#include <vector>

#include "rpc/method.h"
#include "rpc/schema/request_id.h"

namespace rowan {

inline constexpr size_t kMaxSiteChannelCount = 256;

// At the catalog's leader, as the requests of catalog_admin.h. kBusy if the site would drop a channel whose current
// release no other site serves. Needs feature version 5.
struct SetSiteChannelsRequest {
  static constexpr Method kMethod{249, "SetSiteChannels", Role::kAdmin};
  using Response = Empty;

  RequestId request_id;
  std::string name;
  // Names, or patterns as in a grant. "*" removes the limit.
  std::vector<std::string> channels;
};

}  // namespace rowan
