// What clients, gateways and leaders need to know about a query, apart from its answer.
//
// Every query returns a QueryProperties from GetProperties. No property has a default, so a query that omits one does
// not compile.
#pragma once

#include "base/ids.h"

namespace rowan {

// The permission on the inode that a gateway demands of a host with root squash.
enum class RequiredAccess : uint8_t {
  kNone,
  kSearch,
  kRead,
  kReadOrExecute,
  kRoot,  // Such a host is always refused.
};

// What must stay unchanged for the answer to stay leased (lease/lease_keys.h).
enum class AnswerLease : uint8_t {
  kNone,  // The answer is never leased.
  kPermissions,
  kContent,
  kEntry,  // Only for LookupQuery: the directory entry, and the inode behind it.
};

// How the answer comes to reflect the writes that the caller's own mount has buffered.
enum class BufferedWrites : uint8_t {
  kIrrelevant,
  kMerged,  // Into the answer, which must be Attributes.
  kFlushed,
};

// The QueryProperties::answer_cost of a query whose parameters do not bound its answer.
inline constexpr size_t kLargeAnswerCost = 256;

struct QueryProperties {
  QueryProperties(InodeId subject, RequiredAccess required_access, AnswerLease answer_lease, BufferedWrites writes,
                  size_t cost)
      : inode(subject), access(required_access), lease(answer_lease), buffered_writes(writes), answer_cost(cost) {}

  InodeId inode;  // InodeId() for a query about the whole volume.
  RequiredAccess access;
  AnswerLease lease;
  BufferedWrites buffered_writes;
  size_t answer_cost;  // The estimated number of records in the answer, by which a gateway limits its batches.
};

}  // namespace rowan
