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
  JoinHosts(320);
  EXPECT_EQ(JoinHosts(320), std::set<size_t>{160});
  for (int count = 0; count < 4; ++count) {
    now_ += JoinCacheGroupRequest::kMaxRenewalInterval;
    JoinHosts(140);
  }
  EXPECT_EQ(JoinHosts(140), std::set<size_t>{140});
  EXPECT_EQ(table_.CountMembers(), 140);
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
