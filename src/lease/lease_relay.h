// A gateway's or site's leases from one leader, passed on to its clients. The relay has no expiry time of its own: it
// renews only when clients do, and uses a lease only for a client whose leases have not expired.
#pragma once

#include "lease/lease_grantor.h"
#include "lease/lease_holder.h"
#include "rpc/wait_histogram.h"
#include "runtime/batcher.h"

namespace rowan {

class LeaseRelay {
 public:
  LeaseRelay(Runtime& runtime, LeaseHolder::Sender send_to_leader);

  // For requests to the leader.
  LeaseHolderId id() const { return holder_.id(); }
  std::optional<LeaseTicket> Accept(const std::optional<LeaseGrant>& grant) { return holder_.Accept(grant); }

  bool Holds(const std::optional<LeaseTicket>& ticket) const { return ticket && holder_.Holds(*ticket); }
  // True if what was cached under `ticket` is a fresh answer for the read that carries `claim`.
  bool CanAnswer(LeaseClaim claim, const std::optional<LeaseTicket>& ticket) const;
  // Grants the client what the relay still holds, and otherwise makes an offer. A watch needs its `session`, and a
  // ticket that has just been accepted, so that the client misses no notice and the leader knows of the session.
  std::optional<LeaseGrant> DelegateLease(LeaseClaim claim, const std::optional<LeaseTicket>& ticket,
                                          SessionId session = {});

  // Also drops the relay's own leases on those keys, unless another client uses them.
  void HandleReturn(const LeaseReturn& lease_return);
  // For the next commit.
  LeaseReturn TakeReturn() { return holder_.TakeReturn(); }

  Task<Result<LeaseUpdate>> HandleSync(LeaseSync sync);

  // Revokes the clients' leases and then returns its own, so that no writer has to wait until they expire. From then on
  // it grants and renews nothing. HandleSync must stay reachable meanwhile, for the clients' acknowledgements.
  Task<> Close();

 private:
  Task<Result<std::vector<Status>>> RenewFromLeader(std::vector<Empty> waiters, Duration timeout);
  Task<> StartRevocation(std::span<const LeaseRevocation> revocations);
  Task<> WaitForClients(std::vector<RevocationRounds::SharedRound> rounds);
  Task<> FinishNotice(LeaseKey key, SessionId session, Task<> acknowledgements);

  Runtime& runtime_;
  bool is_closed_ = false;
  WaitHistogram acknowledgement_waits_{runtime_, "host_acknowledgement"};
  LeaseGrantor grantor_;
  LeaseHolder holder_;
  Batcher<Empty, Status> renewals_;
};

}  // namespace rowan
