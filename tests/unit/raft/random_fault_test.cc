// Seeded fault injection. ROWAN_FIRST_SEED and ROWAN_SEED_COUNT select the seeds; ROWAN_TEST_LOG enables logging.
#include <gtest/gtest.h>

#include <algorithm>
#include <cstdlib>
#include <numeric>
#include <random>

#include "unit/raft/test_group.h"

namespace rowan {
namespace {

uint64_t GetEnvironmentNumber(const char* name, uint64_t default_value) {
  const char* value = std::getenv(name);
  return value == nullptr ? default_value : std::strtoull(value, nullptr, 10);
}

RaftOptions MakeRandomOptions(std::mt19937_64& random) {
  const auto choose = [&](uint64_t small, uint64_t large) { return random() % 2 == 0 ? small : large; };
  RaftOptions options;
  options.leadership_return_delay = 1s * choose(1, 5);
  options.max_batch_bytes = choose(300, kMiB);
  options.max_in_flight_bytes = choose(kKiB, kMiB);
  options.max_uncommitted_bytes = choose(kKiB, 8 * kKiB);
  options.max_log_bytes = choose(32 * kKiB, kMiB);
  options.retained_log_bytes = choose(0, 8 * kKiB);
  options.segment_bytes = choose(2 * kKiB, 32 * kKiB);
  options.checkpoint_interval = 100ms * choose(3, 50);
  options.checkpoint_bytes = choose(2 * kKiB, 16 * kKiB);
  options.snapshot_chunk_bytes = choose(200, kMiB);
  options.snapshot_chunk_timeout = 2s;
  options.reserve_bytes = 16 * kKiB;
  options.min_file_snapshot_bytes = options.snapshot_chunk_bytes == 200 ? 0 : kMiB;
  return options;
}

// Each round injects faults, of which only those of a minority lose synced data, then heals and requires convergence.
class FaultRun {
 public:
  FaultRun(uint64_t seed, size_t voter_count, bool has_witnesses)
      : random_(seed),
        voter_count_(voter_count),
        has_witnesses_(has_witnesses),
        group_(seed, voter_count, voter_count + 1, MakeRandomOptions(random_)) {}

  TestGroup& group() { return group_; }

  void Run() {
    group_.simulator().SetNetworkLatency(1ms * (1 + Draw(20)));
    if (has_witnesses_) {
      group_.HideCommitsFromObservers();
      group_.SetDesiredWitnesses({0, 1, 2});
    }
    group_.StartAll();
    Heal();
    for (int round = 0; round < 4 && !testing::Test::HasFailure(); ++round) {
      victims_ = ShuffleHosts((voter_count_ - 1) / 2);
      if (has_witnesses_) victim_store_ = Draw(TestGroup::kStoreCount);
      for (int step = 0; step < 25; ++step) {
        InjectFault(Draw(group_.host_count()));
        if (has_witnesses_) InjectWitnessFault();
        group_.simulator().RunFor(1ms * Draw(Draw(3) == 0 ? 1500 : 200));
      }
      Heal();
    }
  }

 private:
  uint64_t Draw(uint64_t bound) { return random_() % bound; }

  std::vector<size_t> ShuffleHosts(size_t count) { return ShuffleIndexes(group_.host_count(), count); }

  std::vector<size_t> ShuffleIndexes(size_t bound, size_t count) {
    std::vector<size_t> indexes(bound);
    std::iota(indexes.begin(), indexes.end(), 0);
    std::ranges::shuffle(indexes, random_);
    indexes.resize(count);
    return indexes;
  }

  void Stop(size_t index) {
    SimulatedHost& host = group_.GetHost(index);
    if (host.is_running()) Draw(2) == 0 ? host.Kill() : host.CutPower();
  }

  void InjectFault(size_t index) {
    SimulatedHost& host = group_.GetHost(index);
    const size_t leader = group_.FindLeader().value_or(index);
    switch (Draw(17)) {
      case 0:
        return Stop(index);
      case 1:
        return Stop(leader);
      case 2:
        return RestartAll();
      case 3:
        return PauseHost(Draw(2) == 0 ? leader : index);
      case 4:
        return group_.simulator().SetLinkBlocked(host.name(), group_.GetHost(Draw(group_.host_count())).name(), true);
      case 5:
        return group_.SetIsolated(Draw(2) == 0 ? leader : index, true);
      case 6:
        return host.SetDiskErrorProbability(0.02);
      case 7:
        return host.SetDiskLatency(1ms * Draw(Draw(4) == 0 ? 1000 : 50));
      case 8:
        return group_.SetDesiredHosts(ShuffleHosts(voter_count_));
      case 9:
        return SaveImage(index);
      case 10:
      case 11:
        return DamageDisk(victims_[Draw(victims_.size())]);
      case 12:
        return host.SetDiskCapacity(Draw(200 * kKiB));
      case 13:
      case 14:
        return group_.StartAll();
      default:
        return RemoveTransientFaults();
    }
  }

  void InjectWitnessFault() {
    const std::string store_name = group_.GetStoreHost(Draw(TestGroup::kStoreCount)).name();
    const std::string member_name = group_.GetHost(Draw(group_.host_count())).name();
    switch (Draw(10)) {
      case 0:
        return group_.SetDesiredWitnesses(ShuffleIndexes(TestGroup::kStoreCount, Draw(2) == 0 ? 3 : 5));
      case 1:
        return group_.WipeStore(victim_store_);
      case 2:
        return group_.simulator().SetLinkBlocked(member_name, store_name, true);
      case 3:
        return group_.simulator().SetLinkBlocked(store_name, member_name, true);
      case 4:
        return RollBackAfterLastCommit();
      default:
        return;
    }
  }

