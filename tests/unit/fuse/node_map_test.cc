#include "fuse/live/node_map.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

namespace rowan {
namespace {

constexpr uint64_t kFirstLargeInodeId = uint64_t{1} << 34;

bool HasDistinctAliases(InodeId inode) {
  const NodeMap nodes(/*volume_index=*/1);
  return nodes.GetAliasNode(inode, 1) != nodes.GetAliasNode(inode, 2);
}

TEST(NodeMapTest, SuccessiveAliasesHaveDifferentNodeIds) {
  EXPECT_TRUE(HasDistinctAliases(InodeId(kFirstLargeInodeId - 1)));
}

// Expected failure, mark8-4: the kernel fails the descriptors of an alias whose node id gets another generation.
TEST(NodeMapTest, SuccessiveAliasesOfALargeInodeIdHaveDifferentNodeIds) {
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(HasDistinctAliases(InodeId(kFirstLargeInodeId))), "HasDistinctAliases");
}

}  // namespace
}  // namespace rowan
