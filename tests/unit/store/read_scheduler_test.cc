#include "store/read_scheduler.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <random>

#include "simulator/simulator.h"

namespace rowan {
namespace {

enum class DiskModel : uint8_t {
  kSerial,  // 150 reads per second, one at a time.
  kQuota,   // 15 fast reads in each 100 ms.
};

class ReadSchedulerTest : public testing::TestWithParam<DiskModel> {
 protected:
  Task<Result<Buffer>> ReadDisk() {
    ++disk_read_count_;
    const TimePoint now = runtime_.Now();
    if (GetParam() == DiskModel::kSerial) {
      idle_time_ = std::max(idle_time_, now) + 6667us;
      co_await runtime_.Sleep(idle_time_ - now);
    } else {
      constexpr int64_t kQuota = 15;
      next_slot_ = std::max<int64_t>(next_slot_, now.time_since_epoch() / 100ms * kQuota);
      co_await runtime_.Sleep(std::max<Duration>(TimePoint(next_slot_++ / kQuota * 100ms) - now, 0s) + 500us);
    }
    co_return Buffer();
  }

  Task<> ReadForHost() {
    const TimePoint start_time = runtime_.Now();
    const Result<Buffer> result = co_await scheduler_.RunHostRead(ReadDisk());
    if (result.ok()) latencies_.push_back(runtime_.Now() - start_time);
    refusal_count_ += result.code() == ErrorCode::kOverloaded ? 1 : 0;
  }

  Task<> GenerateHostReads(double reads_per_second) {
    std::mt19937_64 random(1);
    while (true) {
      const double uniform = static_cast<double>(random() % 1'000'000 + 1) / 1e6;
      co_await runtime_.Sleep(std::chrono::duration_cast<Duration>(-std::log(uniform) / reads_per_second * 1s));
      tasks_.Spawn(ReadForHost());
    }
  }

  Task<> ReadInBackground(BackgroundPriority priority) {
    while (true) {
      if ((co_await scheduler_.RunBackgroundRead(priority, ReadDisk())).ok()) ++background_counts_[priority];
    }
  }

  void StartBackgroundReads(BackgroundPriority priority) {
    for (int count = 0; count < 16; ++count) tasks_.Spawn(ReadInBackground(priority));
  }

  // In virtual time.
  Duration MeasureP99(Duration duration) {
    latencies_.clear();
    simulator_.RunFor(duration);
    std::ranges::sort(latencies_);
    return latencies_.at(latencies_.size() * 99 / 100);
  }

  Simulator simulator_{1};
  Runtime& runtime_ = simulator_.runtime();
  ReadScheduler scheduler_{runtime_};
  TimePoint idle_time_;
  int64_t next_slot_ = 0;
  size_t disk_read_count_ = 0;
  size_t refusal_count_ = 0;
  std::vector<Duration> latencies_;
  std::map<BackgroundPriority, size_t> background_counts_;
  TaskGroup tasks_;
};

TEST_P(ReadSchedulerTest, RepairTakesWhatTheHostsLeave) {
  tasks_.Spawn(GenerateHostReads(60));
  const Duration normal_p99 = MeasureP99(100s);
  StartBackgroundReads(BackgroundPriority::kRepair);
  // The scheduler tolerates 10 ms on any disk.
  EXPECT_LE(MeasureP99(100s), std::max<Duration>(3 * normal_p99, 10ms));
  EXPECT_GT(background_counts_[BackgroundPriority::kRepair], 100 * 20);
}

TEST_P(ReadSchedulerTest, RepairUsesAnIdleDiskFully) {
  StartBackgroundReads(BackgroundPriority::kRepair);
  simulator_.RunFor(10s);
  EXPECT_GT(background_counts_[BackgroundPriority::kRepair], 1450);
}

TEST_P(ReadSchedulerTest, OverloadExpiresReadsBeforeTheDiskAndDoesNotStopRepair) {
  tasks_.Spawn(GenerateHostReads(300));
  StartBackgroundReads(BackgroundPriority::kRepair);
  simulator_.RunFor(60s);
  EXPECT_GT(refusal_count_, 60 * 130);
  EXPECT_LT(disk_read_count_, 60 * 150 + 2 * ReadScheduler::kMaxHostReadCount);
  EXPECT_GT(background_counts_[BackgroundPriority::kRepair], 60);
}

TEST_P(ReadSchedulerTest, HigherPriorityGoesFirst) {
  StartBackgroundReads(BackgroundPriority::kScrub);
  StartBackgroundReads(BackgroundPriority::kRepair);
  StartBackgroundReads(BackgroundPriority::kUrgent);
  simulator_.RunFor(10s);
  EXPECT_GT(background_counts_[BackgroundPriority::kUrgent], 1400);
  EXPECT_LE(background_counts_[BackgroundPriority::kScrub], 16);
}

INSTANTIATE_TEST_SUITE_P(Disks, ReadSchedulerTest, testing::Values(DiskModel::kSerial, DiskModel::kQuota));

}  // namespace
}  // namespace rowan
