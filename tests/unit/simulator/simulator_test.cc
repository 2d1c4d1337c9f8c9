#include "simulator/simulator.h"

#include <gmock/gmock.h>

#include "base/log.h"
#include "runtime/disk.h"
#include "runtime/loop.h"
#include "runtime/synchronization.h"

namespace rowan {
namespace {

using testing::ElementsAre;

class SimulatorTest : public testing::Test {
 protected:
  Simulator simulator_{1};
  SimulatedHost& host_ = simulator_.AddHost("host");
  Runtime& runtime_ = host_.runtime();
};

TEST_F(SimulatorTest, FiresTimersInDeadlineOrderUnlessCancelled) {
  std::vector<int> order;
  const Timer last(runtime_, runtime_.Now() + 2s, [&] { order.push_back(3); });
  const Timer first(runtime_, runtime_.Now() + 1s, [&] { order.push_back(1); });
  const Timer second(runtime_, runtime_.Now() + 1s, [&] { order.push_back(2); });
  const Timer never(runtime_, TimePoint::max(), [&] { order.push_back(4); });
  for (int index = 0; index < 100; ++index) {
    const Timer cancelled(runtime_, runtime_.Now(), [&] { order.push_back(0); });
  }
  simulator_.RunFor(2000h);
  EXPECT_THAT(order, ElementsAre(1, 2, 3));
}

TEST_F(SimulatorTest, OrdersATurnAsTheRealEventLoopDoes) {
  std::vector<std::string> order;
  const auto record_after = [&](Task<> wait, std::string name) -> Task<> {
    co_await wait;
    order.push_back(name);
  };
  TaskGroup tasks;
  const Timer first_turn(runtime_, runtime_.Now() + 1s, [&] {
    tasks.Spawn(record_after(runtime_.Yield(), "yield"));
    runtime_.StartTimer(runtime_.Now(), [&] { order.emplace_back("timer"); });
    runtime_.mailbox()->Post([&] {
      order.emplace_back("post");
      tasks.Spawn(record_after(runtime_.WaitForEndOfTurn(), "second end"));
    });
    tasks.Spawn(record_after(runtime_.WaitForEndOfTurn(), "first end"));
  });
  simulator_.RunFor(2s);
  EXPECT_THAT(order, ElementsAre("first end", "post", "timer", "yield", "second end"));
}

TEST_F(SimulatorTest, AppliesTheClockRateToRunningTimers) {
  bool has_fired = false;
  const TimePoint start = runtime_.Now();
  const Timer timer(runtime_, start + 10s, [&] { has_fired = true; });
  simulator_.RunFor(2s);
  host_.SetClockRate(2);
  simulator_.RunFor(3999ms);
  EXPECT_FALSE(has_fired);
  simulator_.RunFor(1ms);
  EXPECT_TRUE(has_fired);
  EXPECT_EQ(runtime_.Now() - start, 10s);
}

TEST_F(SimulatorTest, PauseDefersTimersAndMayFreezeTheClock) {
  for (const bool freezes_clock : {false, true}) {
    bool has_fired = false;
    const TimePoint start = runtime_.Now();
    const Timer timer(runtime_, start + 1s, [&] { has_fired = true; });
    host_.Pause(freezes_clock);
    simulator_.RunFor(30s);
    EXPECT_FALSE(has_fired);
    host_.Resume();
    EXPECT_EQ(runtime_.Now() - start, freezes_clock ? 0s : 30s);
    simulator_.RunFor(1ms);
    EXPECT_EQ(has_fired, !freezes_clock);
    simulator_.RunFor(1s);
    EXPECT_TRUE(has_fired);
  }
}

TEST_F(SimulatorTest, KillAndTimeoutDestroyTheTask) {
  const auto owner = std::make_shared<int>();
  host_.Start([owner](Runtime& runtime) { return runtime.Sleep(1h); });
  EXPECT_FALSE(simulator_.RunUntilComplete(simulator_.runtime().Sleep(2s), 1s));
  EXPECT_TRUE(host_.is_running());
  EXPECT_EQ(owner.use_count(), 2);
  host_.Kill();
  EXPECT_FALSE(host_.is_running());
  EXPECT_EQ(owner.use_count(), 1);
  simulator_.RunFor(2h);
}

TEST_F(SimulatorTest, PrefixesLogMessagesWithTimeAndHost) {
  SetLogLevel(LogLevel::kInfo);
  const Timer timer(runtime_, runtime_.Now() + 1500ms, [] { LogInfo("message"); });
  testing::internal::CaptureStderr();
  simulator_.RunFor(2s);
  EXPECT_THAT(testing::internal::GetCapturedStderr(), testing::EndsWith("[1.500000 host] message\n"));
}

Task<> StoreReceivedBytes(std::unique_ptr<Connection> connection, File& file) {
  if (!(co_await connection->CompleteHandshake()).ok()) co_return;
  std::array<char, 256> bytes;
  for (auto size = co_await connection->Read(bytes); size.ok(); size = co_await connection->Read(bytes)) {
    EXPECT_TRUE((co_await file.Write(0, Buffer::Copy({bytes.data(), *size}), Durability::kSynced)).ok());
  }
}

Task<> SendRandomBytes(Runtime& runtime) {
  while (true) {
    const auto connection = co_await runtime.network().Connect(fmt::format("host-{}:1", runtime.GetRandomBelow(5)));
    while (connection.ok() && runtime.GetRandomBelow(10) != 0) {
      if (!(co_await (*connection)->Write(Buffer::Copy(std::to_string(runtime.GetRandom())))).ok()) break;
      co_await runtime.Sleep(runtime.GetRandomDuration(5ms));
    }
  }
}

Task<> RunBusyHost(Runtime& runtime) {
  const auto file = *co_await runtime.disk().OpenFile("file", Disk::OpenMode::kCreateIfMissing);
  const auto listener = *runtime.network().Listen("any:1");
  TaskGroup tasks;
  tasks.Spawn(SendRandomBytes(runtime));
  while (true) tasks.Spawn(StoreReceivedBytes(*co_await listener->Accept(), *file));
}

// Ends with every host running.
uint64_t RunWithFaults(uint64_t seed) {
  Simulator simulator(seed);
  for (int index = 0; index < 5; ++index) simulator.AddHost(fmt::format("host-{}", index)).Start(RunBusyHost);
  Runtime& random = simulator.runtime();
  for (int step = 0; step < 30; ++step) {
    SimulatedHost& host = simulator.GetHost(fmt::format("host-{}", random.GetRandomBelow(5)));
    host.Pause(random.GetRandomBelow(2) == 0);
    simulator.SetLinkBlocked(host.name(), "host-0", random.GetRandomBelow(4) == 0);
    simulator.RunFor(50ms);
    host.Resume();
    host.SetClockRate(1.1);
    simulator.RunFor(50ms);
    random.GetRandomBelow(2) == 0 ? host.Kill() : host.CutPower();
    host.Start(RunBusyHost);
  }
  return simulator.GetTraceHash();
}

TEST(SimulatorDeterminismTest, TheSeedAloneDecidesTheTrace) {
  std::set<uint64_t> hashes;
  for (uint64_t seed = 0; seed < 20; ++seed) {
    const uint64_t hash = RunWithFaults(seed);
    EXPECT_EQ(RunWithFaults(seed), hash);
    hashes.insert(hash);
  }
  EXPECT_EQ(hashes.size(), 20);
}

}  // namespace
}  // namespace rowan
