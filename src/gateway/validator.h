// Answers queries about one shard's volumes, each from a validation round that began after it was asked, or under a
// lease (I5).
#pragma once

#include "cluster/cluster_view.h"
#include "lease/answer_cache.h"
#include "lease/lease_relay.h"
#include "rpc/schema/gateway.h"
#include "rpc/schema/shard.h"
#include "runtime/batcher.h"

namespace rowan {

// The cost of a query is the number of records that its answer can hold.
inline constexpr BatcherOptions kDefaultValidationOptions{.max_in_flight = 2, .max_batch_cost = 16 * 1024};

class Validator {
 public:
  Validator(NodeContext context, GroupId group, BatcherOptions options);

  // An error in routing or at the leader is the outer error; the answer's own error has a version.
  Task<Result<VersionedAnswer>> Ask(ViewQuery query);
  // The same without a coroutine. It fails with kTooLarge if the answers of its batch exceed one message.
  void Ask(ViewQuery query, absl::AnyInvocable<void(Result<VersionedAnswer>)> callback);
  // As Ask, but under a lease if the client's claim allows, and with a lease for the client.
  Task<Result<VersionedAnswer>> AnswerClient(AnswerCache& cache, QueryRequest request);

  LeaseRelay& leases() { return leases_; }

 private:
  Task<Result<VersionedAnswer>> AskInPages(ViewQuery query);
  Task<Result<std::vector<Result<VersionedAnswer>>>> SendQueries(std::vector<ViewQuery> queries, Duration timeout);

  NodeContext context_;
  GroupId group_;
  size_t max_batch_cost_;
  uint64_t& leased_answer_count_;
  LeaseRelay leases_;
  Batcher<ViewQuery, Result<VersionedAnswer>> queries_;
};

}  // namespace rowan
