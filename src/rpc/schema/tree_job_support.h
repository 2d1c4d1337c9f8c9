// Keeps the requests of tree jobs and of the change feed from servers of 0.4, which would fail the whole batch.
#pragma once

#include "base/feature_version.h"
#include "rpc/schema/mutation.h"
#include "rpc/schema/topology.h"

namespace rowan {

inline bool IsAboutTreeJobsOrChanges(const Operation& operation) {
  return std::holds_alternative<RemoveTree>(operation) || std::holds_alternative<CopyTree>(operation) ||
         std::holds_alternative<CancelTreeJob>(operation) || std::holds_alternative<KeepChangeFeed>(operation);
}

inline bool IsAboutTreeJobsOrChanges(const Query& query) {
  return std::holds_alternative<GetTreeJobQuery>(query) || std::holds_alternative<ListChangesQuery>(query);
}

inline Status CheckTreeJobSupport(const Topology& topology) {
  return CheckFeatureVersion(topology.feature_version, kFeatureVersion5, "a tree job or a change feed");
}

}  // namespace rowan
