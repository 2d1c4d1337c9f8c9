// One of a busy shard's additional event loops. It owns some gateways' links, answers their queries from a replica of
// the shard's state, and decodes and encodes their commits. Everything else is forwarded to the shard's loop, which is
// the first worker of the same WorkerGroup.
#pragma once

#include "cluster/worker_group.h"
#include "meta/query_loops/replica_service.h"
#include "meta/shard/batch_pacer.h"
#include "meta/shard/shard_options.h"
#include "rpc/schema/shard.h"
#include "rpc/wait_histogram.h"
#include "runtime/batcher.h"

namespace rowan {

class QueryLoop final : public Worker {
 public:
  // Starts the loops when the shard's loop is saturated. `context` is that loop's, and has all its handlers.
  static std::unique_ptr<WorkerGroup> CreateGroup(NodeContext context, GroupId group, Remote<ReplicaService> service,
                                                  const ShardOptions& options);

  QueryLoop(NodeContext context, GroupId group, Remote<ReplicaService> service, const ShardOptions& options);

 private:
  Task<Result<CommitResponse>> HandleCommit(const PeerIdentity& peer, CommitRequest request);
  Task<Result<ValidateResponse>> HandleValidate(const PeerIdentity& peer, ValidateRequest request);
  Task<Result<ValidateResponse>> ForwardValidation(PeerIdentity peer, ValidateRequest request);
  // Appends an element to `answers` for each query, and lists those that the replica has not answered.
  Status AnswerFromReplica(const std::vector<ViewQuery>& queries, std::vector<VersionedAnswer>& answers,
                           ReplicaValidation& validation, std::vector<size_t>& unanswered_indexes);
  Task<Result<std::vector<Result<ConfirmedValidation>>>> SendValidations(std::vector<ReplicaValidation> validations);

  void RecordRequest();
  // While requests arrive: keeps the replica, the ticket and the announced load up to date.
  Task<> FollowShard();
  void SetTicket(ReadTicket ticket);

  NodeContext context_;
  const GroupId group_;
  const Remote<ReplicaService> service_;
  const Duration idle_timeout_;
  BatchPacer pacer_;
  // Null unless queries have arrived lately.
  std::unique_ptr<ShardReplica> replica_;
  ReadTicket ticket_;
  TimePoint last_request_time_;
  TimePoint last_validation_time_ = TimePoint::min();
  uint64_t& replica_answer_count_;
  uint64_t& forwarded_query_count_;
  WaitHistogram commit_waits_{context_.runtime, "query_loop_commit"};
  WaitHistogram confirmation_waits_{context_.runtime, "query_loop_confirmation"};
  Batcher<ReplicaValidation, Result<ConfirmedValidation>> confirmations_;
  TaskGroup following_;
};

}  // namespace rowan
