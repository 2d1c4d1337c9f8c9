#include "lease/lease_holder.h"

#include <algorithm>
#include <array>
#include <atomic>

#include "lease/lease_keys.h"

namespace rowan {
namespace {

constexpr Duration kWatchTimeout = 4s;
constexpr size_t kMaxReturnedKeyCount = 64 * 1024;
// A grant that more revocations have overtaken is refused without a look at their keys.
constexpr size_t kMaxCrossingRevocationCount = 256;

std::atomic<uint64_t> last_serial = 0;

}  // namespace

LeaseHolder::LeaseHolder(Runtime& runtime, Sender sender, RevocationHandler on_revocation, LeaseHolderOptions options)
    : runtime_(runtime), sender_(std::move(sender)), on_revocation_(std::move(on_revocation)), options_(options) {}

std::optional<LeaseTicket> LeaseHolder::Accept(const std::optional<LeaseGrant>& grant) {
  if (!grant) return std::nullopt;
  if (!id_ || grant->holder != id_ || PrecedesRevocation(*grant) || PrecedesReturn(*grant)) {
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

// A grant that has overtaken a revocation is accepted. If that is of the same key, it ends the new lease too.
bool LeaseHolder::PrecedesRevocation(const LeaseGrant& grant) const {
  if (grant.revocation_count >= revocations_.received_count) return false;
  const uint64_t count = revocations_.received_count - grant.revocation_count;
  const std::deque<LeaseKey>& keys = revocations_.last_keys;
  return count > keys.size() || std::any_of(keys.end() - static_cast<ptrdiff_t>(count), keys.end(), [&](LeaseKey key) {
           return key == kAllLeaseKeys || key == grant.keys.subject || key == grant.keys.entry;
         });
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
  if (!id_ || !key || IsTreeKey(key) || returns_.numbers.size() >= kMaxReturnedKeyCount) return;
  const bool was_held = serials_.erase(key) > 0;
  const uint64_t number = returns_.count + 1;
  if (std::exchange(returns_.numbers[key], number) != number || was_held) returns_.unsent_keys.push_back(key);
}

void LeaseHolder::DropWatch(LeaseKey key) {
  Drop(key);
  serials_.erase(key);  // Also if the return has no room, because nobody has applied the notice.
  returns_.has_unsent_watch = true;
}

void LeaseHolder::RestrictWatch(LeaseKey key, SessionId session) {
  if (!Holds(key) || returns_.numbers.size() >= kMaxReturnedKeyCount) return;
  returns_.numbers[key] = returns_.count + 1;
  returns_.unsent_watchers.push_back({key, session});
  returns_.has_unsent_watch = true;
}

// A SoleWatcher must not follow with a later return, because grants to other sessions are accepted from this one on.
LeaseReturn LeaseHolder::TakeReturn(size_t max_key_count) {
  if (!returns_.HasUnsent()) return {id_};
  std::vector<LeaseKey>& keys = returns_.unsent_keys;
  keys.erase(keys.begin(), keys.end() - static_cast<ptrdiff_t>(std::min(keys.size(), max_key_count)));
  returns_.unsent_watchers.clear();
  returns_.has_unsent_watch = false;
  return {id_, ++returns_.count, std::exchange(keys, {})};
}

// Counting a newer return as lost would be safe too, but a renewal could then overtake it.
uint64_t LeaseHolder::ExpireReturns() {
  const uint64_t expired_count = returns_.min_number = returns_.count_at_last_renewal;
  if (returns_.count < expired_count) TakeReturn();
  absl::erase_if(returns_.numbers, [&](const auto& entry) { return entry.second <= expired_count; });
  returns_.count_at_last_renewal = returns_.count + returns_.HasUnsent();
  return expired_count;
}

Task<Status> LeaseHolder::Renew() {
  LeaseSync sync{LeaseSyncKind::kRenew, id_, revocations_.received_count, ExpireReturns()};
  if (!revocations_.running_numbers.empty()) sync.first_running_number = *revocations_.running_numbers.begin();
  ROWAN_CO_ASSIGN_OR_RETURN(const LeaseUpdate update, co_await sender_(std::move(sync), kLeaseDuration));
  if (update.holder != id_) Reset(update.holder);
  revocations_.accepts_acknowledging_polls = update.accepts_acknowledging_polls;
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

void LeaseHolder::CancelAcknowledgements() {
  handlers_.Cancel();
  revocations_.running_numbers.clear();
}

void LeaseHolder::Reset(LeaseHolderId id) {
  watch_.Cancel();
  is_poll_delayed_ = false;
  serials_.clear();
  id_ = id;
  revocations_ = {};
  returns_ = {};
  // The old grantor gets no acknowledgement, and waits until its leases expire.
  if (on_revocation_) handlers_.Spawn(on_revocation_(std::array{LeaseRevocation{kAllLeaseKeys}}));
}

void LeaseHolder::ApplyUpdate(const LeaseUpdate& update) {
  if (update.holder != id_ || update.revocation_count <= revocations_.received_count) return;
  const uint64_t last_number = update.revocation_count;
  const uint64_t first_number = std::exchange(revocations_.received_count, last_number) + 1;
  const uint64_t new_count = last_number - first_number + 1;
  const bool is_complete = new_count <= update.revoked_keys.size();
  std::vector<LeaseRevocation> revocations;
  if (is_complete) {
    for (const LeaseKey key : std::span(update.revoked_keys).last(new_count)) {
      revocations.push_back({IsTreeKey(key) ? kAllLeaseKeys : key});
    }
    for (const WatchNotice& notice : update.notices) {
      if (notice.number - first_number < new_count) revocations[notice.number - first_number].notice = notice;
    }
  } else {
    revocations.push_back({kAllLeaseKeys});
    revocations_.last_keys.clear();
  }
  for (const auto& [key, notice] : revocations) {
    if (key == kAllLeaseKeys) serials_.clear();
    if (!notice) serials_.erase(key);
    if (revocations_.last_keys.size() == kMaxCrossingRevocationCount) revocations_.last_keys.pop_front();
    revocations_.last_keys.push_back(key);
  }
  if (!options_.acknowledges_separately || !is_complete) return StartHandler(first_number, last_number, revocations);
  for (size_t index = 0; index < revocations.size(); ++index) {
    StartHandler(first_number + index, first_number + index, std::span(revocations).subspan(index, 1));
  }
}

void LeaseHolder::StartHandler(uint64_t first_number, uint64_t last_number,
                               std::span<const LeaseRevocation> revocations) {
  revocations_.running_numbers.insert(first_number);
  handlers_.Spawn(RunHandler(id_, first_number, last_number,
                             on_revocation_ ? std::optional(on_revocation_(revocations)) : std::nullopt));
}

Task<> LeaseHolder::RunHandler(LeaseHolderId id, uint64_t first_number, uint64_t last_number,
                               std::optional<Task<>> handler) {
  if (handler) co_await *handler;
  if (id != id_) co_return;
  revocations_.running_numbers.erase(first_number);
  revocations_.unsent_ranges.emplace_back(first_number, last_number);
  handler_completed_.NotifyAll();
  if (!is_poll_delayed_) StartAcknowledgement();
}

// An earlier revocation may wait for a silent client, or for a change that waits for a later revocation. So one that
// completes before its turn is acknowledged by its number.
LeaseSync LeaseHolder::MakeSync(LeaseSyncKind kind) {
  const auto& running_numbers = revocations_.running_numbers;
  const uint64_t completed_count = running_numbers.empty() ? revocations_.received_count : *running_numbers.begin() - 1;
  const bool is_poll = kind == LeaseSyncKind::kWatch;
  LeaseSync sync{kind, id_, is_poll ? revocations_.received_count : completed_count};
  if (is_poll && (!revocations_.accepts_acknowledging_polls || revocations_.unsent_ranges.empty())) return sync;
  sync.completed_count = completed_count;
  for (const auto& [first_number, last_number] : std::exchange(revocations_.unsent_ranges, {})) {
    if (last_number <= completed_count) continue;
    // A grantor of release 0.4 knows only this range.
    if (sync.first_early_number == 0) sync.first_early_number = first_number;
    if (sync.last_early_number == 0 || sync.last_early_number + 1 == first_number) {
      sync.last_early_number = last_number;
    } else {
      for (uint64_t number = first_number; number <= last_number; ++number) sync.early_numbers.push_back(number);
    }
  }
  if (returns_.has_unsent_watch) {
    sync.sole_watchers = returns_.unsent_watchers;
    sync.lease_return = TakeReturn();
  }
  return sync;
}

void LeaseHolder::StartAcknowledgement() {
  if (!std::exchange(is_acknowledgement_scheduled_, true)) acknowledgements_.Spawn(SendAcknowledgement());
}

Task<> LeaseHolder::SendAcknowledgement() {
  co_await runtime_.WaitForEndOfTurn();
  is_acknowledgement_scheduled_ = false;
  if (revocations_.unsent_ranges.empty()) co_return;
  // If it is lost, the grantor waits until the leases expire.
  std::ignore = co_await sender_(MakeSync(LeaseSyncKind::kAcknowledge), kLeaseDuration);
}

// It ends at the first error; the next renewal starts it again.
Task<> LeaseHolder::Watch() {
  while (true) {
    const Result<LeaseUpdate> update = co_await sender_(MakeSync(LeaseSyncKind::kWatch), kWatchTimeout);
    if (!update.ok()) co_return;
    const uint64_t old_count = revocations_.received_count;
    ApplyUpdate(*update);
    if (!revocations_.accepts_acknowledging_polls || options_.max_poll_delay == Duration::zero() ||
        revocations_.received_count == old_count) {
      continue;
    }
    is_poll_delayed_ = true;
    co_await WaitUntil(runtime_, handler_completed_, runtime_.Now() + options_.max_poll_delay);
    is_poll_delayed_ = false;
  }
}

}  // namespace rowan
