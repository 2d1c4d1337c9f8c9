#include <rapidcheck.h>
#include <sys/socket.h>

#include <atomic>
#include <csignal>
#include <latch>
#include <map>
#include <thread>

#include "runtime/file_descriptor.h"
#include "runtime/posix/timer_queue.h"
#include "unit/runtime/posix_fixture.h"

namespace rowan {
namespace {

using testing::ElementsAre;

TEST(TimerQueueTest, MatchesOrderedModel) {
  EXPECT_TRUE(rc::check([](uint32_t seed) {
    std::minstd_rand random(seed);
    TimerQueue queue;
    std::set<std::pair<TimePoint, size_t>> model;
    std::vector<std::pair<TimePoint, uint64_t>> timers;  // Deadline and id, including those that have ended.
    size_t fired_index = 0;
    for (int step = 0; step < 1000; ++step) {
      if (const auto choice = random() % 4; choice < 2 || model.empty()) {
        const TimePoint deadline(Duration(random() % 50));
        model.emplace(deadline, timers.size());
        timers.emplace_back(deadline, queue.Add(deadline, [&, index = timers.size()] { fired_index = index; }));
      } else if (choice == 2) {
        const size_t index = random() % timers.size();
        queue.Cancel(timers[index].second);
        model.erase({timers[index].first, index});
      } else {
        RC_ASSERT(queue.GetEarliestDeadline() == model.begin()->first);
        queue.TakeEarliest()();
        RC_ASSERT(fired_index == model.extract(model.begin()).value().second);
      }
      RC_ASSERT(queue.size() == model.size());
    }
  }));
}

class EventLoopTest : public PosixFixture {
 protected:
  EventLoopTest() {
    std::array<int, 2> descriptors{};
    ROWAN_CHECK(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, descriptors.data()) == 0);
    local_ = FileDescriptor(descriptors[0]);
    remote_ = FileDescriptor(descriptors[1]);
    watcher_ = runtime_->Watch(local_.get());
  }

  void MakeReadable() { ASSERT_EQ(write(remote_.get(), "x", 1), 1); }

  Task<> RecordReadable() {
    co_await watcher_->WaitUntilReadable();
    is_readable_ = true;
  }

  Task<bool> CheckReadableAfterYield() {
    TaskGroup group;
    group.Spawn(RecordReadable());
    co_await runtime_->Yield();
    EXPECT_FALSE(is_readable_);
    MakeReadable();
    co_await runtime_->Yield();
    co_return is_readable_;
  }

  Task<> YieldUntil(const bool& condition) {
    while (!condition) co_await runtime_->Yield();
  }

  FileDescriptor local_;
  FileDescriptor remote_;
  std::unique_ptr<DescriptorWatcher> watcher_;
  bool is_readable_ = false;
};

TEST_F(EventLoopTest, TimersFireInDeadlineOrderUnlessCancelled) {
  std::vector<int> events;
  const TimePoint start = runtime_->Now();
  const Timer distant(*runtime_, start + 1h, [&] { events.push_back(4); });
  RunTask(runtime_->Yield());
  const Timer second(*runtime_, runtime_->Now() + 2ms, [&] { events.push_back(2); });
  const Timer first(*runtime_, TimePoint::min(), [&] { events.push_back(1); });
  runtime_->CancelTimer(runtime_->StartTimer(start, [&] { events.push_back(3); }));
  RunTask(runtime_->Sleep(3ms));
  EXPECT_THAT(events, ElementsAre(1, 2));
}

TEST_F(EventLoopTest, YieldResumesAfterReadyEvents) { EXPECT_TRUE(RunTask(CheckReadableAfterYield())); }

TEST_F(EventLoopTest, EndOfTurnLetsNoNewEventIn) {
  TaskGroup group;
  group.Spawn(RecordReadable());
  RunTask(runtime_->Yield());
  MakeReadable();
  RunTask(runtime_->WaitForEndOfTurn());
  EXPECT_FALSE(is_readable_);
  RunTask(runtime_->Yield());
  EXPECT_TRUE(is_readable_);
}

TEST_F(EventLoopTest, WatcherDestroyedByAnEarlierEventOfTheTurnIsSkipped) {
  std::array<std::unique_ptr<DescriptorWatcher>, 2> watchers = {std::move(watcher_), runtime_->Watch(remote_.get())};
  int wake_count = 0;
  const auto wait_and_destroy_other = [](auto& own, auto& other, int& count) -> Task<> {
    co_await own->WaitUntilWritable();
    other.reset();
    ++count;
  };
  TaskGroup group;
  group.Spawn(wait_and_destroy_other(watchers[0], watchers[1], wake_count));
  group.Spawn(wait_and_destroy_other(watchers[1], watchers[0], wake_count));
  RunTask(runtime_->Yield());
  EXPECT_EQ(wake_count, 1);
}

TEST_F(EventLoopTest, YieldLoopDoesNotStarveTimers) {
  bool has_fired = false;
  const Timer timer(*runtime_, runtime_->Now() + 1ms, [&] { has_fired = true; });
  RunTask(YieldUntil(has_fired));
  EXPECT_TRUE(has_fired);
}

TEST_F(EventLoopTest, ReadWaitSurvivesWriteWaitAndCancellation) {
  StartAndCancel(RecordReadable());
  TaskGroup group;
  group.Spawn(RecordReadable());
  RunTask(watcher_->WaitUntilWritable());
  RunTask(runtime_->Yield());
  EXPECT_FALSE(is_readable_);
  MakeReadable();
  RunTask(group.Join());
  EXPECT_TRUE(std::exchange(is_readable_, false));
  RunTask(RecordReadable());
  EXPECT_TRUE(is_readable_);
}

TEST_F(EventLoopTest, DestroyedWatcherLeavesTheDescriptorOpen) {
  StartAndCancel(RecordReadable());
  watcher_.reset();
  MakeReadable();
  RunTask(runtime_->Yield());
  char byte = 0;
  EXPECT_EQ(read(local_.get(), &byte, 1), 1);
  EXPECT_FALSE(is_readable_);
}

TEST_F(EventLoopTest, BlockingFunctionsRunConcurrently) {
  constexpr int kFunctionCount = 8;
  std::latch all_started(kFunctionCount);
  TaskGroup group;
  for (int index = 0; index < kFunctionCount; ++index) {
    group.Spawn(runtime_->RunBlocking([&] { all_started.arrive_and_wait(); }));
  }
  RunTask(group.Join());
  EXPECT_TRUE(all_started.try_wait());
}

using ProcessTest = PosixFixture;

TEST_F(ProcessTest, CancelledBlockingFunctionRunsBeforeShutdown) {
  std::atomic<bool> has_run = false;
  StartAndCancel(runtime_->RunBlocking([&] { has_run = true; }));
  runtime_.reset();
  EXPECT_TRUE(has_run);
}

TEST_F(ProcessTest, ReportsTerminationSignal) {
  const Timer timer(*runtime_, runtime_->Now(), [] { raise(SIGTERM); });
  EXPECT_EQ(RunTask(runtime_->WaitForTerminationSignal()), SIGTERM);
}

}  // namespace
}  // namespace rowan
