// Answers queries about one shard's volumes, each from a validation round that began after it was asked, or under a
// lease (I5).
#pragma once

#include "cluster/cluster_view.h"
#include "lease/answer_cache.h"
#include "lease/lease_relay.h"
#include "reader/map_source.h"
#include "rpc/schema/gateway.h"
#include "rpc/schema/shard.h"
#include "rpc/wait_histogram.h"
#include "runtime/batcher.h"

namespace rowan {

// The cost of a query is the number of records that its answer can hold.
inline constexpr BatcherOptions kDefaultValidationOptions{.max_in_flight = 2, .max_batch_cost = 16 * 1024};

class Validator final : public MapSource {
 public:
  // Every query gets `tree_root` and `tree_min_version`, whatever its sender has set.
  Validator(NodeContext context, GroupId group, BatcherOptions options, InodeId tree_root = {},
            Version tree_min_version = {});

  // The outer error is kTooLarge if the answer alone exceeds what the leader sends in one message.
  Task<Result<VersionedAnswer>> RunQuery(ViewQuery query) override;
  LeaseRelay* GetLeaseRelay() override { return &leases_; }
  // As RunQuery, but under a lease if the client's claim allows, and with a lease for the client.
  Task<Result<VersionedAnswer>> AnswerClient(AnswerCache& cache, QueryRequest request);

  LeaseRelay& leases() { return leases_; }

 private:
  Task<Result<std::vector<Result<VersionedAnswer>>>> SendQueries(std::vector<ViewQuery> queries, Duration timeout);
  // The response is fresh (I5), by the leader's quorum round or by a TermPoll.
  Task<Result<ValidateResponse>> CallLeader(ValidateRequest& request, TimePoint deadline);
  // For a batch whose answers exceed one message.
  Task<std::vector<Result<VersionedAnswer>>> SendInHalves(std::vector<ViewQuery> queries, TimePoint deadline);

  NodeContext context_;
  GroupId group_;
  const InodeId tree_root_;
  const Version tree_min_version_;
  uint64_t& leased_answer_count_;
  uint64_t& term_poll_count_;
  bool allows_term_polls_ = false;
  TimePoint next_term_poll_time_;
  size_t first_polled_follower_index_ = 0;
  const Duration batch_timeout_;
  WaitHistogram queue_waits_{context_.runtime, "validation_queue"};
  WaitHistogram call_waits_{context_.runtime, "validation_call"};
  LeaseRelay leases_;
  Batcher<ViewQuery, Result<VersionedAnswer>> queries_;
};

}  // namespace rowan
