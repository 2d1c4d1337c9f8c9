#include "catalog/catalog_replica.h"

#include "runtime/synchronization.h"

namespace rowan {

Task<Result<RaftGroup*>> CatalogReplica::Open(RaftHost& raft_host, GroupConfig config) {
  config.id = kCatalogGroup;
  config.create_state_machine = [changed = changed_](WriteBehindStore& store) {
    return std::make_unique<CatalogStateMachine>(store, [changed] { changed->NotifyAll(); });
  };
  ROWAN_CO_ASSIGN_OR_RETURN(group_, co_await raft_host.OpenGroup(std::move(config)));
  co_return group_;
}

void CatalogReplica::SetServingTerm(Term term) {
  serving_term_ = term;
  changed_->NotifyAll();
}

Status CatalogReplica::CheckLeadership() const {
  if (!group_->GetLeaderTerm()) return group_->MakeNotLeaderError();
  if (group_->GetLeaderTerm() != serving_term_) return MakeError(ErrorCode::kUnavailable, "the catalog is starting");
  if (const Status status = group_->GetStorageStatus(); !status.ok()) {
    return MakeError(ErrorCode::kUnavailable, "the catalog's storage has failed: {}", status);
  }
  return {};
}

Task<Status> CatalogReplica::ConfirmLeadership() {
  ROWAN_CO_RETURN_IF_ERROR(CheckLeadership());
  const Term term = serving_term_;
  ROWAN_CO_RETURN_IF_ERROR(co_await group_->ConfirmLeadership());
  // Soft state that the caller recorded before the round has not survived a change of term.
  if (serving_term_ != term) co_return MakeError(ErrorCode::kUnavailable, "the catalog's leader has changed");
  co_return CheckLeadership();
}

Task<Result<Outcome>> CatalogReplica::Propose(CatalogCommand command, std::string caller_name) {
  const CatalogEntry entry{std::move(command), std::move(caller_name), runtime().GetWallTime(), runtime().GetRandom()};
  ROWAN_CO_ASSIGN_OR_RETURN(std::any result, co_await group_->Propose(EncodeToBuffer(entry)));
  if (const Status status = group_->GetStorageStatus(); !status.ok()) {
    co_return MakeError(ErrorCode::kOutcomeUnknown, "the catalog's storage has failed: {}", status);
  }
  Outcome outcome = std::any_cast<Outcome>(std::move(result));
  ROWAN_CO_RETURN_IF_ERROR(outcome.status);
  co_return outcome;
}

Task<Status> CatalogReplica::ProposeUntilApplied(CatalogCommand command) {
  Backoff backoff(runtime(), 10ms, 500ms);
  while (true) {
    const Result<Outcome> outcome = co_await Propose(command);
    if (!IsRetryable(outcome.code())) co_return outcome.status();
    co_await backoff.Wait();
  }
}

}  // namespace rowan
