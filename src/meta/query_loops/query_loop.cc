#include "meta/query_loops/query_loop.h"

#include "meta/shard/answer_size.h"
#include "meta/shard/shard_service.h"

namespace rowan {
namespace {

constexpr Duration kFollowInterval = 20ms;
// A replica blocks on the records that it lacks. After this time, the rest of a batch goes to the shard's loop, which
// reads on other threads, so that a slow disk does not make this loop's gateways take the leader for dead.
constexpr Duration kMaxReplicaReadDuration = 10ms;
constexpr size_t kQueriesPerClockRead = 16;
// The batches in flight bound the messages to the shard's loop, however many gateways there are.
constexpr BatcherOptions kConfirmationOptions{.max_in_flight = 3, .timeout = 10s};
// Many gateways send small batches, for which the sockets take more than half of a loop. Each commit needs several
// turns of the shard's loop, so their links leave it long before it is saturated (journal/commit-pipeline.md).
constexpr size_t kCrowdedLinkCount = 32;
constexpr double kCrowdedUtilization = 0.45;

// The shard's loop as a worker. Its handlers are registered already.
class ShardLoop final : public Worker {};

// Raft's messages stay on the shard's loop.
bool IsMetaServer(const ClusterView& cluster, const PeerIdentity& peer) {
  if (peer.role != Role::kServer) return false;
  const auto& nodes = cluster.topology().nodes;
  const auto found = std::ranges::find(nodes, peer.name, [](const auto& entry) -> auto& { return entry.second.name; });
  return found == nodes.end() || found->second.kind == NodeKind::kMeta;
}

}  // namespace

std::unique_ptr<WorkerGroup> QueryLoop::CreateGroup(NodeContext context, GroupId group, Remote<ReplicaService> service,
                                                    const ShardOptions& options) {
  const auto create_worker = [=](NodeContext loop_context, size_t index) -> std::unique_ptr<Worker> {
    if (index == 0) return std::make_unique<ShardLoop>();
    return std::make_unique<QueryLoop>(loop_context, group, service, options);
  };
  const auto stays_on_main_loop = [context](const PeerIdentity& peer) { return IsMetaServer(context.cluster, peer); };
  WorkerOptions workers = options.workers;
  if (workers.crowded_link_count == 0) {
    workers.crowded_link_count = kCrowdedLinkCount;
    workers.crowded_utilization = kCrowdedUtilization;
  }
  return std::make_unique<WorkerGroup>(context, workers, create_worker, stays_on_main_loop);
}

QueryLoop::QueryLoop(NodeContext context, GroupId group, Remote<ReplicaService> service, const ShardOptions& options)
    : context_(context),
      group_(group),
      service_(std::move(service)),
      idle_timeout_(options.workers.shrink_delay),
      pacer_(options.max_batch_rate),
      replica_answer_count_(context.runtime.metrics().GetValue("shard_replica_answers_total")),
      forwarded_query_count_(context.runtime.metrics().GetValue("shard_forwarded_queries_total")),
      confirmations_(context.runtime, kConfirmationOptions,
                     [this](auto validations, Duration) { return SendValidations(std::move(validations)); }) {
  context_.rpc_server.Register(this, &QueryLoop::HandleCommit);
  context_.rpc_server.Register(this, &QueryLoop::HandleValidate);
}

Task<Result<CommitResponse>> QueryLoop::HandleCommit(const PeerIdentity& peer, CommitRequest request) {
  RecordRequest();
  const TimePoint start_time = last_request_time_;
  const size_t mutation_count = request.mutations.size();
  Result<CommitResponse> response =
      co_await service_.Call(context_.runtime, [peer, request = std::move(request)](ReplicaService& service) mutable {
        return service.shard_service().HandleCommit(peer, std::move(request));
      });
  commit_waits_.RecordSince(start_time, mutation_count);
  co_return response;
}

Task<Result<ValidateResponse>> QueryLoop::ForwardValidation(PeerIdentity peer, ValidateRequest request) {
  forwarded_query_count_ += request.queries.size();
  return service_.Call(context_.runtime,
                       [peer = std::move(peer), request = std::move(request)](ReplicaService& service) mutable {
                         return service.shard_service().HandleValidate(peer, std::move(request));
                       });
}

Task<Result<ValidateResponse>> QueryLoop::HandleValidate(const PeerIdentity& peer, ValidateRequest request) {
  RecordRequest();
  last_validation_time_ = last_request_time_;
  if (!replica_ || !ticket_.term || request.group != group_) {
    co_return co_await ForwardValidation(peer, std::move(request));
  }
  ValidateResponse response;
  ReplicaValidation validation{ticket_, request.lease_holder};
  std::vector<size_t> unanswered_indexes;
  Status size_status;
  const auto read = [&] {
    size_status = AnswerFromReplica(request.queries, response.answers, validation, unanswered_indexes);
  };
  if (!replica_->Read(read)) replica_ = nullptr;
  // The shard's loop also reports a batch that is too large, because that depends on the present state.
  if (!replica_ || !size_status.ok() || unanswered_indexes.size() == request.queries.size()) {
    co_return co_await ForwardValidation(peer, std::move(request));
  }

  // Each query is independent of the others in its batch, so they may be answered at different versions.
  std::optional<Result<ValidateResponse>> remainder;
  TaskGroup forwarding;
  if (!unanswered_indexes.empty()) {
    ValidateRequest remaining{group_, {}, request.lease_holder};
    for (const size_t index : unanswered_indexes) remaining.queries.push_back(std::move(request.queries[index]));
    forwarding.Spawn(internal::StoreResult(ForwardValidation(peer, std::move(remaining)), remainder));
  }
  std::vector<uint32_t> leased_indexes;
  leased_indexes.reserve(validation.lease_candidates.size());
  for (const LeaseCandidate& candidate : validation.lease_candidates) leased_indexes.push_back(candidate.answer_index);
  const TimePoint read_time = context_.runtime.Now();
  const Result<ConfirmedValidation> confirmed = co_await confirmations_.Submit(std::move(validation));
  confirmation_waits_.RecordSince(read_time, request.queries.size() - unanswered_indexes.size());
  co_await forwarding.Join();
  ROWAN_CO_RETURN_IF_ERROR(confirmed);
  SetTicket(confirmed->next_ticket);
  replica_answer_count_ += request.queries.size() - unanswered_indexes.size();
  for (size_t index = 0; index < leased_indexes.size(); ++index) {
    response.answers[leased_indexes[index]].lease = confirmed->leases[index];
  }
  response.commit_point = confirmed->commit_point;
  response.batch_interval = std::max(pacer_.RecordBatch(context_.runtime.Now()), confirmed->batch_interval);
  if (!remainder) co_return response;

  ROWAN_CO_ASSIGN_OR_RETURN(ValidateResponse forwarded, *std::move(remainder));
  AnswerSizeLimit size_limit;
  for (size_t index = 0; index < unanswered_indexes.size(); ++index) {
    response.answers[unanswered_indexes[index]] = std::move(forwarded.answers[index]);
  }
  for (const VersionedAnswer& answer : response.answers) size_limit.Add(answer);
  ROWAN_CO_RETURN_IF_ERROR(size_limit.status());
  response.commit_point = std::max(response.commit_point, forwarded.commit_point);
  response.batch_interval = std::max(response.batch_interval, forwarded.batch_interval);
  co_return response;
}

Status QueryLoop::AnswerFromReplica(const std::vector<ViewQuery>& queries, std::vector<VersionedAnswer>& answers,
                                    ReplicaValidation& validation, std::vector<size_t>& unanswered_indexes) {
  const TimePoint deadline = context_.runtime.Now() + kMaxReplicaReadDuration;
  bool is_late = false;
  AnswerSizeLimit size_limit;
  answers.reserve(queries.size());
  validation.lease_candidates.reserve(queries.size());
  replica_->queries().PrefetchAnswers(queries);
  for (size_t index = 0; index < queries.size() && size_limit.status().ok(); ++index) {
    if (!is_late && (index + 1) % kQueriesPerClockRead == 0) is_late = context_.runtime.Now() > deadline;
    std::optional<VersionedAnswer> answer =
        is_late ? std::nullopt : replica_->TryAnswerQuery(queries[index], validation.streamed_slices);
    if (!answer) {
      unanswered_indexes.push_back(index);
      answers.emplace_back();
      continue;
    }
    size_limit.Add(*answer);
    AppendLeaseCandidate(replica_->queries(), queries[index], *answer, index, validation.lease_candidates);
    answers.push_back(*std::move(answer));
  }
  return size_limit.status();
}

Task<Result<std::vector<Result<ConfirmedValidation>>>> QueryLoop::SendValidations(
    std::vector<ReplicaValidation> validations) {
  return service_.Call(context_.runtime, [validations = std::move(validations)](ReplicaService& service) {
    return service.ConfirmValidations(validations);
  });
}

void QueryLoop::RecordRequest() {
  last_request_time_ = context_.runtime.Now();
  if (following_.size() == 0) following_.Spawn(FollowShard());
}

Task<> QueryLoop::FollowShard() {
  Runtime& runtime = context_.runtime;
  for (; runtime.Now() < last_request_time_ + idle_timeout_; co_await runtime.Sleep(kFollowInterval)) {
    const bool has_queries = runtime.Now() < last_validation_time_ + idle_timeout_;
    // The empty read frees the changes that wait for the replica.
    if (replica_ && (!has_queries || !replica_->Read([] {}))) replica_ = nullptr;
    Result<QueryLoopUpdate> update =
        co_await service_.Call(runtime, [needs_replica = has_queries && !replica_](ReplicaService& service) {
          return service.UpdateQueryLoop(needs_replica);
        });
    if (!update.ok()) break;
    if (update->replica) replica_ = std::move(update->replica);
    ticket_ = update->ticket;
    context_.rpc_server.SetDownstreamLoad(update->load);
  }
  replica_ = nullptr;
  context_.rpc_server.SetDownstreamLoad({});
}

// A handler may resume after a later ticket has arrived.
void QueryLoop::SetTicket(ReadTicket ticket) {
  if (ticket.term == ticket_.term) ticket_.settled_time = std::max(ticket_.settled_time, ticket.settled_time);
}

}  // namespace rowan
