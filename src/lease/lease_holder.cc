#include "lease/lease_holder.h"

#include <algorithm>
#include <atomic>

namespace rowan {
namespace {

constexpr Duration kWatchTimeout = 4s;
constexpr size_t kMaxReturnedKeyCount = 64 * 1024;

std::atomic<uint64_t> last_serial = 0;

// An earlier revocation may wait for a change that waits for this one, as when a watcher's refresh writes a dirty page.
// So one that completes before its turn is also acknowledged by itself.
Task<> AcknowledgeEarly(const LeaseHolder::Sender& sender, LeaseSync acknowledgement, Task<> revocation,
                        Future<Empty> completed) {
  co_await revocation;
  completed.Set({});
  acknowledgement.last_early_number = std::exchange(acknowledgement.received_count, 0);
  std::ignore = co_await sender(acknowledgement, kLeaseDuration);
}

}  // namespace

LeaseHolder::LeaseHolder(Sender sender, RevocationHandler on_revocation)
    : sender_(std::move(sender)), on_revocation_(std::move(on_revocation)) {}

std::optional<LeaseTicket> LeaseHolder::Accept(const std::optional<LeaseGrant>& grant) {
  if (!grant) return std::nullopt;
  if (!id_ || grant->holder != id_ || grant->revocation_count != received_count_ || PrecedesReturn(*grant)) {
    return LeaseTicket{};
  }
  const auto get_serial = [&](LeaseKey key) -> uint64_t {
    if (!key) return 0;
    uint64_t& serial = serials_[key];
    if (serial == 0) serial = ++last_serial;
    return serial;
  };
  return LeaseTicket{grant->keys, get_serial(grant->keys.subject), get_serial(grant->keys.entry)};
}

bool LeaseHolder::Holds(const LeaseTicket& ticket) const {
  const auto has_serial = [&](LeaseKey key, uint64_t serial) {
    const auto found = serials_.find(key);
    return found != serials_.end() && found->second == serial;
  };
  return has_serial(ticket.keys.subject, ticket.subject_serial) &&
         (!ticket.keys.entry || has_serial(ticket.keys.entry, ticket.entry_serial));
}

bool LeaseHolder::PrecedesReturn(const LeaseGrant& grant) const {
  const auto precedes_return_of = [&](LeaseKey key) {
    const auto found = returns_.numbers.find(key);
    return found != returns_.numbers.end() && grant.return_count < found->second;
  };
  return grant.return_count < returns_.min_number || precedes_return_of(grant.keys.subject) ||
         precedes_return_of(grant.keys.entry);
}

void LeaseHolder::Drop(LeaseKey key) {
  if (!id_ || !key || returns_.numbers.size() >= kMaxReturnedKeyCount) return;
  serials_.erase(key);
  const uint64_t number = returns_.count + 1;
  if (std::exchange(returns_.numbers[key], number) != number) returns_.unsent_keys.push_back(key);
}

LeaseReturn LeaseHolder::TakeReturn() {
  if (returns_.unsent_keys.empty()) return {id_};
  return {id_, ++returns_.count, std::exchange(returns_.unsent_keys, {})};
}

// Counting a newer return as lost would be safe too, but a renewal could then overtake it.
uint64_t LeaseHolder::ExpireReturns() {
  const uint64_t expired_count = returns_.min_number = returns_.count_at_last_renewal;
  if (returns_.count < expired_count) TakeReturn();
  absl::erase_if(returns_.numbers, [&](const auto& entry) { return entry.second <= expired_count; });
  returns_.count_at_last_renewal = returns_.count + !returns_.unsent_keys.empty();
  return expired_count;
}

Task<Status> LeaseHolder::Renew() {
  ROWAN_CO_ASSIGN_OR_RETURN(
      const LeaseUpdate update,
      co_await sender_({LeaseSyncKind::kRenew, id_, received_count_, ExpireReturns()}, kLeaseDuration));
  if (update.holder != id_) Reset(update.holder);
  ApplyUpdate(update);
  if (watch_.size() == 0) watch_.Spawn(Watch());
  co_return {};
}

Task<> LeaseHolder::Close() {
  const LeaseSync sync{LeaseSyncKind::kClose, id_};
  if (!id_) co_return;
  Reset(LeaseHolderId());
  std::ignore = co_await sender_(sync, kLeaseDuration);
}

void LeaseHolder::Reset(LeaseHolderId id) {
  watch_.Cancel();
  serials_.clear();
  id_ = id;
  received_count_ = 0;
  returns_ = {};
  // The old grantor gets no acknowledgement, and waits until its leases expire.
  if (on_revocation_) acknowledgements_.Spawn(Acknowledge({}, on_revocation_({kAllLeaseKeys})));
}

void LeaseHolder::ApplyUpdate(const LeaseUpdate& update) {
  if (update.holder != id_ || update.revocation_count <= received_count_) return;
  const uint64_t new_count = update.revocation_count - std::exchange(received_count_, update.revocation_count);
  std::vector<LeaseKey> keys{kAllLeaseKeys};
  if (new_count <= update.revoked_keys.size()) {
    keys.assign(update.revoked_keys.end() - static_cast<ptrdiff_t>(new_count), update.revoked_keys.end());
  }
  for (const LeaseKey key : keys) {
    if (key == kAllLeaseKeys) serials_.clear();
    serials_.erase(key);
  }
  std::optional<Task<>> revocation;
  if (on_revocation_) revocation = on_revocation_(std::move(keys));
  const LeaseSync acknowledgement{.kind = LeaseSyncKind::kAcknowledge,
                                  .holder = id_,
                                  .received_count = received_count_,
                                  .first_early_number = received_count_ - new_count + 1};
  acknowledgements_.Spawn(Acknowledge(acknowledgement, std::move(revocation)));
}

Task<> LeaseHolder::Acknowledge(LeaseSync acknowledgement, std::optional<Task<>> revocation) {
  TaskGroup early_acknowledgement;
  if (revocation) {
    const Future<Empty> completed;
    if (acknowledgement.holder && acknowledgement_order_.available() == 0) {
      early_acknowledgement.Spawn(
          AcknowledgeEarly(sender_, acknowledgement, *std::exchange(revocation, std::nullopt), completed));
    }
    const Semaphore::Permit turn = co_await acknowledgement_order_.Acquire();
    if (revocation) {
      co_await *revocation;
    } else {
      co_await completed.Get();
    }
  }
  acknowledgement.first_early_number = 0;
  // If it is lost, the grantor waits until the leases expire.
  if (acknowledgement.holder) std::ignore = co_await sender_(acknowledgement, kLeaseDuration);
}

// It ends at the first error; the next renewal starts it again.
Task<> LeaseHolder::Watch() {
  while (true) {
    const Result<LeaseUpdate> update = co_await sender_({LeaseSyncKind::kWatch, id_, received_count_}, kWatchTimeout);
    if (!update.ok()) co_return;
    ApplyUpdate(*update);
  }
}

}  // namespace rowan
