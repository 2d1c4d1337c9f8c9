#include "site/cache_group_table.h"

#include <gtest/gtest.h>

namespace rowan {
namespace {

class CacheGroupTableTest : public testing::Test {
 protected:
  // The group sizes that the first `host_count` hosts are told.
  std::set<size_t> JoinHosts(size_t host_count, const std::string& channel = "assets") {
    std::set<size_t> sizes;
    for (size_t index = 0; index < host_count; ++index) {
      sizes.insert(table_.JoinGroup({"farm"}, {channel, fmt::format("host-{}:7900", index)}, now_)->size());
    }
    return sizes;
  }

  CacheGroupTable table_{[](const PeerIdentity&, const std::string&) { return true; }};
  TimePoint now_;
};

TEST_F(CacheGroupTableTest, GroupsSplitEvenlyAndMergeWhenHostsLeave) {
  JoinHosts(160);
  EXPECT_EQ(JoinHosts(160), std::set<size_t>{80});
  for (int count = 0; count < 4; ++count) {
    now_ += JoinCacheGroupRequest::kMaxRenewalInterval;
    JoinHosts(70);
  }
  EXPECT_EQ(JoinHosts(70), std::set<size_t>{70});
  EXPECT_EQ(table_.CountMembers(), 70);
}

TEST_F(CacheGroupTableTest, ChannelsHaveSeparateGroups) {
  JoinHosts(5);
  EXPECT_EQ(JoinHosts(1, "tools"), std::set<size_t>{1});
}

TEST_F(CacheGroupTableTest, AddressBelongsToOneNameUntilItExpires) {
  JoinHosts(1);
  const JoinCacheGroupRequest request{"assets", "host-0:7900"};
  EXPECT_EQ(table_.JoinGroup({"other"}, request, now_).code(), ErrorCode::kBusy);
  EXPECT_TRUE(table_.JoinGroup({"other"}, request, now_ + CacheGroupTable::kMemberTimeout).ok());
  EXPECT_EQ(table_.JoinGroup({"farm"}, {"assets", std::string(256, 'a')}, now_).code(), ErrorCode::kInvalidArgument);
}

}  // namespace
}  // namespace rowan
