#include "fuse/transactions/view_table.h"

#include <gtest/gtest.h>

#include "client/transactions/view_name.h"
#include "fuse/live/node_map.h"

namespace rowan {
namespace {

constexpr InodeId kDirectory{7};

class ViewTableTest : public testing::Test {
 protected:
  ViewTable CreateTable(RetainedMemory& memory) {
    return ViewTable(memory, [this](uint64_t node) { return cached_nodes_.contains(node); });
  }

  // Its tag is its id, unless `tag` is set.
  ViewTable::View& AddView(uint32_t volume_index, uint64_t id, uint64_t job_handle = 0, uint64_t tag = 0) {
    return **views_.AddView({.volume_index = volume_index,
                             .id = TransactionId(id),
                             .root = AddBranchTag(BranchTag(tag != 0 ? tag : id), kDirectory),
                             .job_handle = job_handle},
                            now_);
  }

  TimePoint now_{};
  const FileDescriptor file_ = *SharedMemory::CreateFile("test");
  RetainedMemory memory_{file_.get()};
  std::set<uint64_t> cached_nodes_;
  ViewTable views_ = CreateTable(memory_);
};

TEST_F(ViewTableTest, NodesAreDistinctAndSurviveARestart) {
  for (const uint32_t volume_index : {0, 1}) {
    for (const uint64_t id : {uint64_t{1}, kMaxBranchTag.value()}) AddView(volume_index, id);
  }
  RetainedMemory successor_memory(file_.get());
  ViewTable successor_views = CreateTable(successor_memory);
  std::set<uint64_t> seen_nodes;
  for (const uint32_t volume_index : {0, 1}) {
    const NodeMap nodes(volume_index, kDirectory, &views_);
    const NodeMap successor_nodes(volume_index, kDirectory, &successor_views);
    for (const BranchTag tag : {BranchTag(), BranchTag(1), kMaxBranchTag}) {
      for (const InodeId untagged_inode : {kRootInode, kDirectory, kFirstBranchInode - 1}) {
        const InodeId inode = AddBranchTag(tag, untagged_inode);
        for (const uint64_t node : {nodes.GetNode(inode), nodes.GetAliasNode(inode, /*sequence=*/1023)}) {
          EXPECT_TRUE(seen_nodes.insert(node).second);
          EXPECT_EQ(NodeMap::IsViewNode(node), tag != BranchTag());
          EXPECT_EQ(successor_nodes.GetInode(node), inode);
        }
      }
    }
  }
}

TEST_F(ViewTableTest, OnlyViewsThatTheKernelHasForgottenAreRemoved) {
  const ViewTable::RetainedView cached = AddView(0, 1).state;
  cached_nodes_.insert(NodeMap::GetViewNode(cached.slot, cached.root));
  AddView(0, 2, /*job_handle=*/5);
  AddView(0, 3);
  now_ += 1min;
  for (uint64_t id = 4; id < 200; ++id) AddView(0, id);
  for (uint64_t id = 1; id < 200; ++id) EXPECT_EQ(views_.FindView(0, TransactionId(id)) == nullptr, id == 3) << id;
}

TEST_F(ViewTableTest, RepeatedTagEndsTheOlderView) {
  const ViewTable::View& older = AddView(0, 1);
  const ViewTable::View& newer = AddView(0, 2, 0, /*tag=*/1);
  EXPECT_TRUE(older.state.has_ended);
  EXPECT_FALSE(newer.state.has_ended);
  EXPECT_EQ(views_.FindSlot(0, BranchTag(1)), newer.state.slot);
}

TEST(ViewNameTest, EachTransactionHasOneName) {
  EXPECT_EQ(ParseViewName(FormatViewName(TransactionId(UINT64_MAX))), TransactionId(UINT64_MAX));
  for (const std::string suffix : {"", "0", "07", "7 ", "+7", "-7", "7.tmp", "18446744073709551616"}) {
    EXPECT_EQ(ParseViewName(".transaction-" + suffix), std::nullopt) << suffix;
  }
}

}  // namespace
}  // namespace rowan
