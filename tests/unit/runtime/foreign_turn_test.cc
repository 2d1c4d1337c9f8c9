// PosixRuntime::TryRunTurn.
#include <gtest/gtest.h>
#include <unistd.h>

#include <cerrno>
#include <thread>

#include "runtime/posix_runtime.h"
#include "runtime/synchronization.h"

namespace rowan {
namespace {

class ForeignTurnTest : public testing::Test {
 protected:
  void RunTurn(absl::FunctionRef<void()> function) {
    while (!runtime_->TryRunTurn(function)) std::this_thread::yield();
  }

  Task<> CountAfterWaits() {
    co_await runtime_->WaitForEndOfTurn();
    co_await (count_ % 2 == 0 ? runtime_->Yield() : runtime_->Sleep(100us));
    ++count_;
    changed_.NotifyAll();
  }

  Task<> WaitForCount(int expected_count) {
    while (count_ < expected_count) {
      co_await changed_.Wait();
      // The compiler must not keep the address of one thread's errno across a suspension.
      errno = 0;
      EXPECT_TRUE(close(-1) != 0 && errno == EBADF);
    }
  }

  const std::unique_ptr<PosixRuntime> runtime_ = *PosixRuntime::Create({});
  int count_ = 0;
  WaitQueue changed_;
  TaskGroup tasks_;
};

TEST_F(ForeignTurnTest, IsRefusedUnlessTheLoopWaits) {
  std::thread([this] { EXPECT_FALSE(runtime_->TryRunTurn([] { ADD_FAILURE(); })); }).join();
}

TEST_F(ForeignTurnTest, CompletesTheTaskOfASleepingLoop) {
  const std::jthread thread([this] {
    for (int index = 0; index < 100; ++index) {
      RunTurn([this] {
        ++count_;
        changed_.NotifyAll();
      });
    }
  });
  runtime_->Run(WaitForCount(100));
  EXPECT_EQ(count_, 100);
}

TEST_F(ForeignTurnTest, TasksOfManyThreadsContinueOnTheLoop) {
  constexpr int kThreadCount = 4;
  constexpr int kTaskCount = 2000;
  std::vector<std::jthread> threads(kThreadCount);
  for (std::jthread& thread : threads) {
    thread = std::jthread([this] {
      for (int index = 0; index < kTaskCount; ++index) RunTurn([this] { tasks_.Spawn(CountAfterWaits()); });
    });
  }
  runtime_->Run(WaitForCount(kThreadCount * kTaskCount));
  EXPECT_EQ(count_, kThreadCount * kTaskCount);
  EXPECT_EQ(tasks_.size(), 0);
}

}  // namespace
}  // namespace rowan
