#include "fuse/caller/thread_progress.h"

#include <gtest/gtest.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <thread>

namespace rowan {
namespace {

ThreadActivity MakeRunnable(Duration cpu_time, std::optional<SampledTimes> sampled_times) {
  return {.is_runnable = true, .cpu_time = cpu_time, .sampled_times = sampled_times};
}

TEST(ThreadProgressTest, CpuTimeProvesNothingBesideSampledTimes) {
  for (const SampledTimes& proof : {SampledTimes{.user_time = 1ms}, SampledTimes{.system_time = 20ms}}) {
    ThreadProgress progress(1);
    EXPECT_EQ(progress.HasAdvanced(MakeRunnable(0s, SampledTimes())), false);
    EXPECT_EQ(progress.HasAdvanced(MakeRunnable(60s, SampledTimes{.system_time = 10ms})), false);
    EXPECT_EQ(progress.HasAdvanced(MakeRunnable(90s, std::nullopt)), false);
    EXPECT_EQ(progress.HasAdvanced(MakeRunnable(90s, proof)), true);
  }
}

TEST(ThreadProgressTest, LongCpuTimeReplacesUnknownSampledTimes) {
  ThreadProgress progress(1);
  EXPECT_EQ(progress.HasAdvanced(MakeRunnable(1s, std::nullopt)), false);
  EXPECT_EQ(progress.HasAdvanced(MakeRunnable(1099ms, std::nullopt)), false);
  EXPECT_EQ(progress.HasAdvanced(MakeRunnable(1100ms, std::nullopt)), true);
}

TEST(ThreadProgressTest, KernelSamplesTheUserTimeOfABusyProcess) {
  const pid_t child = fork();
  ASSERT_GE(child, 0);
  for (volatile bool is_child = child == 0; is_child;) {
  }
  bool has_user_time = false;
  for (int count = 0; count < 60'000 && !has_user_time; ++count) {
    std::this_thread::sleep_for(ThreadProgress::kPollInterval);
    const ThreadActivity activity = ReadThreadActivity(child).value_or(ThreadActivity());
    has_user_time = activity.sampled_times.value_or(SampledTimes()).user_time > Duration::zero();
  }
  kill(child, SIGKILL);
  waitpid(child, nullptr, 0);
  EXPECT_TRUE(has_user_time);
  EXPECT_FALSE(ReadThreadActivity(child).value_or(ThreadActivity{.is_runnable = true}).is_runnable);
}

}  // namespace
}  // namespace rowan