  // A victim loses the entries that it has committed with the leader, which then pauses, while other voters lag.
  void RollBackAfterLastCommit() {
    const size_t victim = victims_[Draw(victims_.size())];
    const std::optional<size_t> leader = group_.FindLeader();
    if (!leader || leader == victim) return;
    SaveImage(victim);
    group_.simulator().RunFor(300ms);
    std::vector<size_t> lagging_hosts = ShuffleHosts(group_.host_count());
    std::erase_if(lagging_hosts, [&](size_t index) { return index == victim || index == leader; });
    lagging_hosts.resize(voter_count_ / 2);
    for (const size_t index : lagging_hosts) group_.SetIsolated(index, true);
    group_.simulator().RunFor(1ms * Draw(300));
    PauseHost(*leader);
    Stop(victim);
    group_.GetHost(victim).RestoreDiskImage();
    group_.Start(victim);
    for (const size_t index : lagging_hosts) group_.SetIsolated(index, false);
    group_.simulator().RunFor(1ms * Draw(4000));
  }

  void PauseHost(size_t index) {
    if (group_.GetHost(index).is_running()) group_.GetHost(index).Pause(/*freezes_clock=*/Draw(2) == 0);
  }

  void RestartAll() {
    for (size_t index = 0; index < group_.host_count(); ++index) Stop(index);
    for (const size_t index : ShuffleHosts(group_.host_count() - Draw(3))) group_.Start(index);
  }

  void SaveImage(size_t index) {
    Stop(index);
    group_.GetHost(index).SaveDiskImage();
    hosts_with_image_.insert(index);
    group_.Start(index);
  }

  void DamageDisk(size_t index) {
    Stop(index);
    SimulatedHost& host = group_.GetHost(index);
    const uint64_t kind = Draw(5);
    if (kind == 0) {
      host.WipeDisk();
    } else if (kind == 1) {
      host.CorruptDisk("raft/7/store-");
    } else {
      PrepareForLostEntries();
      if (kind == 2 || !hosts_with_image_.contains(index)) {
        for (uint64_t count = 1 + Draw(4); count > 0; --count) host.CorruptDisk("raft/7/log-");
      } else {
        host.RestoreDiskImage();
      }
    }
    if (Draw(2) == 0) group_.Start(index);
  }

  // Observers cover only commits that have happened (journal/disk-rollback.md). So without witnesses, either they are
  // not used, or no leader still holds an acknowledgement that is about to be lost.
  void PrepareForLostEntries() {
    if (has_witnesses_) return;
    if (Draw(2) == 0) return group_.SetStoresAvailable(false);
    RemoveTransientFaults();
    group_.simulator().RunFor(2s);
  }

  void RemoveTransientFaults() {
    group_.simulator().UnblockAllLinks();
    for (size_t index = 0; index < group_.host_count(); ++index) {
      SimulatedHost& host = group_.GetHost(index);
      if (host.is_running()) host.Resume();
      host.SetDiskErrorProbability(0);
      host.SetDiskLatency(2ms);
      host.SetDiskCapacity(kGiB);
    }
  }

  void Heal() {
    RemoveTransientFaults();
    group_.StartAll();
    group_.simulator().RunFor(2s);
    group_.SetStoresAvailable(true);
    ASSERT_TRUE(group_.WaitForProgress(60s)) << group_.DescribeMembers();
    ASSERT_TRUE(group_.WaitForConvergence(60s)) << group_.DescribeMembers();
    // The last membership change is committed before the next round damages another minority.
    ASSERT_TRUE(group_.WaitForProgress(60s)) << group_.DescribeMembers();
  }

  std::mt19937_64 random_;
  const size_t voter_count_;
  const bool has_witnesses_;
  TestGroup group_;
  std::vector<size_t> victims_;
  size_t victim_store_ = 0;
  std::set<size_t> hosts_with_image_;
};

class RandomFaultTest : public testing::TestWithParam<std::tuple<size_t, bool>> {};

TEST_P(RandomFaultTest, KeepsSafetyAndConvergesAfterHealing) {
  constexpr uint64_t kDefaultSeedCount = 40;
  const uint64_t first_seed = GetEnvironmentNumber("ROWAN_FIRST_SEED", 1);
  const uint64_t seed_count = GetEnvironmentNumber("ROWAN_SEED_COUNT", kDefaultSeedCount);
  std::map<std::string, uint64_t> event_counts;
  for (uint64_t seed = first_seed; seed < first_seed + seed_count && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    FaultRun run(seed, std::get<0>(GetParam()), std::get<1>(GetParam()));
    run.Run();
    for (const char* name : {"raft_snapshots_installed_total", "raft_witness_recoveries_total",
                             "raft_log_corruptions_total", "raft_store_rebuilds_total", "raft_storage_errors_total",
                             "raft_full_disk_errors_total", "raft_membership_changes_total", "raft_quorum_losses_total",
                             "raft_leadership_transfers_total", "raft_refused_proposals_total"}) {
      event_counts[name] += run.group().SumMetric(name);
    }
  }
  if (seed_count < kDefaultSeedCount || HasFailure()) return;
  for (const auto& [name, count] : event_counts) EXPECT_GT(count, 0) << name;
}

INSTANTIATE_TEST_SUITE_P(VoterCounts, RandomFaultTest, testing::Combine(testing::Values(3, 5), testing::Bool()),
                         [](const auto& test) {
                           return fmt::format("{}{}", std::get<0>(test.param),
                                              std::get<1>(test.param) ? "WithWitnesses" : "");
                         });

}  // namespace
}  // namespace rowan
