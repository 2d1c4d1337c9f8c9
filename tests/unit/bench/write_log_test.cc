#include "bench/write_log.h"

#include <gmock/gmock.h>

namespace rowan {
namespace {

using testing::HasSubstr;

constexpr uint64_t kBlockIndex = 3;
constexpr BlockHeader kPrefill{kBlockIndex, 10, 0};
constexpr LoggedWrite kFirstWrite{{kBlockIndex, 11, 1}, 1000ms, 1010ms};

Status CheckStoredWrite(const std::vector<LoggedWrite>& writes, const BlockHeader& stored) {
  DurabilityChecker checker(100ms);
  checker.AddWrites(writes);
  std::string block(kLoadBlockBytes, '\0');
  FillBlock(stored, block);
  return checker.CheckBlock(kBlockIndex, block);
}

TEST(DurabilityCheckerTest, RejectsDataThatPrecedesAnAcknowledgedWrite) {
  EXPECT_THAT(CheckStoredWrite({kFirstWrite}, kPrefill).message, HasSubstr("lost write"));
  for (const LoggedWrite& later :
       {LoggedWrite{{kBlockIndex, 11, 2}, 1011ms, 1020ms}, LoggedWrite{{kBlockIndex, 12, 1}, 1111ms, 1120ms}}) {
    EXPECT_THAT(CheckStoredWrite({kFirstWrite, later}, kFirstWrite.header).message, HasSubstr("lost write"));
    EXPECT_TRUE(CheckStoredWrite({kFirstWrite, later}, later.header).ok());
  }
}

TEST(DurabilityCheckerTest, AcceptsEitherOrderWithinTheClockError) {
  const LoggedWrite other{{kBlockIndex, 12, 1}, 1100ms, 1120ms};
  EXPECT_TRUE(CheckStoredWrite({kFirstWrite, other}, kFirstWrite.header).ok());
  EXPECT_TRUE(CheckStoredWrite({kFirstWrite, other}, other.header).ok());
}

TEST(DurabilityCheckerTest, AcceptsAnUnacknowledgedWriteAtAnyTime) {
  const LoggedWrite failed{{kBlockIndex, 11, 7}, 1ms};
  EXPECT_TRUE(CheckStoredWrite({failed}, kPrefill).ok());
  EXPECT_TRUE(CheckStoredWrite({failed, kFirstWrite}, failed.header).ok());
}

}  // namespace
}  // namespace rowan
