#include <gtest/gtest.h>

#include "simulator/simulator.h"
#include "site/map_store.h"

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

}  // namespace
}  // namespace rowan
