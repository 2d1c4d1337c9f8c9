// A read of the store takes longer in a large volume than in a small one, so replacing a file must need few of them.
#include "unit/volume/test_shard.h"

namespace rowan {
namespace {

constexpr size_t kFileCount = 100;

class ReplacementCostTest : public testing::Test, public TestShard {
 protected:
  // Afterwards, a snapshot covers the first half of the files. All records but those of objects are stored and cached.
  ReplacementCostTest() {
    for (size_t index = 0; index < 2 * kFileCount; ++index) {
      if (index == kFileCount) snapshot = CreateSnapshot("old");
      Write(Create(std::to_string(index)), 0, 1000);
    }
    Reopen();
    for (size_t index = 0; index < 2 * kFileCount; ++index) {
      GetView().ListExtents(RunQuery(LookupQuery{kRootInode, std::to_string(index)})->inode);
    }
    disk.read_count = 0;
  }

  void ReplaceFiles() {
    for (size_t index = 0; index < kFileCount; ++index) {
      const RenameEntry rename{kRootInode, std::to_string(kFileCount + index), kRootInode, std::to_string(index)};
      ASSERT_TRUE(Mutate(rename).ok());
    }
  }

  Version snapshot;
};

TEST_F(ReplacementCostTest, CachedRecordsEnterTheHistoryWithoutARead) {
  const InodeId replaced = RunQuery(LookupQuery{kRootInode, "0"})->inode;
  ReplaceFiles();
  EXPECT_LT(disk.read_count, kFileCount / 10);
  Reopen();
  const Attributes attributes = *GetView(snapshot).RunQuery(LookupQuery{kRootInode, "0"});
  EXPECT_EQ(attributes.inode, replaced);
  EXPECT_EQ(attributes.link_count, 1u);
}

TEST_F(ReplacementCostTest, PreloadOfSmallUnlinkedFilesReadsOnlyTheirObjects) {
  ReplaceFiles();
  FreeInodes();
  disk.read_count = 0;
  state->garbage().TouchReclaimableRecords();
  EXPECT_LT(disk.read_count, kFileCount + kFileCount / 10);
}

}  // namespace
}  // namespace rowan
