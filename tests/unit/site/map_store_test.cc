#include "site/map_store.h"

#include <gtest/gtest.h>

#include "simulator/simulator.h"

namespace rowan {
namespace {

TEST(AbsentObjectsTest, ReportsDoNotScanTheStoreAgain) {
  Simulator simulator(1);
  SimulatedHost& host = simulator.AddHost("site");
  const SiteOptions options;
  const auto maps = *simulator.Run(MapStore::Open(host.runtime(), options, /*payload_index_id=*/1));
  const ObjectId object{VolumeId(1), Generation(1), 1};
  const View view{object.volume, Version(1)};
  EXPECT_FALSE(maps->HasAbsentObjects(view));
  maps->AddAbsentObject(object, /*is_superseded=*/false);
  EXPECT_TRUE(maps->HasAbsentObjects(view));
  maps->RemoveAbsentObject(object);
  EXPECT_FALSE(maps->HasAbsentObjects(view));

  host.SetDiskErrorProbability(1);
  EXPECT_FALSE(maps->HasAbsentObjects(view));
  EXPECT_EQ(maps->status(), Status());
}

TEST(MapCheckpointTest, JobContinuesDuringOneCheckpointAndGetsItsFailure) {
  Simulator simulator(1);
  SimulatedHost& host = simulator.AddHost("site");
  const SiteOptions options{.checkpoint_bytes = 1};
  const auto maps = *simulator.Run(MapStore::Open(host.runtime(), options, /*payload_index_id=*/1));
  uint64_t step_count = 0;
  Status status;
  const auto run_job = [&]() -> Task<> {
    while (status.ok()) {
      maps->AddPendingObject(VolumeId(1), {{VolumeId(1), Generation(1), ++step_count}});
      status = co_await maps->YieldAndCheckpoint();
      co_await host.runtime().Sleep(1ms);
    }
  };
  host.SetDiskStalled(true);
  TaskGroup job;
  job.Spawn(run_job());
  simulator.RunFor(1s);
  EXPECT_EQ(step_count, 2);

  host.SetDiskCapacity(1);
  host.SetDiskStalled(false);
  simulator.RunFor(1s);
  EXPECT_EQ(status.code, ErrorCode::kNoSpace);
  EXPECT_LE(step_count, 3);
}

}  // namespace
}  // namespace rowan
