#include "lease/lease_relay.h"

#include <array>

namespace rowan {
namespace {

// Bounds the leader's renewals per relay, however many clients it has.
constexpr BatcherOptions kRenewalOptions{
    .max_in_flight = 1, .max_batch_cost = 1 << 20, .timeout = kLeaseDuration, .min_interval = 60ms};

}  // namespace

LeaseRelay::LeaseRelay(Runtime& runtime, LeaseHolder::Sender send_to_leader)
    : runtime_(runtime),
      grantor_(runtime, LeaseGrantor::HolderKind::kClient),
      holder_(runtime, std::move(send_to_leader), std::bind_front(&LeaseRelay::StartRevocation, this),
              {.acknowledges_separately = true}),
      renewals_(runtime, kRenewalOptions, std::bind_front(&LeaseRelay::RenewFromLeader, this)) {}

bool LeaseRelay::CanAnswer(LeaseClaim claim, const std::optional<LeaseTicket>& ticket) const {
  // A renewal by another relay proves nothing about this one's leases.
  return claim.is_unexpired && Holds(ticket) && grantor_.HasHolder(claim.holder);
}

std::optional<LeaseGrant> LeaseRelay::DelegateLease(LeaseClaim claim, const std::optional<LeaseTicket>& ticket,
                                                    SessionId session) {
  if (!ticket || is_closed_) return std::nullopt;
  if (!claim.accepts_grants || !holder_.Holds(*ticket)) return LeaseGrant{};
  return grantor_.Grant(claim.holder, ticket->keys, /*scope=*/{}, session);
}

void LeaseRelay::HandleReturn(const LeaseReturn& lease_return) {
  grantor_.HandleReturn(lease_return);
  for (const LeaseKey key : lease_return.keys) {
    if (!grantor_.IsInUse(key)) holder_.Drop(key);
  }
}

Task<Result<LeaseUpdate>> LeaseRelay::HandleSync(LeaseSync sync) {
  if (sync.kind == LeaseSyncKind::kRenew) {
    if (!is_closed_) {
      grantor_.RecordRenewal(sync);
      ROWAN_CO_RETURN_IF_ERROR(co_await renewals_.Submit({}));
    }
    if (is_closed_) co_return MakeError(ErrorCode::kUnavailable, "lease relay is closed");
  }
  co_return co_await grantor_.HandleSync(sync);
}

Task<> LeaseRelay::Close() {
  is_closed_ = true;
  co_await StartRevocation(std::array{LeaseRevocation{kAllLeaseKeys}});
  grantor_.RemoveAllHolders();
  co_await holder_.Close();
}

Task<Result<std::vector<Status>>> LeaseRelay::RenewFromLeader(std::vector<Empty> waiters, Duration /*timeout*/) {
  ROWAN_CO_RETURN_IF_ERROR(co_await holder_.Renew());
  co_return std::vector<Status>(waiters.size());
}

// Not a coroutine: the clients' revocations are queued before any client's renewal can be answered.
Task<> LeaseRelay::StartRevocation(std::span<const LeaseRevocation> revocations) {
  ROWAN_CHECK(revocations.size() == 1);
  const auto& [key, notice] = revocations.front();
  RevocationRounds& rounds = grantor_.rounds();
  const RoundRange range{.begin = rounds.next_number()};
  if (notice) {
    grantor_.Notify(key, *notice);
  } else {
    grantor_.Revoke(key);
  }
  Task<> acknowledgements = WaitForClients(rounds.ListRounds({&key, 1}, range));
  return notice ? FinishNotice(key, notice->session, std::move(acknowledgements)) : std::move(acknowledgements);
}

Task<> LeaseRelay::WaitForClients(std::vector<RevocationRounds::SharedRound> rounds) {
  if (rounds.empty()) co_return;
  const TimePoint start_time = runtime_.Now();
  co_await grantor_.rounds().WaitForRounds(std::move(rounds));
  acknowledgement_waits_.RecordSince(start_time);
}

// The clients that no longer need the watch have returned it with their acknowledgements.
Task<> LeaseRelay::FinishNotice(LeaseKey key, SessionId session, Task<> acknowledgements) {
  co_await acknowledgements;
  if (!grantor_.IsInUse(key)) {
    holder_.DropWatch(key);
  } else if (!grantor_.IsWatchedByOthers(key, session)) {
    holder_.RestrictWatch(key, session);
  }
}

}  // namespace rowan
