#include "cli/mounts/mount_helper.h"

#include <gmock/gmock.h>

namespace rowan {
namespace {

using testing::ElementsAre;

TEST(MountHelperTest, TranslatesOptionNamesButNotValues) {
  EXPECT_THAT(*TranslateMountHelperArguments(
                  {"shots", "/mnt/shots", "-sn", "-o", "ro,_netdev,,state_directory=/a_b,x-a=1", "-t", "rowan"}),
              ElementsAre("mount", "--read-only", "--state-directory=/a_b", "--", "shots", "/mnt/shots"));
  EXPECT_THAT(*TranslateMountHelperArguments({"-o", "ro,release,site=a", "assets", "/mnt"}),
              ElementsAre("release", "mount", "--site=a", "--", "assets", "/mnt"));
}

TEST(MountHelperTest, KeepsTheCommasOfAQuotedValue) {
  EXPECT_THAT(*TranslateMountHelperArguments({"shots", "/mnt", "-o", R"(context="u:r:t:s0:c1,c2",ro)"}),
              ElementsAre("mount", "--context=u:r:t:s0:c1,c2", "--read-only", "--", "shots", "/mnt"));
}

TEST(MountHelperTest, NeverTakesAPartOfTheSourceForTheVolume) {
  EXPECT_THAT(*TranslateMountHelperArguments({"shots:/assets", "/mnt"}),
              ElementsAre("mount", "--", "shots:/assets", "/mnt"));
  EXPECT_EQ(TranslateMountHelperArguments({"/shots/assets", "/mnt"}).code(), ErrorCode::kInvalidArgument);
}

TEST(MountHelperTest, DryRunDoesNothingAndInvalidArgumentsAreRefused) {
  EXPECT_THAT(*TranslateMountHelperArguments({"shots", "/mnt", "-fv"}), ElementsAre());
  EXPECT_EQ(TranslateMountHelperArguments({"shots"}).code(), ErrorCode::kInvalidArgument);
  EXPECT_EQ(TranslateMountHelperArguments({"shots", "/mnt", "-o"}).code(), ErrorCode::kInvalidArgument);
  EXPECT_EQ(TranslateMountHelperArguments({"shots", "/mnt", "-N", "1"}).code(), ErrorCode::kInvalidArgument);
}

}  // namespace
}  // namespace rowan
