#include "bench/history_checker.h"

#include <gmock/gmock.h>

#include <random>

namespace rowan {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;

std::vector<std::string> CheckText(std::string_view text) { return CheckHistory(*ParseHistory(text)); }

TEST(HistoryCheckerTest, FindsStaleRead) {
  EXPECT_THAT(CheckText("write a f 1 2 ok 0 16:1\nwrite a f 3 4 ok 8 16:2\nread b f 5 6 ok 0 16:1"),
              Contains(HasSubstr("stale read")));
}

TEST(HistoryCheckerTest, FindsLostWrite) {
  EXPECT_THAT(CheckText("write a f 1 2 ok 0 16:1\nread b f 5 6 ok 0 16:0"), Contains(HasSubstr("stale read")));
}

TEST(HistoryCheckerTest, FindsTornReadOfWriteInProgress) {
  EXPECT_THAT(CheckText("write a f 1 2 ok 0 16:1\nwrite a f 3 9 ok 0 16:2\nread b f 5 6 ok 0 8:2 8:1"),
              Contains(HasSubstr("torn read")));
}

TEST(HistoryCheckerTest, FindsMixOfConcurrentWrites) {
  EXPECT_THAT(CheckText("write a f 1 9 ok 0 16:1\nwrite c f 1 9 ok 0 16:2\nread b f 5 6 ok 0 8:2 8:1"),
              Contains(HasSubstr("not linearizable")));
}

TEST(HistoryCheckerTest, FindsReadOfTwoVersionsOfDisjointRanges) {
  EXPECT_THAT(CheckText("write a f 2 3 ok 0 8:1\nwrite a f 4 5 ok 8 8:2\nread b f 1 9 ok 0 8:0 8:2"),
              Contains(HasSubstr("not linearizable")));
}

TEST(HistoryCheckerTest, FindsReadThatGoesBackwards) {
  EXPECT_THAT(CheckText("write a f 1 2 unknown 0 8:1\nread b f 3 4 ok 0 8:1\nread b f 5 6 ok 0 8:0"),
              Contains(HasSubstr("stale read")));
}

TEST(HistoryCheckerTest, FindsWriteThatAppliedTwice) {
  EXPECT_THAT(
      CheckText("write a f 1 20 ok 0 8:1\nread b f 2 3 ok 0 8:1\nwrite b f 4 5 ok 0 8:2\nread b f 6 7 ok 0 8:1"),
      Contains(HasSubstr("stale read")));
}

TEST(HistoryCheckerTest, FindsFailedWriteAndGarbage) {
  EXPECT_THAT(CheckText("write a f 1 2 failed 0 8:1\nread b f 3 4 ok 0 8:1"), Contains(HasSubstr("failed write")));
  EXPECT_THAT(CheckText("write a f 1 2 ok 0 8:1\nread b f 3 4 ok 0 16:1"), Contains(HasSubstr("nobody wrote")));
}

TEST(HistoryCheckerTest, AcceptsUnknownWriteThatAppliesLateOrNever) {
  EXPECT_THAT(CheckText("write a f 1 2 unknown 0 8:1\nread b f 3 4 ok 0 8:0\nread b f 5 6 ok 0 8:1\n"
                        "write a f 7 8 unknown 0 8:2\nread b f 9 10 ok 0 8:1"),
              IsEmpty());
}

TEST(HistoryCheckerTest, FindsReleaseThatGoesBackwards) {
  EXPECT_THAT(CheckText("publish p c 1 2 ok 5\nresolve h c 3 4 ok 4"), Contains(HasSubstr("backwards")));
  EXPECT_THAT(CheckText("resolve h c 1 2 ok 5\nresolve h c 3 4 ok 4"), Contains(HasSubstr("backwards")));
  EXPECT_THAT(CheckText("publish p c 1 9 ok 5\nresolve h c 3 4 ok 4\nresolve h c 5 6 ok 5"), IsEmpty());
}

TEST(HistoryCheckerTest, AcceptsRandomLinearizableHistories) {
  constexpr uint64_t kWordCount = 32 * 1024;
  for (uint64_t seed = 0; seed < 10; ++seed) {
    std::mt19937_64 random(seed);
    std::string file(kWordCount * kPatternWordBytes, '\0');
    History history;
    for (uint64_t step = 1; step <= 2000; ++step) {
      const uint64_t first_word = random() % kWordCount;
      const uint64_t length = (1 + random() % (kWordCount - first_word)) * kPatternWordBytes;
      const uint64_t time = 1000 + 10 * step;
      RecordedCall call{RecordedCallKind::kRead, "client", "file", time - random() % 100, time + random() % 100};
      call.position = first_word * kPatternWordBytes;
      if (random() % 2 == 0) {
        call.kind = RecordedCallKind::kWrite;
        call.outcome = random() % 10 == 0 ? CallOutcome::kUnknown : CallOutcome::kOk;
        FillPattern({&file[call.position], length}, call.position, step);
      }
      call.runs = ParsePattern({&file[call.position], length}, call.position);
      ASSERT_EQ(ParseHistory(FormatCall(call))->front(), call);
      history.push_back(call);
    }
    EXPECT_THAT(CheckHistory(history), IsEmpty()) << "seed " << seed;
  }
}

TEST(DataPatternTest, MisplacedDataIsGarbage) {
  std::string data(64, '\0');
  FillPattern(data, 4096, 7);
  EXPECT_THAT(ParsePattern(data, 4096), testing::ElementsAre(PatternRun{64, 7}));
  EXPECT_THAT(ParsePattern(data, 8192), testing::ElementsAre(PatternRun{64, kGarbageWriteId}));
}

TEST(HistoryTest, ErrorNamesLineAndValue) {
  EXPECT_THAT(ParseHistory("# comment\r\n\r\nread a f 1 x ok 0\r\n").status().message, HasSubstr("line 3: \"x\""));
}

}  // namespace
}  // namespace rowan
