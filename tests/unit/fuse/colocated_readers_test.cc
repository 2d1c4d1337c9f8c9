#include "fuse/device/colocated_readers.h"

#include <gtest/gtest.h>
#include <pthread.h>
#include <unistd.h>

#include "fuse/device/colocation.h"

namespace rowan {
namespace {

// The clock advances only when a test says so. The test's thread is the caller.
class ColocatedReadersTest : public testing::Test {
 protected:
  void SetUp() override {
    std::thread probe([this] { is_probe_finished_.wait(false); });
    const bool is_permitted = CanLeaveIdlePolicy(probe);
    is_probe_finished_ = true;
    is_probe_finished_.notify_one();
    probe.join();
    if (!is_permitted) GTEST_SKIP() << "it needs CAP_SYS_NICE";
    readers_.Start();
    sched_getaffinity(0, sizeof(all_cores_), &all_cores_);
    ASSERT_TRUE(PinThread(pthread_self(), core_));
  }

  void TearDown() override {
    is_reader_blocked_ = false;
    readers_.Stop();
    if (!IsSkipped()) sched_setaffinity(0, sizeof(all_cores_), &all_cores_);
  }

  static bool WaitUntil(const std::function<bool()>& condition) {
    for (int attempt = 0; attempt < 120'000 && !condition(); ++attempt) std::this_thread::sleep_for(1ms);
    return condition();
  }

  void RecordManyAnswers() {
    for (int count = 0; count < 20; ++count) readers_.RecordAnswer(gettid(), now_);
  }

  cpu_set_t GetReaderCores() const {
    cpu_set_t cores{};
    sched_getaffinity(reader_id_, sizeof(cores), &cores);
    return cores;
  }

  bool IsReaderOnlyOn(int core) const {
    const cpu_set_t cores = GetReaderCores();
    return CPU_COUNT(&cores) == 1 && CPU_ISSET(core, &cores);
  }

  bool IsReaderUnrestricted() const {
    const cpu_set_t cores = GetReaderCores();
    return sched_getscheduler(reader_id_) == SCHED_OTHER && CPU_EQUAL(&cores, &all_cores_);
  }

  pid_t ReceiveNothing() {
    reader_id_ = gettid();
    do {
      std::this_thread::sleep_for(1ms);
    } while (is_reader_blocked_);
    return 0;
  }

  int CountIdleCores() {
    ++idle_core_query_count_;
    return idle_core_count_;
  }

  const int core_ = sched_getcpu();
  cpu_set_t all_cores_{};
  std::atomic<bool> is_probe_finished_ = false;
  std::atomic<TimePoint> now_ = TimePoint(1h);
  std::atomic<pid_t> reader_id_ = 0;
  std::atomic<bool> is_reader_blocked_ = false;
  std::atomic<int> idle_core_count_ = 1;
  std::atomic<int> idle_core_query_count_ = 0;
  ColocatedReaders readers_{{[this](size_t) { return ReceiveNothing(); }, [this] { return CountIdleCores(); },
                             [this] { return now_.load(); }}};
};

TEST_F(ColocatedReadersTest, ReaderFollowsItsCallerUntilThatPauses) {
  RecordManyAnswers();
  ASSERT_TRUE(WaitUntil([&] { return reader_id_ != 0; }));
  EXPECT_TRUE(readers_.IsReading(now_));
  EXPECT_EQ(sched_getscheduler(reader_id_), SCHED_IDLE);
  EXPECT_TRUE(IsReaderOnlyOn(core_));

  int other_core = core_;
  do {
    other_core = (other_core + 1) % CPU_SETSIZE;
  } while (!CPU_ISSET(other_core, &all_cores_));
  ASSERT_TRUE(PinThread(pthread_self(), other_core));
  EXPECT_TRUE(WaitUntil([&] { return IsReaderOnlyOn(other_core); }));

  now_ = now_.load() + 500us;
  EXPECT_TRUE(WaitUntil([&] { return IsReaderUnrestricted(); }));
  EXPECT_FALSE(readers_.IsReading(now_));
}

TEST_F(ColocatedReadersTest, ReaderThatMakesNoProgressGetsItsPriorityBack) {
  is_reader_blocked_ = true;
  RecordManyAnswers();
  ASSERT_TRUE(WaitUntil([&] { return reader_id_ != 0; }));
  now_ = now_.load() + 100us;
  EXPECT_FALSE(readers_.IsReading(now_));
  EXPECT_EQ(sched_getscheduler(reader_id_), SCHED_IDLE);

  now_ = now_.load() + 1ms;
  EXPECT_TRUE(WaitUntil([&] { return IsReaderUnrestricted(); }));
}

TEST_F(ColocatedReadersTest, BusyMachineGetsNoReader) {
  idle_core_count_ = 0;
  RecordManyAnswers();
  ASSERT_TRUE(WaitUntil([&] { return idle_core_query_count_ > 0; }));
  readers_.Stop();
  EXPECT_EQ(reader_id_, 0);
}

}  // namespace
}  // namespace rowan
