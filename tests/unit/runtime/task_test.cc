#include "runtime/task.h"

#include "unit/runtime/posix_fixture.h"

namespace rowan {
namespace {

using testing::ElementsAre;

Task<> RecordAfterNotification(WaitQueue& queue, std::vector<int>& events, int id) {
  co_await queue.Wait();
  events.push_back(id);
}

Task<> HoldWhileWaiting(WaitQueue& queue, std::shared_ptr<int> /*resource*/) { co_await queue.Wait(); }

Task<> AwaitTask(Task<> task) { co_await task; }

Task<> HoldPermit(Semaphore& semaphore, size_t count, WaitQueue& release, std::vector<int>& events, int id) {
  const Semaphore::Permit permit = co_await semaphore.Acquire(count);
  events.push_back(id);
  co_await release.Wait();
}

Task<int> ReturnValue(int value) { co_return value; }

Task<int> SumOnes(int count) {
  int sum = 0;
  for (int index = 0; index < count; ++index) sum += co_await ReturnValue(1);
  co_return sum;
}

TEST(TaskTest, NotificationResumesInOrderAndNotInline) {
  WaitQueue queue;
  std::vector<int> events;
  TaskGroup group;
  for (int id : {1, 2, 3}) group.Spawn(RecordAfterNotification(queue, events, id));
  RunReadyTasks();
  queue.NotifyAll();
  EXPECT_TRUE(events.empty());
  RunReadyTasks();
  EXPECT_THAT(events, ElementsAre(1, 2, 3));
  EXPECT_EQ(group.size(), 0);
}

TEST(TaskTest, CancellationDestroysNestedFramesAndUnregisters) {
  WaitQueue queue;
  const auto resource = std::make_shared<int>();
  TaskGroup group;
  group.Spawn(AwaitTask(HoldWhileWaiting(queue, resource)));
  RunReadyTasks();
  EXPECT_EQ(resource.use_count(), 2);
  group.Cancel();
  EXPECT_EQ(resource.use_count(), 1);
  EXPECT_TRUE(queue.empty());
}

TEST(TaskTest, CancelledTaskDoesNotRunEvenIfReady) {
  WaitQueue queue;
  std::vector<int> events;
  TaskGroup group;
  group.Spawn(RecordAfterNotification(queue, events, 1));
  RunReadyTasks();
  queue.NotifyAll();
  group.Spawn(RecordAfterNotification(queue, events, 2));
  group.Cancel();
  RunReadyTasks();
  EXPECT_TRUE(events.empty());
  EXPECT_TRUE(queue.empty());
}

class SemaphoreTest : public testing::Test {
 protected:
  void StartHolder(TaskGroup& group, size_t count, int id) {
    group.Spawn(HoldPermit(semaphore_, count, release_, events_, id));
    RunReadyTasks();
  }

  Semaphore semaphore_{3};
  WaitQueue release_;
  std::vector<int> events_;
  TaskGroup holders_;
  TaskGroup cancelled_;
};

TEST_F(SemaphoreTest, GrantsInArrivalOrder) {
  StartHolder(holders_, 2, 1);
  StartHolder(holders_, 100, 2);
  StartHolder(holders_, 1, 3);
  EXPECT_FALSE(semaphore_.TryAcquire());
  EXPECT_THAT(events_, ElementsAre(1));
  release_.NotifyAll();
  RunReadyTasks();
  EXPECT_THAT(events_, ElementsAre(1, 2));
  release_.NotifyAll();
  RunReadyTasks();
  EXPECT_THAT(events_, ElementsAre(1, 2, 3));
}

TEST_F(SemaphoreTest, CancelledRequestUnblocksSmallerOnes) {
  StartHolder(holders_, 2, 1);
  StartHolder(cancelled_, 3, 2);
  StartHolder(holders_, 1, 3);
  cancelled_.Cancel();
  RunReadyTasks();
  EXPECT_THAT(events_, ElementsAre(1, 3));
}

TEST_F(SemaphoreTest, CancellationAfterGrantReturnsThePermit) {
  std::optional<Semaphore::Permit> permit = semaphore_.TryAcquire(3);
  StartHolder(cancelled_, 3, 1);
  permit.reset();
  cancelled_.Cancel();
  EXPECT_EQ(semaphore_.available(), 3);
}

TEST_F(SemaphoreTest, AssignmentReleasesThePreviousPermit) {
  Semaphore::Permit first = *semaphore_.TryAcquire(2);
  Semaphore::Permit second = *semaphore_.TryAcquire(1);
  first = std::move(second);
  EXPECT_EQ(semaphore_.available(), 2);
}

using CombinatorTest = PosixFixture;

TEST_F(CombinatorTest, SynchronousCompletionsDoNotGrowTheStack) { EXPECT_EQ(RunTask(SumOnes(1'000'000)), 1'000'000); }

TEST_F(CombinatorTest, FutureKeepsTheFirstValue) {
  const Future<std::string> future;
  future.Set("first");
  future.Set("second");
  EXPECT_EQ(RunTask(future.Get()), "first");
  EXPECT_EQ(RunTask(future.Take()), "first");
}

TEST_F(CombinatorTest, RunAllKeepsTheOrderOfTasks) {
  const Future<int> late;
  const Timer timer(*runtime_, runtime_->Now() + 1ms, [&] { late.Set(1); });
  std::vector<Task<int>> tasks;
  tasks.push_back(late.Get());
  tasks.push_back(ReturnValue(2));
  EXPECT_THAT(RunTask(RunAll(std::move(tasks))), ElementsAre(1, 2));
}

TEST_F(CombinatorTest, RunWithTimeoutReturnsTheResultOrOutcomeUnknown) {
  const Future<Result<int>> future;
  EXPECT_EQ(RunTask(RunWithTimeout(*runtime_, 1ms, future.Get())).code(), ErrorCode::kOutcomeUnknown);
  const Timer timer(*runtime_, runtime_->Now() + 1ms, [&] { future.Set(4); });
  EXPECT_EQ(*RunTask(RunWithTimeout(*runtime_, Duration::max(), future.Get())), 4);
}

TEST_F(CombinatorTest, WaitUntilTellsNotificationFromDeadline) {
  WaitQueue queue;
  EXPECT_FALSE(RunTask(WaitUntil(*runtime_, queue, runtime_->Now() + 1ms)));
  const Timer timer(*runtime_, runtime_->Now(), [&] { queue.NotifyAll(); });
  EXPECT_TRUE(RunTask(WaitUntil(*runtime_, queue, TimePoint::max())));
}

}  // namespace
}  // namespace rowan
