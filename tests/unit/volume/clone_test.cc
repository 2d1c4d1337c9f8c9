// What a clone costs, and what it does with the state of its source. clone_model_test.cc checks its content.
#include "unit/volume/test_shard.h"
#include "volume/map/keys.h"

namespace rowan {
namespace {

class CloneTest : public testing::Test, public TestShard {
 protected:
  // Replaces `clone_` by its clone.
  void AddGeneration() {
    const VolumeId source = std::exchange(clone_, clone_ + 1);
    ASSERT_EQ(Apply(CreateShardCloneCommand{kGroup, source, clone_}).status(), Status());
  }
  TestView GetCloneView() {
    return {[this](ViewQuery query) {
      query.view.volume = clone_;
      return state->queries().AnswerQuery(query);
    }};
  }
  Result<MutationResult> MutateClone(Operation operation) {
    Mutation mutation = MakeMutation(OpenSession{"host-b", {}, true});
    mutation.volume = clone_;
    const SessionId clone_session = Commit(mutation)->session;
    mutation = MakeMutation(std::move(operation), clone_session);
    mutation.volume = clone_;
    return Commit(mutation);
  }

  VolumeId clone_ = kVolume;
};

TEST_F(CloneTest, PurgedSourceGetsNoNewClone) {
  AddGeneration();
  Create("later");
  ASSERT_TRUE(Apply(DeleteShardVolumeCommand{kGroup, kVolume}).ok());
  EXPECT_EQ(Apply(CreateShardCloneCommand{kGroup, kVolume, clone_ + 1}).code(), ErrorCode::kNotFound);
  EXPECT_EQ(Apply(CreateShardCloneCommand{kGroup, kVolume, clone_}).status(), Status()) << "a retry";
}

TEST_F(CloneTest, CreationIsConstantAndReadsDoNotGrowWithTheGenerations) {
  for (int index = 0; index < 2000; ++index) Create(std::to_string(index));
  for (int generation_count = 0; generation_count < 40; ++generation_count) {
    Reopen();
    const size_t record_count = disk.values.size();
    disk.read_count = 0;
    AddGeneration();
    EXPECT_LT(disk.read_count, 100);
    Reopen();
    EXPECT_LT(disk.values.size(), record_count + 20);
    ReclaimAll();
    Reopen();
    disk.read_count = 0;
    EXPECT_TRUE(GetCloneView().RunQuery(LookupQuery{kRootInode, "77"}).ok());
    EXPECT_LT(disk.read_count, 60) << "generation " << generation_count;
  }
}

TEST_F(CloneTest, FilesStayUnfinishedBeyondTheListOfTheSnapshot) {
  std::vector<InodeId> files;
  for (int index = 0; index < 300; ++index) Write(files.emplace_back(Create(std::to_string(index))), 0, 10);
  AddGeneration();
  for (const InodeId file : files) ASSERT_TRUE(Apply(AcceptUnfinishedCommand{kGroup, clone_, file}).ok());
  EXPECT_EQ(Apply(HoldVolumeCommand{kGroup, clone_, 1, 1s}).code(), ErrorCode::kBusy);
  ASSERT_TRUE(Apply(CountDirectoriesCommand{clone_, 1000}).ok());
  EXPECT_TRUE(Apply(HoldVolumeCommand{kGroup, clone_, 1, 1s}).ok());
  EXPECT_EQ(Apply(HoldVolumeCommand{kGroup, kVolume, 1, 1s}).code(), ErrorCode::kBusy);
}

TEST_F(CloneTest, WriteLeasesOfTheSourceDoNotApplyAndItsFilesCountTowardsQuotas) {
  Write(Mutate(CreateInode{.directory = kRootInode, .name = "frame", .mode = S_IFREG, .user_id = 7})->attributes->inode,
        0, 5000);
  Mutation creation = MakeMutation(
      CreateInode{.directory = kRootInode, .name = "log", .mode = S_IFREG, .user_id = 7, .is_open_for_writing = true});
  creation.requests_write_lease = true;
  const Attributes log = *Commit(creation)->attributes;
  ASSERT_EQ(log.write_lease_holder, session);
  AddGeneration();
  ASSERT_TRUE(Apply(SetUserQuotaCommand{kGroup, clone_, 7, 6000}).ok());
  ReclaimAll();
  const auto write_log = [&](uint32_t length) {
    StoredRange payload = MakePayload(length);
    payload.range.object.volume = clone_;
    return MutateClone(WriteData{log.inode, 0, false, payload}).code();
  };
  EXPECT_EQ(write_log(2000), ErrorCode::kQuotaExceeded);
  EXPECT_EQ(write_log(1000), ErrorCode::kOk);
}

TEST_F(CloneTest, UnreclaimedHoleOfTheSourceStopsCounting) {
  const InodeId file = Create("sparse");
  for (uint64_t index = 0; index < 4000; ++index) Write(file, index * kMiB, 10);
  ASSERT_TRUE(Mutate(AllocateRange{file, {1200 * kMiB, 1600 * kMiB}, /*punches_hole=*/true}).ok());
  ASSERT_GT(GetAttributes(file).allocated_bytes, 24'000);
  AddGeneration();
  ReclaimAll();
  EXPECT_EQ(GetCloneView().RunQuery(GetUsageQuery())->used_bytes, 24'000);
}

TEST_F(CloneTest, ReclaimsWhatItsSourceHadRemoved) {
  Write(Create("kept"), 0, 10);
  const InodeId directory = Create("directory", S_IFDIR | 0755);
  Write(Create("removed", S_IFREG | 0644, directory), 0, kMiB);
  ASSERT_TRUE(Mutate(RemoveEntry{directory, "removed"}).ok());
  ASSERT_TRUE(Mutate(RemoveEntry{kRootInode, "directory", /*is_directory=*/true}).ok());
  AddGeneration();
  // The clone's own unlinked inode waits for its sessions.
  ASSERT_TRUE(MutateClone(RemoveEntry{kRootInode, "kept"}).ok());
  ASSERT_TRUE(Apply(CountDirectoriesCommand{clone_, 100}).ok());
  ASSERT_TRUE(Apply(ReclaimRecords{}).ok());
  EXPECT_EQ(GetCloneView().RunQuery(GetUsageQuery())->inode_count, 2);
  EXPECT_EQ(CheckMap().defect_count, 0);
  EXPECT_FALSE(CheckMap(clone_).has_wrong_directory_totals);
}

TEST_F(CloneTest, CheckFindsAMissingRecordOfTheClone) {
  const InodeId file = Create("tile");
  Write(file, 0, 5000);
  AddGeneration();
  ASSERT_TRUE(MutateClone(SetAttributes{.inode = file, .size = 100}).ok());
  Reopen();
  ASSERT_EQ(CheckMap(clone_).defect_count, 0);
  disk.values.erase(std::string(
      volume::MakeVolumeKey(clone_, volume::VolumeTable::kLive, volume::RecordKey{volume::RecordKind::kChunk, file})));
  Reopen();
  expects_whole_map = false;
  EXPECT_EQ(CheckMap(clone_).damaged_files, std::vector<std::string>{"\"/tile\" lacks map records"});
  EXPECT_EQ(CheckMap(kVolume).defect_count, 0);
}

}  // namespace
}  // namespace rowan
