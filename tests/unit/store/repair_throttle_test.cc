#include "store/repair_throttle.h"

#include <gmock/gmock.h>

namespace rowan {
namespace {

Task<> Repair(RepairThrottle& throttle, size_t priority, WaitQueue& finished, std::vector<size_t>& started) {
  const Semaphore::Permit permit = co_await throttle.Acquire(priority);
  started.push_back(priority);
  co_await finished.Wait();
}

TEST(RepairThrottleTest, StartsTheWaiterWithTheHighestPriorityFirst) {
  RepairThrottle throttle(/*max_concurrency=*/1);
  WaitQueue finished;
  std::vector<size_t> started;
  TaskGroup repairs;
  for (const size_t priority : {0, 0, 1, 2}) {
    repairs.Spawn(Repair(throttle, priority, finished, started));
    RunReadyTasks();
  }
  for (int index = 0; index < 3; ++index) {
    finished.NotifyAll();
    RunReadyTasks();
  }
  EXPECT_THAT(started, testing::ElementsAre(0, 2, 1, 0));
}

}  // namespace
}  // namespace rowan
