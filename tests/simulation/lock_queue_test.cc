// Hosts that wait for a lock queue at the leader.
#include "rpc/schema/lock_wait.h"
#include "simulation/mount_scenario.h"

namespace rowan {
namespace {

constexpr size_t kWaiterCount = 16;
constexpr FileLock kLock{.type = LockType::kExclusive, .is_flock = true, .owner = 1};

class LockQueueTest : public MountScenarioTest {
 protected:
  void SetUp() override {
    StartCluster();
    holder_ = &MountVolume();
    file_ = *Run(holder_->CreateFile("lock"));
    ASSERT_THAT(Run(holder_->volume().Mutate(SetLock{file_, kLock})), IsOk());
  }

  // An exclusive waiter unlocks as soon as it has the lock.
  Task<> AcquireLock(Mount& mount, SimulatedKernel::File file, int type, size_t index) {
    EXPECT_THAT(co_await mount.kernel.SetFlock(mount.thread, file, type), IsOk());
    order_.push_back(index);
    if (type == F_WRLCK) EXPECT_THAT(co_await mount.kernel.SetFlock(mount.thread, file, F_UNLCK), IsOk());
  }
  void StartWaiters(int type = F_WRLCK) {
    for (size_t index = 0; index < kWaiterCount; ++index) {
      Mount& mount = AddMount(fmt::format("gateway-{}", index % 2));
      waiters_.Spawn(AcquireLock(mount, OpenFile(mount, "lock", O_RDWR), type, index));
      cluster_->RunFor(100ms);
    }
    cluster_->RunFor(1s);
  }
  // Returns the time until `waiter_count` waiters have finished.
  Duration UnlockAndWait(size_t waiter_count = kWaiterCount) {
    const TimePoint start_time = cluster_->runtime().Now();
    EXPECT_THAT(Run(holder_->volume().Mutate(SetLock{file_, {.is_flock = true, .owner = kLock.owner}})), IsOk());
    EXPECT_TRUE(cluster_->WaitUntil([&] { return kWaiterCount - waiters_.size() >= waiter_count; }, 1min, 1ms));
    return cluster_->runtime().Now() - start_time;
  }

  SimulatedClient* holder_ = nullptr;
  InodeId file_;
  std::vector<size_t> order_;
  TaskGroup waiters_;
};

TEST_F(LockQueueTest, WaitersSendNoQueriesAndGetTheLockInTheirOrder) {
  constexpr Duration kIdleDuration = 10s;
  StartWaiters();
  const uint64_t query_count = CountRequests("Query");
  const uint64_t wait_count = CountRequests("WaitForLock");
  cluster_->RunFor(kIdleDuration);
  EXPECT_EQ(CountRequests("Query"), query_count);
  EXPECT_LE(CountRequests("WaitForLock") - wait_count, kWaiterCount * (kIdleDuration / kMaxLockWait));
  ASSERT_TRUE(order_.empty());

  const uint64_t mutation_count = CountRequests("Mutate");
  UnlockAndWait();
  EXPECT_EQ(CountRequests("Mutate") - mutation_count, 1 + 2 * kWaiterCount);
  EXPECT_EQ(CountRequests("Query"), query_count);
  EXPECT_TRUE(std::ranges::is_sorted(order_)) << testing::PrintToString(order_);
}

TEST_F(LockQueueTest, SharedWaitersGetTheLockTogether) {
  StartWaiters(F_RDLCK);
  EXPECT_LT(UnlockAndWait(), 50ms);
}

TEST_F(LockQueueTest, SilentWaitersDelayTheLastOneOnlyBriefly) {
  StartWaiters();
  for (Mount& mount : mounts_) {
    if (&mount != &mounts_.back()) mount.client.host().Pause(/*freezes_clock=*/false);
  }
  EXPECT_LT(UnlockAndWait(/*waiter_count=*/1), 1s);
  EXPECT_THAT(order_, testing::ElementsAre(kWaiterCount - 1));
  for (Mount& mount : mounts_) mount.client.host().Resume();
  EXPECT_TRUE(cluster_->WaitUntil([&] { return waiters_.size() == 0; }));
}

TEST_F(LockQueueTest, WaitersOutlastTheFailureOfTheLeaderAndOfAGateway) {
  StartWaiters();
  GetHost(cluster_->FindLeader(volume_.group)).CutPower();
  GetHost("gateway-1").CutPower();
  cluster_->RunFor(10s);
  ASSERT_TRUE(order_.empty());
  const uint64_t query_count = CountRequests("Query");
  cluster_->RunFor(2s);
  EXPECT_EQ(CountRequests("Query"), query_count);
  EXPECT_LT(UnlockAndWait(), 2s);
}

TEST_F(LockQueueTest, WaitersGetTheLockOfAClosedSession) {
  StartWaiters();
  ASSERT_THAT(Run(holder_->volume().Close()), IsOk());
  EXPECT_TRUE(cluster_->WaitUntil([&] { return waiters_.size() == 0; }, 2s));
}

}  // namespace
}  // namespace rowan
