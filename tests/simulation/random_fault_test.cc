// Whole clusters under random load and random faults, one for each seed.
//
//   ROWAN_SIMULATION_SEED=N        the first seed (default 1); without a count, only that seed, in this process
//   ROWAN_SIMULATION_SEED_COUNT=N  how many seeds (default 300)
//   ROWAN_SIMULATION_JOBS=N        how many processes (default: one for each core)
//   ROWAN_SIMULATION_LOG=1         prints the faults and the log of every node
#include <absl/strings/numbers.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <atomic>
#include <thread>

#include "simulation/class_moves.h"
#include "simulation/fault_injector.h"
#include "simulation/tunables.h"

namespace rowan {
namespace {

constexpr uint64_t kDefaultSeedCount = 300;
constexpr uint64_t kColdClassSeedCount = 30;
constexpr Duration kFaultDuration = 10s;
// Ends a seed that loops without advancing virtual time.
constexpr unsigned kMaxSeedSeconds = 1200;

// Each of these must be reached by some of kDefaultSeedCount seeds, and the first ones by those with a cold class.
constexpr size_t kColdClassMetricCount = 2;
constexpr std::array kRareMetrics = {
    "shard_archived_bytes_total",
    "shard_recalled_bytes_total",
    "attachment_fences_total",
    "catalog_abandoned_publish_attempts_total",
    "client_direct_read_bytes_total",
    "client_direct_read_fallbacks_total",
    "client_direct_write_failures_total",
    "client_direct_written_bytes_total",
    "client_expired_sessions_total",
    "client_failovers_total",
    "client_leased_answers_total",
    "gateway_leased_answers_total",
    "gateway_leased_maps_total",
    "lease_revocations_total",
    "gateway_read_restarts_total",
    "gateway_term_polls_total",
    "gateway_unchanged_maps_total",
    "node_session_moves_total",
    "meta_relayed_calls_total",
    "object_log_compacted_segments_total",
    "object_log_index_rebuilds_total",
    "object_log_replayed_bytes_total",
    "payload_decoded_reads_total",
    "payload_forwarded_reads_total",
    "payload_hedged_reads_total",
    "raft_background_reads_total",
    "raft_full_disk_errors_total",
    "raft_leadership_transfers_total",
    "raft_log_corruptions_total",
    "raft_log_repairs_total",
    "raft_membership_changes_total",
    "raft_quorum_losses_total",
    "raft_snapshots_installed_total",
    "raft_storage_errors_total",
    "raft_store_rebuilds_total",
    "raft_unfit_handovers_total",
    "raft_witness_recoveries_total",
    "rpc_identity_failures_total",
    "rpc_requests_expired_total",
    "shard_deleted_objects_total",
    "shard_drain_deferrals_total",
    "shard_expired_attachments_total",
    "shard_expired_holds_total",
    "shard_move_attempts_total",
    "shard_recoded_bytes_total",
    "shard_recalls_total",
    "shard_relocated_bytes_total",
    "shard_revert_steps_total",
    "shard_write_lease_breaks_total",
    "site_staged_peer_bytes_total",
    "store_corrupt_objects_total",
    "store_rebuilt_fragments_total",
    "store_repaired_objects_total",
    "store_swept_objects_total",
    "workload_checked_cuts_total",
    "workload_fenced_operations_total",
    "workload_pin_reads_total",
    "workload_publishes_total",
    "workload_quota_refusals_total",
    "workload_reads_total",
    "workload_refusals_total",
    "workload_release_reads_total",
    "workload_replaced_file_reads_total",
    "workload_rollbacks_total",
    "workload_snapshot_reads_total",
    "workload_transaction_commits_total",
    "workload_transaction_conflicts_total",
    "workload_writes_total",
};

// For each of kRareMetrics, the number of seeds that have reached it.
using Coverage = std::array<std::atomic<uint64_t>, kRareMetrics.size()>;

std::optional<uint64_t> GetEnvironmentNumber(const char* name) {
  const char* text = std::getenv(name);
  if (text == nullptr) return std::nullopt;
  uint64_t value = 0;
  EXPECT_TRUE(absl::SimpleAtoi(text, &value)) << name << " is not a number: " << text;
  return value;
}

// Returns the hash of all events.
uint64_t RunSeed(uint64_t seed, Coverage& coverage, bool has_cold_class = false) {
  SCOPED_TRACE(fmt::format("ROWAN_SIMULATION_SEED={}", seed));
  RandomSource random(seed);
  RequestRecorder recorder(random.Split());
  SimulatedCluster cluster(
      {.seed = seed,
       .cell_count = random.DrawBoolean(0.7) ? 1U : 2U,
       .meta_count = random.DrawBoolean(0.7) ? 3U : 5U,
       .store_count = random.DrawInteger(3, 8),
       .gateway_count = random.DrawInteger(2, 3),
       .site_count = random.DrawBoolean() ? 0 : random.DrawInteger(1, 4),
       .configure = [source = random.Split()](NodeConfig& config) mutable { RandomizeTunables(config, source); },
       .prepare_simulator = [&](Simulator& simulator) { recorder.Observe(simulator); }});
  if (has_cold_class) AddColdStores(cluster, random.DrawInteger(3, 6));
  const size_t volume_count = random.DrawInteger(1, 2);
  ClusterLoad load(cluster, {.seed = ~seed,
                             .volume_count = volume_count,
                             .volume_client_count = random.DrawInteger(3, 4),
                             .has_backups = seed % 3 == 0,
                             .has_quota = seed % 3 == 1});
  FaultInjector faults(cluster, load, recorder, random.Split());
  TaskGroup class_moves;
  if (has_cold_class) class_moves.Spawn(ArchiveAndRecallAtRandom(cluster, random.Split()));
  if (cluster.simulator().RunUntilComplete(faults.Run(kFaultDuration), 5min)) {
    class_moves.Cancel();
    load.Finish();
  } else {
    ADD_FAILURE() << "a repair, a drain or a move does not end: " << cluster.Run(cluster.CheckHealth()).ToString();
  }
  for (size_t index = 0; index < kRareMetrics.size(); ++index) {
    coverage[index] += cluster.GetMetric(kRareMetrics[index]) > 0 ? 1 : 0;
  }
  return cluster.simulator().GetTraceHash();
}

// Runs each seed in a child process, so that a crash also names its seed. Returns the seeds that failed.
std::set<uint64_t> RunSeedsInChildProcesses(uint64_t first_seed, uint64_t seed_count, Coverage& shared_coverage,
                                            bool has_cold_class) {
  const uint64_t job_count =
      GetEnvironmentNumber("ROWAN_SIMULATION_JOBS").value_or(std::thread::hardware_concurrency());
  std::set<uint64_t> failed_seeds;
  std::map<pid_t, uint64_t> running_seeds;
  for (uint64_t seed = first_seed; seed < first_seed + seed_count || !running_seeds.empty();) {
    std::fflush(stdout);
    if (seed < first_seed + seed_count && running_seeds.size() < std::max<uint64_t>(job_count, 1)) {
      const pid_t child = fork();
      ROWAN_CHECK(child >= 0);
      if (child == 0) {
        alarm(kMaxSeedSeconds);
        RunSeed(seed, shared_coverage, has_cold_class);
        std::exit(testing::Test::HasFailure() ? EXIT_FAILURE : EXIT_SUCCESS);
      }
      running_seeds[child] = seed++;
      continue;
    }
    int wait_status = 0;
    const uint64_t ended_seed = running_seeds.extract(wait(&wait_status)).mapped();
    if (wait_status == 0) continue;
    fmt::print("seed {} failed with wait status {}\n", ended_seed, wait_status);
    failed_seeds.insert(ended_seed);
  }
  return failed_seeds;
}

void RunSeeds(uint64_t default_seed_count, bool has_cold_class) {
  const std::optional<uint64_t> first_seed = GetEnvironmentNumber("ROWAN_SIMULATION_SEED");
  const uint64_t seed_count =
      GetEnvironmentNumber("ROWAN_SIMULATION_SEED_COUNT").value_or(first_seed ? 1 : default_seed_count);
  void* memory = mmap(nullptr, sizeof(Coverage), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  ASSERT_NE(memory, MAP_FAILED);
  Coverage& coverage = *new (memory) Coverage();

  if (seed_count == 1) {
    RunSeed(first_seed.value_or(1), coverage, has_cold_class);
  } else {
    EXPECT_THAT(RunSeedsInChildProcesses(first_seed.value_or(1), seed_count, coverage, has_cold_class),
                testing::IsEmpty())
        << "repeat one with ROWAN_SIMULATION_SEED=N ROWAN_SIMULATION_LOG=1";
  }
  for (size_t index = 0; index < kRareMetrics.size() && seed_count >= default_seed_count; ++index) {
    if ((index < kColdClassMetricCount) != has_cold_class) continue;
    fmt::print("{:6} of {} seeds reached {}\n", coverage[index].load(), seed_count, kRareMetrics[index]);
    EXPECT_GT(coverage[index], 0U) << kRareMetrics[index];
  }
  munmap(memory, sizeof(Coverage));
}

TEST(RandomFaultTest, KeepsEveryPromise) { RunSeeds(kDefaultSeedCount, /*has_cold_class=*/false); }

TEST(RandomFaultTest, KeepsEveryPromiseWhileDataChangesClass) {
  RunSeeds(kColdClassSeedCount, /*has_cold_class=*/true);
}

TEST(RandomFaultTest, RepeatsASeedExactly) {
  Coverage coverage{};
  std::set<uint64_t> hashes;
  for (uint64_t seed = 1; seed <= 4; ++seed) {
    const uint64_t hash = RunSeed(seed, coverage);
    EXPECT_EQ(RunSeed(seed, coverage), hash) << "seed " << seed;
    EXPECT_TRUE(hashes.insert(hash).second) << "seed " << seed;
  }
}

}  // namespace
}  // namespace rowan
