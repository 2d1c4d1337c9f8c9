// The totals and quotas of directories under random faults.
#include "simulation/fault_injector.h"
#include "simulation/tunables.h"

namespace rowan {
namespace {

class DirectoryFaultTest : public testing::TestWithParam<uint64_t> {};

TEST_P(DirectoryFaultTest, KeepsTotalsAndQuotas) {
  RandomSource random(GetParam());
  RequestRecorder recorder(random.Split());
  SimulatedCluster cluster(
      {.seed = GetParam(),
       .cell_count = 1 + GetParam() % 2,
       .configure = [source = random.Split()](NodeConfig& config) mutable { RandomizeTunables(config, source); },
       .prepare_simulator = [&](Simulator& simulator) { recorder.Observe(simulator); }});
  ClusterLoad load(cluster, {.seed = ~GetParam(), .volume_client_count = 1, .has_directory_quotas = true});
  FaultInjector faults(cluster, load, recorder, random.Split());
  ASSERT_TRUE(cluster.simulator().RunUntilComplete(faults.Run(10s), 5min));
  load.Finish();
}

INSTANTIATE_TEST_SUITE_P(Seeds, DirectoryFaultTest, testing::Range<uint64_t>(1, 13));

}  // namespace
}  // namespace rowan
