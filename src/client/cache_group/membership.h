// A site's latest answer about this host's cache group. It is immutable, so both of the host's loops may use one.
#pragma once

#include <map>
#include <memory>

#include "rpc/peer_directory.h"
#include "rpc/schema/cache_group.h"

namespace rowan {

struct Membership {
  // I20 allows 30 s, of which the site's topology may have used some.
  static constexpr Duration kDuration = 20s;

  Address site;
  CacheGroupCaller self;
  // The members in other network namespaces, by CacheGroupCaller::member_id.
  std::map<uint64_t, CacheGroupMember> peers;
  // The names of the sites and of `peers`, and the revoked certificates.
  std::shared_ptr<const PeerDirectory> directory;
  // kDuration after the request was sent. From then on, the host neither asks nor serves.
  TimePoint expiry_time = TimePoint::min();
};

}  // namespace rowan
