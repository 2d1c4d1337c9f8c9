#include "meta/shard/commit_leases.h"

#include <map>

#include "meta/shard/tree_leases.h"
#include "meta/snapshots/transaction_worker.h"

namespace rowan {

MutationKeys ListMutationKeys(ShardState& state, const LeaseAuthority& leases, const std::vector<Mutation>& mutations,
                              bool may_have_applied) {
  bool skips_child = false;
  const auto find_child = [&](VolumeId volume, const LookupQuery& lookup) {
    return skips_child ? InodeId() : state.queries().FindChild(volume, lookup.directory, lookup.name);
  };
  const auto has_existing_name = [](const Mutation& mutation) {
    return std::holds_alternative<RemoveEntry>(mutation.operation) ||
           std::holds_alternative<RenameEntry>(mutation.operation);
  };
  if (std::ranges::any_of(mutations, has_existing_name)) state.queries().PrefetchNames(mutations);
  MutationKeys keys;
  keys.end_indexes.reserve(mutations.size());
  for (const Mutation& mutation : mutations) {
    // A create fails if its name exists, and then changes nothing.
    skips_child = !may_have_applied && std::holds_alternative<CreateInode>(mutation.operation);
    AppendChangedKeys(mutation, find_child, keys.all.keys);
    if (leases.MayHaveTreeLeases(mutation.volume)) AppendTreeKeys(state, mutation, keys.all.keys);
    const size_t key_count = keys.all.keys.size();
    AppendAbortedKeys(state, mutation, keys.all.keys);
    // The root of a transaction is behind its id, as an inode is behind a name.
    if (keys.all.keys.size() > key_count) keys.all.name_keys.push_back(keys.all.keys.back());
    AppendNameKeys(mutation, keys.all.name_keys);
    keys.end_indexes.push_back(keys.all.keys.size());
  }
  return keys;
}

bool IsVolumeHeld(ShardState& state, VolumeId volume) {
  const Result<VolumeSummary> summary = state.queries().GetVolumeSummary(volume);
  return summary.ok() && summary->hold.has_value();
}

std::vector<DeferredMutations> DeferBlockedMutations(ShardState& state, LeaseAuthority& leases,
                                                     const MutationKeys& keys, std::vector<Mutation>& mutations) {
  if (mutations.size() < 2) return {};
  // By the held volume and the numbers of the rounds.
  std::map<std::pair<VolumeId, std::vector<uint64_t>>, std::vector<uint32_t>> groups;
  const std::span<const LeaseKey> all_keys = keys.all.keys;
  VolumeId checked_volume;
  bool is_held = false;
  for (uint32_t index = 0; index < mutations.size(); ++index) {
    const Mutation& mutation = mutations[index];
    if (std::exchange(checked_volume, mutation.volume) != mutation.volume) {
      is_held = IsVolumeHeld(state, checked_volume);
    }
    const auto own_keys = all_keys.first(keys.end_indexes[index]).subspan(index > 0 ? keys.end_indexes[index - 1] : 0);
    std::vector<uint64_t> numbers;
    for (const auto& round : leases.StartRevocations(own_keys)) numbers.push_back(round->number);
    for (const auto& round : leases.watches().StartWriteLeaseProbe(mutation)) numbers.push_back(round->number);
    if (is_held || !numbers.empty()) {
      groups[{is_held ? mutation.volume : VolumeId(), std::move(numbers)}].push_back(index);
    }
  }
  if (groups.empty() || groups.begin()->second.size() == mutations.size()) return {};

  std::vector<DeferredMutations> blocked;
  std::vector<bool> is_blocked(mutations.size());
  for (auto& [cause, indexes] : groups) {
    for (const uint32_t index : indexes) is_blocked[index] = true;
    blocked.push_back({std::move(indexes)});
  }
  std::vector<Mutation> ready;
  for (size_t index = 0; index < mutations.size(); ++index) {
    if (!is_blocked[index]) ready.push_back(std::move(mutations[index]));
  }
  mutations = std::move(ready);
  return blocked;
}

void RestoreBlockedMutations(std::vector<DeferredMutations> blocked, CommitResponse& response) {
  if (blocked.empty()) return;
  std::vector<Result<MutationResult>> ready_results = std::exchange(response.mutation_results, {});
  size_t count = ready_results.size();
  for (const DeferredMutations& group : blocked) count += group.indexes.size();
  std::vector<bool> is_blocked(count);
  for (const DeferredMutations& group : blocked) {
    for (const uint32_t index : group.indexes) is_blocked[index] = true;
  }
  std::vector<uint32_t> ready_indexes;
  for (uint32_t index = 0; index < count; ++index) {
    if (is_blocked[index]) {
      response.mutation_results.emplace_back(MakeError(ErrorCode::kUnavailable, "the mutation waits for a lease"));
    } else {
      response.mutation_results.push_back(std::move(ready_results[ready_indexes.size()]));
      ready_indexes.push_back(index);
    }
  }
  for (DeferredMutations& group : response.deferred) {
    for (uint32_t& index : group.indexes) index = ready_indexes[index];
  }
  std::ranges::move(blocked, std::back_inserter(response.deferred));
}

void AddLeasedAnswers(Shard& shard, LeaseAuthority& leases, LeaseHolderId holder,
                      const std::vector<Mutation>& mutations, CommitResponse& response) {
  for (size_t index = 0; index < mutations.size(); ++index) {
    const Mutation& mutation = mutations[index];
    Result<MutationResult>& result = response.mutation_results[index];
    if (!mutation.requests_leases || !result.ok()) continue;
    // Another host has changed the directory within this host's last round trip, and would revoke a lease at once.
    if (const OperationTargets targets = GetProperties(mutation.operation).targets;
        result->previous_directory_version > mutation.floor && !targets.empty()) {
      leases.MarkContended(GetContentKey(mutation.volume, targets.front().inode));
    }
    for (Query& follow_up : ListFollowUpQueries(mutation, *result)) {
      const auto* listing = std::get_if<ReadDirectoryQuery>(&follow_up);
      const LeaseKey names_key = listing != nullptr ? GetNamesKey(mutation.volume, listing->directory) : LeaseKey();
      if (names_key && leases.IsContended(names_key)) continue;
      ViewQuery query{.view = {mutation.volume}, .query = std::move(follow_up)};
      VersionedAnswer answer = shard.state().queries().AnswerQuery(query);
      if (!shard.CheckStorage().ok()) return;
      // A later mutation of the commit has removed the name, whose absence nobody will ask for.
      const auto* lookup = std::get_if<LookupQuery>(&query.query);
      if (lookup != nullptr && !answer.answer.ok() && lookup->name != mutation.expected_rename_target) continue;
      if (const auto* watch = std::get_if<WatchInodeQuery>(&query.query)) {
        if (answer.answer.ok()) answer.lease = leases.GrantWatch(holder, mutation.volume, *watch);
      } else {
        const LeaseKeys keys = GetAnswerKeys(query, answer.answer, /*is_file_changing=*/true);
        answer.lease = leases.GrantAfterChange(holder, keys, mutation.volume);
      }
      // The directory is large or others add names too. Each of its hosts would make the leader list it in vain.
      if (names_key && !answer.lease) leases.MarkContended(names_key);
      if (answer.lease) result->leased_answers.push_back({std::move(query.query), std::move(answer)});
    }
  }
}

}  // namespace rowan
