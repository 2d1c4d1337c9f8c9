// The mark of a file whose creation has applied after its caller was gone.
#include "unit/volume/test_shard.h"

namespace rowan {
namespace {

class AbandonedCreationTest : public testing::Test, public TestShard {
 protected:
  void SetUp() override {
    const Result<MutationResult> created = Mutate(
        CreateInode{.directory = kRootInode, .name = "frame", .mode = S_IFREG | 0644, .is_open_for_writing = true});
    file = created->attributes->inode;
    creation_sequence = last_sequence;
  }

  void ReportAbandonment() {
    Mutation mutation = MakeMutation(NoOperation{});
    mutation.abandoned_creations = {creation_sequence};
    ASSERT_EQ(Commit(mutation).status(), Status());
  }
  bool IsUnfinished() { return !RunQuery(ListUnfinishedQuery{})->files.empty(); }

  InodeId file;
  uint64_t creation_sequence = 0;
};

TEST_F(AbandonedCreationTest, FileThatAnotherHostHasWrittenIsFinished) {
  const WriteData write{.inode = file, .payload = MakePayload(10), .closes_file = true};
  ASSERT_EQ(Mutate(write, OpenWriter("other")).status(), Status());
  ASSERT_TRUE(IsUnfinished());
  ReportAbandonment();
  EXPECT_FALSE(IsUnfinished());
}

TEST_F(AbandonedCreationTest, FileThatItsHostIsWritingStaysUnfinished) {
  Mutation write = MakeMutation(WriteData{.inode = file, .payload = MakePayload(10)});
  write.lowest_unfinished_sequence = creation_sequence;
  ASSERT_EQ(Commit(write).status(), Status());
  ReportAbandonment();
  EXPECT_TRUE(IsUnfinished());
}

}  // namespace
}  // namespace rowan
