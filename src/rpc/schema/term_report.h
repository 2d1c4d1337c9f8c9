// Lets a reader confirm a leader's term itself, while the leader answers (journal/term-polls.md).
#pragma once

#include "base/ids.h"
#include "rpc/method.h"

namespace rowan {

struct TermReport {
  NodeId node;
  DiskId disk;
  Term term;

  bool operator==(const TermReport&) const = default;
};

// Any member answers it. Fails with kUnavailable while the member may have forgotten a later term (I15).
struct GetTermRequest {
  static constexpr Method kMethod{102, "GetTerm", Role::kServer};
  using Response = TermReport;

  GroupId group;
};

}  // namespace rowan
