// Keeps the requests of transactions from servers of 0.4, which would fail the whole batch that has one.
#pragma once

#include "rpc/schema/mutation.h"
#include "rpc/schema/topology.h"

namespace rowan {

inline bool IsAboutTransactions(const Operation& operation) {
  return std::holds_alternative<BeginTransaction>(operation) || std::holds_alternative<CommitTransaction>(operation) ||
         std::holds_alternative<AbortTransaction>(operation) || std::holds_alternative<KeepTransaction>(operation);
}

inline Status CheckTransactionSupport(const Topology& topology) {
  if (topology.HasFeatureVersion(kFeatureVersion5)) return {};
  return MakeError(ErrorCode::kNotSupported, "transactions need feature version 5; run `rowan cluster upgrade`");
}

}  // namespace rowan
