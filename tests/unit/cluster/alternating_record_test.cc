#include "cluster/alternating_record.h"

#include <gtest/gtest.h>

#include "simulator/simulator.h"

namespace rowan {
namespace {

// The values have varying sizes, and span several sectors.
std::string MakeValue(uint64_t number) { return fmt::format("{:<{}}", number, 100 + number * 733 % 3000); }

Task<> LoadAndSaveForever(Runtime& runtime, uint64_t* saved_number) {
  AlternatingRecord record(runtime.disk(), "record");
  const Result<std::string> loaded = co_await record.Load();
  if (*saved_number > 0) {
    EXPECT_TRUE(loaded.ok() && (*loaded == MakeValue(*saved_number) || *loaded == MakeValue(*saved_number + 1)));
  }
  while ((co_await record.Save(MakeValue(*saved_number + 1))).ok()) ++*saved_number;
  ADD_FAILURE() << "a save failed";
}

TEST(AlternatingRecordTest, KeepsTheLastSavedValueThroughKillsAndPowerLoss) {
  Simulator simulator(1);
  SimulatedHost& host = simulator.AddHost("gateway");
  uint64_t saved_number = 0;
  for (int round = 0; round < 300; ++round) {
    host.Start([&](Runtime& runtime) { return LoadAndSaveForever(runtime, &saved_number); });
    simulator.RunFor(round * 7919 % 200 * 100us);
    round % 2 == 0 ? host.Kill() : host.CutPower();
  }
  EXPECT_GT(saved_number, 100);
}

}  // namespace
}  // namespace rowan
