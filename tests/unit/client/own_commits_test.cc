#include "client/session/own_commits.h"

#include <gtest/gtest.h>

namespace rowan {
namespace {

TEST(OwnCommitsTest, RangeWithAGapIsNotContained) {
  OwnCommits commits;
  for (const uint64_t version : {14, 11, 12, 12, 15}) commits.RecordVersion(Version(version));
  EXPECT_TRUE(commits.ContainsVersions(Version(10), Version(12)));
  EXPECT_FALSE(commits.ContainsVersions(Version(9), Version(12)));
  EXPECT_FALSE(commits.ContainsVersions(Version(10), Version(15)));
  EXPECT_FALSE(commits.ContainsVersions(Version(13), Version(13)));
  commits.RecordVersion(Version(13));
  EXPECT_TRUE(commits.ContainsVersions(Version(10), Version(15)));
  EXPECT_FALSE(commits.ContainsVersions(Version(10), Version(16)));
  commits.ForgetVersions();
  EXPECT_FALSE(commits.ContainsVersions(Version(14), Version(15)));
}

TEST(OwnCommitsTest, ResultIsPendingOnlyAboveItsFloor) {
  OwnCommits commits;
  {
    const auto mutation = commits.BeginMutation(Version(10));
    EXPECT_FALSE(commits.HasPendingResult(Version(10)));
    EXPECT_TRUE(commits.HasPendingResult(Version(11)));
  }
  EXPECT_FALSE(commits.HasPendingResult(Version(11)));
}

}  // namespace
}  // namespace rowan
