#include "catalog/service/catalog_replica.h"

#include "base/checksum.h"
#include "catalog/state/released_layout.h"
#include "raft/entry_encoding.h"
#include "runtime/synchronization.h"

namespace rowan {
namespace {

LeaseKey GetChannelKey(const std::string& channel) { return LeaseKey(ComputeChecksum(channel) | 1); }

// LeaseKey() unless `command` can change a channel's current release.
LeaseKey GetChangedKey(const CatalogCommand& command) {
  if (const auto* activation = std::get_if<ActivateReleaseCommand>(&command)) {
    return GetChannelKey(activation->release.channel);
  }
  if (const auto* activation = std::get_if<ActivateCandidateCommand>(&command)) {
    return GetChannelKey(activation->channel);
  }
  if (const auto* deletion = std::get_if<DeleteChannelCommand>(&command)) return GetChannelKey(deletion->channel);
  return {};
}

}  // namespace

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
  // A channel changes rarely, so it is leased again at once.
  leases_ = term ? std::make_shared<LeaseAuthority>(
                       runtime(), LeaseOptions{.quiet_period = {}},
                       term == kFirstLeaderTerm ? kLeaseDuration : group().GetPredecessorSilence())
                 : nullptr;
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

std::optional<LeaseGrant> CatalogReplica::GrantLease(LeaseHolderId holder, const std::string& channel) {
  return leases_->Grant(holder, {GetChannelKey(channel)});
}

Task<Result<LeaseUpdate>> CatalogReplica::HandleSyncLeases(const PeerIdentity& /*peer*/,
                                                           SyncCatalogLeasesRequest request) {
  ROWAN_CO_RETURN_IF_ERROR(request.sync.kind == LeaseSyncKind::kRenew ? co_await ConfirmLeadership()
                                                                      : CheckLeadership());
  const std::shared_ptr<LeaseAuthority> leases = leases_;
  co_return co_await leases->HandleSync(request.sync);
}

Task<Result<std::any>> CatalogReplica::ProposeInTerm(Term term, Buffer entry) {
  if (group_->GetLeaderTerm() != term) co_return group_->MakeNotLeaderError();
  co_return co_await group_->Propose(std::move(entry));
}

Task<Result<Outcome>> CatalogReplica::Propose(CatalogCommand command, std::string caller_name,
                                              std::optional<WallTime> time) {
  const LeaseKey key = GetChangedKey(command);
  if (key) ROWAN_CO_RETURN_IF_ERROR(CheckLeadership());
  const std::shared_ptr<LeaseAuthority> leases = leases_;
  // The entry that raises the feature version is the first of that version.
  const auto* topology_command = std::get_if<ChangeTopologyCommand>(&command);
  const FeatureVersion feature_version = std::max(
      state().topology.feature_version, topology_command ? topology_command->change.feature_version : FeatureVersion());
  const CatalogEntry entry{std::move(command), std::move(caller_name), time.value_or(runtime().GetWallTime()),
                           runtime().GetRandom()};
  ROWAN_CO_ASSIGN_OR_RETURN(const Buffer encoded,
                            (EncodeLogEntry<ReleasedCatalogLayout4, ReleasedCatalogLayout5>(entry, feature_version)));
  Task<Result<std::any>> proposal =
      key ? leases->RunChange([key] { return std::vector{key}; }, ProposeInTerm(serving_term_, encoded))
          : group_->Propose(encoded);
  ROWAN_CO_ASSIGN_OR_RETURN(std::any result, co_await proposal);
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
