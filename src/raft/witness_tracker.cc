#include "raft/witness_tracker.h"

#include <fmt/ranges.h>

#include <algorithm>

namespace rowan {
namespace {

// The leader notices within this time that a witness has failed or lost its record, and brings an old one up to date.
constexpr Duration kProbeInterval = 1s;
constexpr Duration kRetryInterval = 100ms;

}  // namespace

std::string FormatAddresses(const WitnessConfig& config) {
  std::vector<Address> addresses;
  addresses.reserve(config.current.size());
  for (const Witness& witness : config.current) addresses.push_back(witness.store.address);
  return fmt::to_string(fmt::join(addresses, ", "));
}

void WitnessTracker::Call(const GroupMember& store, Term term, LogPosition position, bool is_urgent) {
  StoreState& state = states_[store.node];
  if (state.is_call_pending) return;
  const bool has_news = term > state.requested_term || (is_urgent && position > state.flushed_position);
  const Duration interval = state.has_failed ? kRetryInterval : has_news ? Duration() : kProbeInterval;
  if (state.completion_time && now_ < *state.completion_time + interval) return;
  state.is_call_pending = true;
  calls_.push_back({store.address, {group_, store.node, term, position}});
}

void WitnessTracker::Call(const WitnessConfig& config, Term term, LogPosition position, bool is_urgent) {
  for (const std::vector<Witness>* list : {&config.current, &config.previous}) {
    for (const Witness& witness : *list) Call(witness.store, term, position, is_urgent);
  }
}

void WitnessTracker::CompleteCall(const WitnessRequest& request, const Result<WitnessResponse>& response) {
  StoreState& state = states_[request.receiver];
  if (response.ok() && response->disk != state.response.disk) state = {};
  state.is_call_pending = false;
  state.has_failed = !response.ok();
  state.completion_time = now_;
  if (!response.ok()) return;
  state.requested_term = request.term;
  state.response = *response;
  if (response->term < request.term) state.voted_term = request.term;
  if (response->term <= request.term) state.flushed_position = std::max(state.flushed_position, request.position);
}

auto WitnessTracker::FindState(const Witness& witness) const -> const StoreState* {
  const auto found = states_.find(witness.store.node);
  return found != states_.end() && witness.disk && found->second.response.disk == witness.disk ? &found->second
                                                                                               : nullptr;
}

bool WitnessTracker::HasQuorum(const WitnessConfig& config,
                               const std::function<bool(const Witness&)>& predicate) const {
  const auto has_majority = [&](const std::vector<Witness>& list) {
    return list.empty() || 2 * std::ranges::count_if(list, predicate) > std::ssize(list);
  };
  return options_.ignores_witnesses || (has_majority(config.current) && has_majority(config.previous));
}

bool WitnessTracker::HasQuorumResponded(const WitnessConfig& config) const {
  return HasQuorum(config, [&](const Witness& witness) { return FindState(witness) != nullptr; });
}

bool WitnessTracker::HasVoted(const Witness& witness, Term term, LogPosition last) const {
  const StoreState* state = FindState(witness);
  return state != nullptr && state->voted_term == term && state->response.position <= last;
}

bool WitnessTracker::HasQuorumVoted(const WitnessConfig& config, Term term, LogPosition last) const {
  return HasQuorum(config, [&](const Witness& witness) { return HasVoted(witness, term, last); });
}

bool WitnessTracker::MayQuorumVote(const WitnessConfig& config, Term term, LogPosition last) const {
  return HasQuorum(config, [&](const Witness& witness) {
    const auto found = states_.find(witness.store.node);
    return HasVoted(witness, term, last) || found == states_.end() ||
           (!IsSilent(witness) && found->second.requested_term < term);
  });
}

LogIndex WitnessTracker::GetQuorumIndex(const WitnessConfig& config, LogPosition limit) const {
  const auto is_flushed = [&](LogPosition position) {
    return HasQuorum(config, [&](const Witness& witness) {
      const StoreState* state = FindState(witness);
      return state != nullptr && state->flushed_position >= position;
    });
  };
  if (is_flushed(limit)) return limit.index;
  LogIndex index;
  for (const auto& [node, state] : states_) {
    const LogPosition position = state.flushed_position;
    if (position.term == limit.term && position.index > index && is_flushed(position)) index = position.index;
  }
  return index;
}

bool WitnessTracker::IsSilent(const Witness& witness) const {
  const auto found = states_.find(witness.store.node);
  if (found == states_.end() || !found->second.completion_time) return false;
  return found->second.has_failed || FindState(witness) == nullptr;
}

bool WitnessTracker::IsQuorumSilent(const WitnessConfig& config) const {
  return !HasQuorum(config, [&](const Witness& witness) { return !IsSilent(witness); });
}

std::optional<WitnessConfig> WitnessTracker::PlanChange(const WitnessConfig& config,
                                                        const std::vector<GroupMember>& desired, Term term) const {
  if (!config.previous.empty()) return WitnessConfig{config.current};
  std::vector<Witness> next;
  for (const GroupMember& store : desired) {
    const auto found = states_.find(store.node);
    if (found == states_.end() || (!found->second.has_failed && found->second.requested_term != term)) {
      return std::nullopt;
    }
    const auto listed =
        std::ranges::find(config.current, store.node, [](const Witness& witness) { return witness.store.node; });
    const DiskId listed_disk = listed == config.current.end() ? DiskId() : listed->disk;
    next.push_back({store, found->second.has_failed ? listed_disk : found->second.response.disk});
  }
  const auto count_silent = [&](const std::vector<Witness>& list) {
    return std::ranges::count_if(list, [&](const Witness& witness) { return IsSilent(witness); });
  };
  // No witness that answers is given up for one that does not.
  if (2 * count_silent(next) >= std::ssize(next) || std::ranges::is_permutation(next, config.current) ||
      (!config.current.empty() && count_silent(next) > count_silent(config.current))) {
    return std::nullopt;
  }
  return WitnessConfig{std::move(next), config.current};
}

}  // namespace rowan
