// The lease that an answer should get. Listing reads the state that gave the answer, and may run on a query loop.
// Granting reads only the LeaseAuthority.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "lease/lease_authority.h"
#include "volume/shard/shard_queries.h"

namespace rowan {

struct LeaseCandidate {
  VolumeId volume;
  LeaseKeys keys;
  // Replaces `keys.subject` in a lease on only the name and permissions of a file that is changing. It may be absent.
  LeaseKey partial_subject;
  InodeId tree_root;  // As in ViewQuery.
  uint32_t answer_index = 0;
  bool is_regular_file = false;
  bool is_finished_file = false;  // It has data, and its writers have closed it.
};

// Appends nothing if the answer cannot be leased.
void AppendLeaseCandidate(volume::ShardQueries state, const ViewQuery& query, const VersionedAnswer& answer,
                          size_t answer_index, std::vector<LeaseCandidate>& candidates);

// Returns an element for each candidate. Without a `holder`, the leases are only offers. `settled_time` is as in
// LeaseAuthority::Grant.
std::vector<std::optional<LeaseGrant>> GrantLeases(LeaseAuthority& leases, LeaseHolderId holder,
                                                   std::span<const LeaseCandidate> candidates,
                                                   std::optional<TimePoint> settled_time);

}  // namespace rowan
