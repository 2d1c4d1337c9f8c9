#include "site/read_advisor.h"

#include <gmock/gmock.h>

namespace rowan {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class ReadAdvisorTest : public testing::Test {
 protected:
  // Reports that `session` has read the files `names`, and returns the names that it is advised to read.
  std::vector<std::string> Advise(uint64_t session, const std::vector<std::string>& names,
                                  std::string channel = "assets") {
    AdviseReadsRequest request{std::move(channel), SessionId(session), {}, /*requests_regions=*/true};
    for (const std::string& name : names) request.read_regions.push_back({VolumeId(1), kRootInode, name});
    const Result<std::vector<FileRegion>> regions = advisor_.AdviseHost(request);
    std::vector<std::string> advised_names;
    for (const FileRegion& region : *regions) advised_names.push_back(region.name);
    return advised_names;
  }

  ReadAdvisor advisor_;
};

TEST_F(ReadAdvisorTest, NamesTheUnreadFilesOfSimilarHostsOnce) {
  Advise(1, {"scene", "sky", "rock"});
  Advise(2, {"other-scene", "water"});
  EXPECT_THAT(Advise(3, {"scene"}), ElementsAre("sky", "rock"));
  EXPECT_THAT(Advise(3, {}), IsEmpty());
}

TEST_F(ReadAdvisorTest, RanksAFileHigherTheMoreHostsHaveReadIt) {
  Advise(1, {"scene", "rare", "common"});
  Advise(2, {"scene", "common"});
  EXPECT_THAT(Advise(3, {"scene"}), ElementsAre("common", "rare"));
}

TEST_F(ReadAdvisorTest, NeverRevealsTheNamesOfAnotherChannel) {
  Advise(1, {"scene", "secret"}, "other");
  EXPECT_THAT(Advise(2, {"scene"}), IsEmpty());
  EXPECT_THAT(Advise(1, {"scene"}), IsEmpty());
}

TEST_F(ReadAdvisorTest, RefusesTooManyRegions) {
  const AdviseReadsRequest request{"assets", SessionId(1), std::vector<FileRegion>(kMaxAdviceRegionCount + 1)};
  EXPECT_EQ(advisor_.AdviseHost(request).code(), ErrorCode::kInvalidArgument);
}

}  // namespace
}  // namespace rowan
