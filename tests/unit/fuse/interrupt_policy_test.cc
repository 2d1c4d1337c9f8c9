#include "fuse/device/interrupt_policy.h"

#include <gtest/gtest.h>

#include <csignal>

#include "runtime/process_status.h"

namespace rowan {
namespace {

int SelectError(RequestKind kind, int signal_number, Duration age) {
  return SelectInterruptError(kind, uint64_t{1} << (signal_number - 1), age);
}

TEST(InterruptPolicyTest, HandledSignalsSpareARequestDuringAFailover) {
  EXPECT_EQ(SelectError(RequestKind::kQuery, SIGINT, 2s), 0);
  EXPECT_EQ(SelectError(RequestKind::kMutation, SIGINT, 2s), 0);
}

TEST(InterruptPolicyTest, KilledCallerIsReleasedAtOnce) {
  EXPECT_EQ(SelectError(RequestKind::kQuery, SIGKILL, 0s), EINTR);
  EXPECT_EQ(SelectError(RequestKind::kMutation, SIGKILL, 0s), EIO);
}

TEST(InterruptPolicyTest, StalledMutationNeverInvitesARestart) {
  EXPECT_EQ(SelectError(RequestKind::kQuery, SIGALRM, 1min), EINTR);
  EXPECT_EQ(SelectError(RequestKind::kMutation, SIGALRM, 1min), 0);
  EXPECT_EQ(SelectError(RequestKind::kMutation, SIGINT, 1min), EIO);
}

TEST(ProcessStatusTest, BlockedSignalsAreNotDeliverable) {
  const auto status = ParseProcessStatus("Name:\tPPid:\t9\nPPid:\t12\nSigPnd:\t0100\nShdPnd:\t4002\nSigBlk:\t4000\n");
  ASSERT_TRUE(status);
  EXPECT_EQ(status->parent_id, 12);
  EXPECT_EQ(status->deliverable_signals, 0x102);
}

TEST(ProcessStatusTest, ReadsProc) {
  EXPECT_EQ(ReadProcessStatus(getpid()).value_or(ProcessStatus{-1}).parent_id, getppid());
  EXPECT_FALSE(ReadProcessStatus(0));
}

}  // namespace
}  // namespace rowan
