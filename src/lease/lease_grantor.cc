#include "lease/lease_grantor.h"

#include <algorithm>

#include "lease/renewal_intervals.h"

namespace rowan {
namespace {

constexpr size_t kMaxHolderCount = 32 * 1024;
constexpr size_t kEvictedKeyCount = 1024;
// About a millisecond of work.
constexpr size_t kRevocationsPerStep = 2048;
// With a notice for each, they still fit into one message.
constexpr size_t kMaxKeysPerUpdate = 128 * 1024;
constexpr Duration kMaxWatchDuration = 2s;
// A holder that renews within this time after its leases have expired keeps them.
constexpr Duration kHolderRetention = 5s;

}  // namespace

LeaseGrantor::LeaseGrantor(Runtime& runtime, HolderKind holder_kind, size_t max_lease_count)
    : runtime_(runtime),
      holder_kind_(holder_kind),
      max_lease_count_(max_lease_count),
      grant_count_(runtime.metrics().GetValue("lease_grants_total")),
      revocation_count_(runtime.metrics().GetValue("lease_revocations_total")),
      notice_count_(runtime.metrics().GetValue("lease_notices_total")) {}

const LeaseGrantor::KeyState* LeaseGrantor::FindKey(LeaseKey key) const {
  const KeyTable& table = key_tables_[key.value() % kKeyTableCount];
  const auto found = table.find(key);
  return found != table.end() ? &found->second : nullptr;
}

LeaseGrant LeaseGrantor::Grant(LeaseHolderId id, LeaseKeys keys, LeaseKey scope, SessionId session) {
  const auto found = holders_.find(id);
  if (found == holders_.end()) return {};
  Holder& holder = found->second;
  const bool is_holder_full = holder.keys.size() + holder.undelivered.size() >= max_lease_count_ / 4;
  if (is_holder_full || lease_count_ >= max_lease_count_) {
    const auto count_keys = [](const auto& entry) { return entry.second.keys.size(); };
    Holder& victim = is_holder_full ? holder : std::ranges::max_element(holders_, {}, count_keys)->second;
    if (victim.undelivered.size() < kEvictedKeyCount) EvictKeys(victim);
    return {};
  }
  for (const LeaseKey key : {keys.subject, keys.entry}) {
    // After a collision of two hashes, the revocation of one scope would miss the key.
    if (const KeyState* state = FindKey(key); state != nullptr && state->scope != scope) return {};
  }
  for (const LeaseKey key : {keys.subject, keys.entry}) {
    if (key) AddLease(holder, key, scope, session);
  }
  ++grant_count_;
  return LeaseGrant{id, holder.revocation_count, keys, holder.return_count};
}

void LeaseGrantor::AddLease(Holder& holder, LeaseKey key, LeaseKey scope, SessionId session) {
  const auto [entry, is_new_key] = GetKeyTable(key).try_emplace(key, scope);
  if (is_new_key && scope) scopes_[scope].insert(key);
  auto& leases = entry->second.leases;
  const auto [held, is_new_lease] = holder.keys.try_emplace(key, leases.size());
  if (is_new_lease) {
    leases.push_back({&holder, session});
    ++lease_count_;
  } else if (SessionId& watcher = leases[held->second].session; watcher != session) {
    watcher = holder_kind_ == HolderKind::kClient ? session : SessionId();
  }
}

void LeaseGrantor::RemoveLease(Holder& holder, LeaseKey key) {
  const auto held = holder.keys.find(key);
  if (held == holder.keys.end()) return;
  KeyState& state = GetKeyTable(key).at(key);
  const uint32_t index = held->second;
  state.leases[index] = state.leases.back();
  state.leases[index].holder->keys.at(key) = index;
  state.leases.pop_back();
  holder.keys.erase(held);
  --lease_count_;
  if (state.leases.empty()) EraseKey(key, state.scope);
}

void LeaseGrantor::EraseKey(LeaseKey key, LeaseKey scope) {
  GetKeyTable(key).erase(key);
  if (!scope) return;
  const auto members = scopes_.find(scope);
  members->second.erase(key);
  if (members->second.empty()) scopes_.erase(members);
}

// Revoking kAllLeaseKeys instead would make every change wait for this holder. Keys are hashes, so a run of them from a
// random start is a random sample.
void LeaseGrantor::EvictKeys(Holder& holder) {
  const LeaseKey start(runtime_.GetRandom());
  for (size_t count = 0; count < kEvictedKeyCount && !holder.keys.empty(); ++count) {
    const auto next = holder.keys.lower_bound(start);
    const LeaseKey key = (next != holder.keys.end() ? next : holder.keys.begin())->first;
    SendRevocation(holder, rounds_.StartRound(key, FindKey(key)->scope, /*is_notice=*/false));
    RemoveLease(holder, key);
  }
}

void LeaseGrantor::HandleReturn(const LeaseReturn& lease_return, std::span<const SoleWatcher> sole_watchers) {
  const auto found = holders_.find(lease_return.holder);
  if (found == holders_.end() || lease_return.number <= found->second.return_count) return;
  Holder& holder = found->second;
  holder.return_count = lease_return.number;
  for (const LeaseKey key : lease_return.keys) RemoveLease(holder, key);
  for (const auto& [key, session] : sole_watchers) {
    if (const auto held = holder.keys.find(key); held != holder.keys.end()) {
      GetKeyTable(key).at(key).leases[held->second].session = session;
    }
  }
}

bool LeaseGrantor::IsWatchedByOthers(LeaseKey key, SessionId session) const {
  const KeyState* state = FindKey(key);
  const auto is_other = [session](const Lease& lease) { return !session || lease.session != session; };
  return (state != nullptr && std::ranges::any_of(state->leases, is_other)) || rounds_.IsRevoking(key);
}

bool LeaseGrantor::Revoke(LeaseKey key) {
  if (key == kAllLeaseKeys) {
    RevokeAllKeys();
    return true;
  }
  const KeyState* state = FindKey(key);
  if (state == nullptr) return false;
  const RevocationRounds::SharedRound round = rounds_.StartRound(key, state->scope, /*is_notice=*/false);
  for (const Lease& lease : state->leases) {
    lease.holder->keys.erase(key);
    SendRevocation(*lease.holder, round);
  }
  lease_count_ -= state->leases.size();
  EraseKey(key, state->scope);
  return true;
}

void LeaseGrantor::RevokeAllKeys() {
  const RevocationRounds::SharedRound round = rounds_.StartRound(kAllLeaseKeys, LeaseKey(), /*is_notice=*/false);
  for (auto& [id, holder] : holders_) {
    if (!std::exchange(holder.keys, {}).empty()) SendRevocation(holder, round);
  }
  removed_holders_.clear();
  key_tables_ = {};
  scopes_.clear();
  lease_count_ = 0;
}

// The cursor passes each key once, so keys that are granted again meanwhile cannot keep it from ending.
Task<> LeaseGrantor::RevokeScope(LeaseKey scope) {
  size_t step_cost = 0;
  for (LeaseKey cursor;;) {
    const auto members = scopes_.find(scope);
    if (members == scopes_.end()) co_return;
    const auto next = members->second.upper_bound(cursor);
    if (next == members->second.end()) co_return;
    cursor = *next;
    step_cost += FindKey(cursor)->leases.size();
    Revoke(cursor);
    if (step_cost < kRevocationsPerStep) continue;
    step_cost = 0;
    co_await runtime_.Yield();
  }
}

void LeaseGrantor::Notify(LeaseKey key, const WatchNotice& notice) {
  const KeyState* state = FindKey(key);
  if (state == nullptr) return;
  const RevocationRounds::SharedRound round = rounds_.StartRound(key, state->scope, /*is_notice=*/true);
  const auto shared_notice = std::make_shared<const WatchNotice>(notice);
  const TimePoint now = runtime_.Now();
  std::vector<Holder*> silent_holders;
  for (const auto& [holder, session] : state->leases) {
    if (session && session == notice.session) continue;
    const bool is_silent = holder->expiry_time <= now || holder->undelivered.size() >= kMaxKeysPerUpdate;
    SendRevocation(*holder, round, is_silent ? nullptr : shared_notice);
    if (is_silent) silent_holders.push_back(holder);
  }
  for (Holder* holder : silent_holders) RemoveLease(*holder, key);
}

void LeaseGrantor::SendRevocation(Holder& holder, const RevocationRounds::SharedRound& round,
                                  std::shared_ptr<const WatchNotice> notice) {
  ++(notice != nullptr ? notice_count_ : revocation_count_);
  holder.undelivered.push_back({round->key, std::move(notice)});
  ++holder.revocation_count;
  if (holder.expiry_time > runtime_.Now()) {
    holder.slots.emplace_hint(holder.slots.end(), holder.revocation_count, rounds_.AddSlot(round, holder.expiry_time));
  }
  holder.revoked.NotifyAll();
}

Task<Result<LeaseUpdate>> LeaseGrantor::HandleSync(LeaseSync sync) {
  if (sync.kind == LeaseSyncKind::kRenew) co_return Renew(sync);
  auto found = holders_.find(sync.holder);
  if (found != holders_.end()) HandleAcknowledgement(found->second, sync);
  if (found != holders_.end() && sync.kind == LeaseSyncKind::kWatch &&
      sync.received_count == found->second.revocation_count) {
    co_await WaitUntil(runtime_, found->second.revoked, runtime_.Now() + kMaxWatchDuration);
    found = holders_.find(sync.holder);
  }
  if (found == holders_.end()) co_return MakeError(ErrorCode::kStale, "lease holder is unknown");
  if (sync.kind == LeaseSyncKind::kWatch) co_return MakeUpdate(found->second, sync.received_count);
  if (sync.kind == LeaseSyncKind::kClose) RemoveHolder(sync.holder);
  co_return LeaseUpdate{};
}

void LeaseGrantor::HandleAcknowledgement(Holder& holder, const LeaseSync& sync) {
  ForgetDeliveredKeys(holder, sync.received_count);
  EndSlots(holder, 0, sync.kind == LeaseSyncKind::kAcknowledge ? sync.received_count : sync.completed_count);
  EndSlots(holder, sync.first_early_number, sync.last_early_number);
  for (const uint64_t number : sync.early_numbers) EndSlots(holder, number, number);
  if (sync.lease_return.holder == holder.id) HandleReturn(sync.lease_return, sync.sole_watchers);
}

void LeaseGrantor::EndSlots(Holder& holder, uint64_t first_number, uint64_t last_number) {
  for (auto slot = holder.slots.lower_bound(first_number); slot != holder.slots.end() && slot->first <= last_number;) {
    rounds_.EndSlot(slot->second);
    slot = holder.slots.erase(slot);
  }
}

void LeaseGrantor::RecordRenewal(const LeaseSync& sync) {
  const auto found = holders_.find(sync.holder);
  if (found == holders_.end()) return;
  Holder& holder = found->second;
  const TimePoint now = runtime_.Now();
  const Duration interval = now - std::exchange(holder.renewal_time, now).value_or(now);
  holder.expiry_time =
      now + kLeaseDuration - kRenewalInterval + std::clamp(interval, kRenewalInterval, kIdleRenewalInterval);
  const auto extend_slots = [&](uint64_t first_number, uint64_t last_number) {
    for (auto slot = holder.slots.lower_bound(first_number); slot != holder.slots.end() && slot->first <= last_number;
         ++slot) {
      rounds_.ExtendSlot(slot->second, holder.expiry_time);
    }
  };
  if (sync.first_running_number != 0) extend_slots(sync.first_running_number, sync.received_count);
  // A revocation that has crossed this renewal is extended only once, because the holder may receive nothing.
  const uint64_t previous_count = std::exchange(holder.count_at_renewal, holder.revocation_count);
  extend_slots(std::max(previous_count, sync.received_count) + 1, holder.revocation_count);
}

Result<LeaseUpdate> LeaseGrantor::Renew(const LeaseSync& sync) {
  const TimePoint now = runtime_.Now();
  if (now >= next_sweep_time_) {
    next_sweep_time_ = now + kLeaseDuration;
    for (auto next = holders_.begin(); next != holders_.end();) {
      const auto& [id, holder] = *next++;
      if (holder.expiry_time + kHolderRetention < now) RemoveHolder(id);
    }
  }
  const bool is_known = holders_.contains(sync.holder);
  if (!is_known && holders_.size() >= kMaxHolderCount) {
    return MakeError(ErrorCode::kBusy, "{} lease holders", holders_.size());
  }
  const LeaseHolderId id = is_known ? sync.holder : LeaseHolderId(runtime_.GetRandom() | 1);
  Holder& holder = holders_.try_emplace(id, id).first->second;
  holder.expiry_time = std::max(holder.expiry_time, now + kLeaseDuration);
  if (is_known) holder.return_count = std::max(holder.return_count, sync.lost_return_count);
  // Their acknowledgements may have been lost.
  while (!holder.slots.empty()) {
    const auto& [number, slot] = *holder.slots.begin();
    if (slot.round->deadlines[slot.index] > now) break;
    EndSlots(holder, number, number);
  }
  return MakeUpdate(holder, is_known ? sync.received_count : 0);
}

void LeaseGrantor::ForgetDeliveredKeys(Holder& holder, uint64_t received_count) {
  while (!holder.undelivered.empty() && holder.revocation_count - holder.undelivered.size() < received_count) {
    holder.undelivered.pop_front();
  }
}

LeaseUpdate LeaseGrantor::MakeUpdate(Holder& holder, uint64_t received_count) {
  ForgetDeliveredKeys(holder, received_count);
  LeaseUpdate update{holder.id, holder.revocation_count};
  update.accepts_acknowledging_polls = true;
  if (holder.undelivered.size() > kMaxKeysPerUpdate) return update;
  uint64_t number = holder.revocation_count - holder.undelivered.size();
  for (const auto& [key, notice] : holder.undelivered) {
    update.revoked_keys.push_back(key);
    ++number;
    if (notice != nullptr) update.notices.emplace_back(*notice).number = number;
  }
  return update;
}

void LeaseGrantor::RemoveAllHolders() {
  while (!holders_.empty()) RemoveHolder(holders_.begin()->first);
}

void LeaseGrantor::RemoveHolder(LeaseHolderId id) {
  const auto found = holders_.find(id);
  Holder& holder = found->second;
  EndSlots(holder, 0, UINT64_MAX);
  holder.revoked.NotifyAll();
  holder.expiry_time = TimePoint::min();
  removed_holders_.push_back(holders_.extract(found));
  FreeRemovedLeases();
  if (freeing_.size() == 0) freeing_.Spawn(FreeRemovedLeasesInSteps());
}

void LeaseGrantor::FreeRemovedLeases() {
  for (; !removed_holders_.empty(); removed_holders_.pop_front()) {
    for (Holder& holder = removed_holders_.front().mapped(); !holder.keys.empty(); ++freed_lease_count_) {
      if (freed_lease_count_ == kRevocationsPerStep) return;
      RemoveLease(holder, holder.keys.rbegin()->first);
    }
  }
}

Task<> LeaseGrantor::FreeRemovedLeasesInSteps() {
  while (freed_lease_count_ > 0) {
    co_await runtime_.Yield();
    freed_lease_count_ = 0;
    FreeRemovedLeases();
  }
}

}  // namespace rowan
