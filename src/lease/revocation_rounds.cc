#include "lease/revocation_rounds.h"

#include <algorithm>

namespace rowan {

bool RevocationRounds::Round::IsComplete(TimePoint now) const {
  return std::ranges::none_of(deadlines, [now](TimePoint deadline) { return deadline > now; });
}

RevocationRounds::SharedRound RevocationRounds::StartRound(LeaseKey key, LeaseKey scope, bool is_notice) {
  return std::make_shared<Round>(key, scope, is_notice, next_number_++, runtime_.Now() + kMaxAcknowledgementDelay);
}

RevocationRounds::Slot RevocationRounds::AddSlot(const SharedRound& round, TimePoint deadline) {
  if (round->open_slot_count++ == 0) rounds_.emplace(std::pair(round->key, round->number), round);
  round->deadlines.push_back(deadline);
  return {round, round->deadlines.size() - 1};
}

void RevocationRounds::ExtendSlot(const Slot& slot, TimePoint deadline) {
  TimePoint& current = slot.round->deadlines[slot.index];
  if (current > runtime_.Now()) current = std::max(current, std::min(deadline, slot.round->max_deadline));
}

void RevocationRounds::EndSlot(const Slot& slot) {
  Round& round = *slot.round;
  round.deadlines[slot.index] = TimePoint::min();
  if (--round.open_slot_count == 0) rounds_.erase({round.key, round.number});
  // Once a holder has been silent until its deadline, the count no longer shows when the round is complete.
  if (round.open_slot_count == 0 || (round.has_expired_slot && round.IsComplete(runtime_.Now()))) {
    round.acknowledged.NotifyAll();
  }
}

std::vector<RevocationRounds::SharedRound> RevocationRounds::ListRounds(std::span<const LeaseKey> keys,
                                                                        RoundRange range) const {
  std::vector<SharedRound> rounds;
  if (rounds_.empty() || keys.empty()) return rounds;
  const TimePoint now = runtime_.Now();
  const auto append_if_incomplete = [&](const SharedRound& round) {
    if (round->number < range.end && (round->number >= range.begin || !round->is_notice) && !round->IsComplete(now)) {
      rounds.push_back(round);
    }
  };
  if (std::ranges::count(keys, kAllLeaseKeys) > 0) {
    for (const auto& [id, round] : rounds_) append_if_incomplete(round);
    return rounds;
  }
  const auto append_rounds_of = [&](LeaseKey key) {
    for (auto next = rounds_.lower_bound({key, 0}); next != rounds_.end() && next->first.first == key; ++next) {
      append_if_incomplete(next->second);
    }
  };
  append_rounds_of(kAllLeaseKeys);
  for (const LeaseKey key : keys) append_rounds_of(key);
  return rounds;
}

std::vector<RevocationRounds::SharedRound> RevocationRounds::ListRoundsOfScope(LeaseKey scope) const {
  std::vector<SharedRound> rounds;
  for (const auto& [id, round] : rounds_) {
    if (round->scope == scope || round->key == kAllLeaseKeys) rounds.push_back(round);
  }
  return rounds;
}

// It wakes at the deadlines of silent holders, and not for every acknowledgement.
Task<> RevocationRounds::WaitForRounds(std::vector<SharedRound> rounds) {
  for (const SharedRound& round : rounds) {
    for (TimePoint now = runtime_.Now(); !round->IsComplete(now); now = runtime_.Now()) {
      TimePoint next_deadline = TimePoint::max();
      for (const TimePoint deadline : round->deadlines) {
        if (deadline > now) next_deadline = std::min(next_deadline, deadline);
        round->has_expired_slot |= deadline <= now && deadline != TimePoint::min();
      }
      co_await WaitUntil(runtime_, round->acknowledged, next_deadline);
    }
  }
}

}  // namespace rowan
