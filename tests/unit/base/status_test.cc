#include "base/status.h"

#include <gtest/gtest.h>

#include <cerrno>

namespace rowan {
namespace {

Result<int> AddOne(Result<int> input) {
  ROWAN_ASSIGN_OR_RETURN(const int value, input);
  return value + 1;
}

TEST(StatusTest, PropagatesValuesAndErrors) {
  EXPECT_EQ(*AddOne(1), 2);
  EXPECT_EQ(AddOne(MakeError(ErrorCode::kBusy, "volume {}", 3)).status(), (Status{ErrorCode::kBusy, "volume 3"}));
}

TEST(StatusTest, PartsOfATemporaryResultOutliveIt) {
  const std::string text(100, 'x');
  const Status& status = Result<int>(Status{ErrorCode::kBusy, text}).status();
  const std::string& value = *Result<std::string>(text);
  EXPECT_EQ(status.message, text);
  EXPECT_EQ(value, text);
}

TEST(StatusTest, WrappingErrorInheritsTheCauseButNoTextSetsOne) {
  const Status loss = MakeError(ErrorCode::kUnavailable, ErrorCause::kDataLost, "object {}", 7);
  EXPECT_TRUE(IsDataLost(AddOne(MakeError(ErrorCode::kIoError, "volume {}: {}", 3, loss)).status()));
  EXPECT_FALSE(IsDataLost(MakeError(ErrorCode::kNotFound, "path {}", "no store has object")));
}

TEST(StatusTest, ConvertsErrno) {
  EXPECT_EQ(MakeSystemError(ENOENT, "open x"), (Status{ErrorCode::kNotFound, "open x: No such file or directory"}));
  EXPECT_EQ(MakeSystemError(EIO, "read").code, ErrorCode::kIoError);
  EXPECT_EQ(MakeSystemError(0, "read").code, ErrorCode::kIoError);
  EXPECT_EQ(ConvertToErrno(ErrorCode::kNoSpace), ENOSPC);
  EXPECT_EQ(ConvertToErrno(static_cast<ErrorCode>(200)), EIO);
}

TEST(StatusTest, EveryCodeHasAName) {
  for (auto code = static_cast<uint8_t>(ErrorCode::kOk); code <= static_cast<uint8_t>(ErrorCode::kConflict); ++code) {
    EXPECT_NE(GetErrorName(static_cast<ErrorCode>(code)), "unknown error") << int{code};
  }
}

}  // namespace
}  // namespace rowan
