// Named cases for the invariants that the state machine enforces.
#include "unit/volume/test_shard.h"

namespace rowan {
namespace {

class InvariantsTest : public testing::Test, public TestShard {
 protected:
  Mutation MakeAppend() { return MakeMutation(WriteData{file_, 0, true, MakePayload(10)}); }
  uint64_t GetSize() { return GetAttributes(file_).size; }
  void Reattach() { generation = Apply(AttachCommand{kGroup, kGateway, generation})->generation; }
  size_t CountDeadObjects() { return state->garbage().ListDeadObjects(SIZE_MAX).size(); }

  InodeId file_ = Create("file");
};

TEST_F(InvariantsTest, I1IdsDoNotRepeatAfterDeletionAndRestart) {
  const Generation old_generation = generation;
  const SessionId old_session = session;
  ASSERT_TRUE(Mutate(RemoveEntry{kRootInode, "file"}).ok());
  ASSERT_TRUE(Mutate(CloseSession()).ok());
  ASSERT_TRUE(Apply(ExpireAttachment{kGateway, generation}).ok());
  FreeInodes();
  ReclaimAll();
  Reopen();
  Reattach();
  session = OpenWriter("host-a");
  EXPECT_GT(generation, old_generation);
  EXPECT_GT(session, old_session);
  EXPECT_GT(Create("file"), file_);
}

TEST_F(InvariantsTest, I1GenerationsDifferBetweenShards) {
  MemoryStore other_disk;
  const auto other_shard = ShardState::Create(kGroup + 1, *other_disk.store, {});
  const ShardCommand attach{{}, AttachCommand{kGroup + 1, kGateway}};
  EXPECT_NE(std::any_cast<Result<AttachResponse>>(other_shard->Apply(attach))->generation, generation);
}

TEST_F(InvariantsTest, I2WriteAcrossChunksIsOneVersionOrNothing) {
  const Version before = GetVersion();
  const ObjectId object = Write(file_, 12345, kMaxIoBytes);
  EXPECT_EQ(GetVersion(), before + 1);
  ASSERT_TRUE(Apply(ResizeShardVolumeCommand{kGroup, kVolume, {}, kMaxIoBytes + 1}).ok());
  EXPECT_EQ(Mutate(WriteData{file_, 0, false, MakePayload(kMaxIoBytes)}).code(), ErrorCode::kQuotaExceeded);
  EXPECT_EQ(RunQuery(GetExtentsQuery{file_, {0, 2 * kMaxIoBytes}})->extents,
            (std::vector<Extent>{{12345, {object, 0, kMaxIoBytes}}}));
}

TEST_F(InvariantsTest, I3FencedWriteFailsAndCompletesOnceElsewhere) {
  Mutation append = MakeAppend();
  ASSERT_TRUE(Apply(ExpireAttachment{kGateway, generation}).ok());
  EXPECT_EQ(Commit(append).code(), ErrorCode::kFenced);
  Reattach();
  EXPECT_EQ(Commit(append).code(), ErrorCode::kUnavailable) << "the object is of the fenced generation";
  EXPECT_EQ(GetSize(), 0u);
  std::get<WriteData>(append.operation).payload = MakePayload(10);
  EXPECT_TRUE(Commit(append).ok());
  EXPECT_EQ(GetSize(), 10u);
}

TEST_F(InvariantsTest, I3AdministrativeFenceHoldsUntilRemoved) {
  ASSERT_TRUE(Apply(SetFenceCommand{kGroup, kGateway, true}).ok());
  Reopen();
  EXPECT_EQ(Commit(MakeAppend()).code(), ErrorCode::kFenced);
  EXPECT_EQ(Apply(AttachCommand{kGroup, kGateway}).code(), ErrorCode::kFenced);
  ASSERT_TRUE(Apply(SetFenceCommand{kGroup, kGateway, false}).ok());
  EXPECT_EQ(Commit(MakeAppend()).code(), ErrorCode::kFenced);
  const Generation old_generation = generation;
  Reattach();
  ASSERT_TRUE(Apply(ExpireAttachment{kGateway, old_generation}).ok());
  EXPECT_TRUE(Commit(MakeAppend()).ok());
}

TEST_F(InvariantsTest, I4RetryReturnsTheOriginalResultEvenThroughAFencedGateway) {
  const Mutation append = MakeAppend();
  const MutationResult original = *Commit(append);
  Reopen();
  ASSERT_TRUE(Apply(ExpireAttachment{kGateway, generation}).ok());
  const MutationResult retry = *Commit(append);
  EXPECT_EQ(retry.version, original.version);
  EXPECT_EQ(retry.range, original.range);
  EXPECT_EQ(GetSize(), 10u);
}

TEST_F(InvariantsTest, I4RetryReturnsTheOriginalError) {
  const Mutation creation = MakeMutation(CreateInode{kRootInode, "file", S_IFREG});
  EXPECT_EQ(Commit(creation).code(), ErrorCode::kAlreadyExists);
  ASSERT_TRUE(Mutate(RemoveEntry{kRootInode, "file"}, OpenWriter("host-b")).ok());
  EXPECT_EQ(Commit(creation).code(), ErrorCode::kAlreadyExists);
}

TEST_F(InvariantsTest, I4AbandonedWriteCannotApplyAfterALaterOne) {
  const Mutation abandoned = MakeAppend();
  ASSERT_TRUE(Commit(MakeAppend()).ok());
  EXPECT_EQ(Commit(abandoned).code(), ErrorCode::kConflict);
  EXPECT_EQ(GetSize(), 10u);
}

TEST_F(InvariantsTest, I4RestartedClientClosesItsPredecessor) {
  const Mutation delayed = MakeAppend();
  const SessionId successor = Mutate(OpenSession{"host-a", session, true})->session;
  EXPECT_EQ(Commit(delayed).code(), ErrorCode::kSessionExpired);
  EXPECT_EQ(state->queries().ListSessions(kVolume), (std::map<SessionId, Version>{{successor, GetVersion()}}));
}

TEST_F(InvariantsTest, I4ResultsAreBoundedButTheLowestSequenceStillApplies) {
  const Mutation stalled = MakeAppend();
  Result<MutationResult> result = MutationResult();
  for (int count = 0; count < 100'000 && result.ok(); ++count) {
    Mutation mutation = MakeMutation(SetAttributes{file_});
    mutation.lowest_unfinished_sequence = stalled.sequence;
    result = Commit(mutation);
  }
  EXPECT_EQ(result.code(), ErrorCode::kUnavailable);
  EXPECT_TRUE(Commit(stalled).ok());
}

TEST_F(InvariantsTest, I7FloorAboveTheVersionIsRefusedButNotRecorded) {
  Mutation append = MakeAppend();
  append.floor = GetVersion() + 1;
  EXPECT_EQ(Commit(append).code(), ErrorCode::kUnavailable);
  EXPECT_EQ(state->queries().AnswerQuery({{kVolume}, append.floor, GetUsageQuery()}).answer.code(),
            ErrorCode::kUnavailable);
  OpenWriter("host-b");
  EXPECT_TRUE(Commit(append).ok());
}

TEST_F(InvariantsTest, I13ObjectAboveTheWatermarkMayBeNamedAgain) {
  StoredRange payload = MakePayload(20);
  const ObjectId object = payload.range.object;
  payload.range.length = 10;
  ASSERT_TRUE(Mutate(WriteData{file_, 0, false, payload}).ok());
  Write(file_, 0, 10);
  Reopen();
  EXPECT_EQ(state->garbage().GetObjectState(object), ObjectState::kUndecided);
  payload.range.offset = 10;
  ASSERT_TRUE(Mutate(WriteData{file_, 10, false, payload}).ok());
  SealObjects();
  EXPECT_EQ(state->garbage().GetObjectState(object), ObjectState::kReferenced);
  EXPECT_EQ(CountDeadObjects(), 0u);

  Write(file_, 10, 10);
  EXPECT_EQ(state->garbage().GetObjectState(object), ObjectState::kDead);
  EXPECT_EQ(state->garbage().ListDeadObjects(10).at(0).size, 20u);
  EXPECT_EQ(Mutate(WriteData{file_, 0, false, payload}).code(), ErrorCode::kUnavailable);
}

TEST_F(InvariantsTest, I13ObjectThatNoCommitNamedDiesWithItsGeneration) {
  const ObjectId orphan = MakePayload(10).range.object;
  EXPECT_EQ(state->garbage().GetObjectState(orphan), ObjectState::kUndecided);
  Reattach();
  EXPECT_EQ(state->garbage().GetObjectState(orphan), ObjectState::kDead);
  EXPECT_EQ(state->garbage().GetObjectState({kVolume, generation + 1, 1}), ObjectState::kUndecided);
  EXPECT_EQ(state->garbage().GetObjectState({kVolume, Generation(1), 1}), ObjectState::kUndecided);
  EXPECT_EQ(state->garbage().GetObjectState({kVolume + 1, orphan.generation, 1}), ObjectState::kUndecided);
}

TEST_F(InvariantsTest, I13FencedCommitDoesNotAdvanceTheWatermark) {
  const StoredRange payload = MakePayload(10);
  ASSERT_TRUE(Apply(CommitCommand{kGroup, kGateway + 1, generation, 100}).ok());
  EXPECT_EQ(state->garbage().GetObjectState(payload.range.object), ObjectState::kUndecided);
}

TEST_F(InvariantsTest, I13PinKeepsObjectsUntilItsSessionExpires) {
  const ObjectId object = Write(file_, 0, 10);
  const SessionId reader = Mutate(OpenSession{"reader"})->session;
  const Version pin = Mutate(CreatePin(), reader)->version;
  Write(file_, 0, 10);
  SealObjects();
  ReclaimAll();
  EXPECT_EQ(state->garbage().GetObjectState(object), ObjectState::kReferenced);
  EXPECT_EQ(GetView(pin).ListExtents(file_).at(0).source.object, object);
  ASSERT_TRUE(Apply(ExpireSessions{kVolume, {reader}}).ok());
  EXPECT_EQ(GetView(pin).RunQuery(GetAttributesQuery{file_}).code(), ErrorCode::kStale);
  ReclaimAll();
  EXPECT_EQ(state->garbage().GetObjectState(object), ObjectState::kDead);
}

TEST_F(InvariantsTest, I13DeletedVolumeIsReclaimedInStepsAndNeverReturns) {
  constexpr size_t kObjectCount = 5000;
  for (size_t index = 0; index < kObjectCount; ++index) Write(file_, index * kMiB, 10);
  const ObjectId object = ListObjects().at(0).object;
  ASSERT_TRUE(Apply(DeleteShardVolumeCommand{kGroup, kVolume}).ok());
  Reopen();
  EXPECT_EQ(state->garbage().GetObjectState(object), ObjectState::kDead);
  EXPECT_EQ(Commit(MakeAppend()).code(), ErrorCode::kStale);
  EXPECT_EQ(Apply(CreateShardVolumeCommand{kGroup, kVolume}).code(), ErrorCode::kStale);
  EXPECT_EQ(state->queries().GetVolumeSummary(kVolume + 1).code(), ErrorCode::kVolumeMoved);
  EXPECT_GT(ReclaimAll(), 2u);
  EXPECT_EQ(CountDeadObjects(), kObjectCount);
  Reopen();
  EXPECT_EQ(disk.CountKeys("v"), 0u);
}

TEST_F(InvariantsTest, I13DeadObjectsAreListedOldestFirstUntilForgotten) {
  std::vector<ObjectId> objects;
  for (int count = 0; count < 5; ++count) objects.push_back(Write(file_, 0, 10));
  SealObjects();
  ASSERT_TRUE(Apply(ForgetObjects{{objects[0], objects[2], objects[4]}}).ok());
  Reopen();
  const std::vector<DeadObject> dead = state->garbage().ListDeadObjects(10);
  ASSERT_EQ(dead.size(), 2u);
  EXPECT_EQ(dead[0].object, objects[1]);
  EXPECT_EQ(dead[1].object, objects[3]);
}

TEST_F(InvariantsTest, I14UnlinkedFileLastsUntilAReportAfterTheUnlinkOmitsIt) {
  const ObjectId object = Write(file_, 0, 10);
  SealObjects();
  const Version unlink_version = Mutate(RemoveEntry{kRootInode, "file"})->version;
  ASSERT_TRUE(Apply(FreeUnlinkedInodes{kVolume, unlink_version - 1}).ok());
  ReclaimAll();
  FreeInodes({file_});
  ReclaimAll();
  EXPECT_EQ(GetAttributes(file_).link_count, 0u);
  EXPECT_EQ(GetView().ListExtents(file_).at(0).source.object, object);
  EXPECT_TRUE(state->queries().GetVolumeSummary(kVolume)->has_unlinked_inodes);

  FreeInodes();
  ReclaimAll();
  EXPECT_EQ(RunQuery(GetAttributesQuery{file_}).code(), ErrorCode::kStale);
  EXPECT_EQ(state->garbage().GetObjectState(object), ObjectState::kDead);
  EXPECT_FALSE(state->queries().GetVolumeSummary(kVolume)->has_unlinked_inodes);
}

TEST_F(InvariantsTest, I14PartlyReclaimedFileIsStaleNotSparse) {
  for (uint64_t index = 0; index < 1000; ++index) Write(file_, index * kMaxObjectBytes, kMaxObjectBytes);
  ASSERT_TRUE(Mutate(RemoveEntry{kRootInode, "file"}).ok());
  FreeInodes();
  ASSERT_TRUE(Apply(ReclaimRecords()).ok());
  ASSERT_TRUE(state->garbage().HasReclaimableRecords());
  EXPECT_EQ(RunQuery(GetExtentsQuery{file_, {0, 10}}).code(), ErrorCode::kStale);
  ReclaimAll();
  EXPECT_TRUE(ListObjects().empty());
}

TEST(StoreFormatTest, UnknownVersionIsRefused) {
  MemoryStore disk;
  disk.values["f"] = "\x02";
  ShardState::Create(kGroup, *disk.store, {});
  EXPECT_EQ(disk.store->status().message, "volume map format version is 2, but this build reads only 1");
}

TEST(StoreFormatTest, UndecodableRecordSetsTheStoreError) {
  TestShard shard;
  shard.Reopen();
  MemoryStore disk;
  disk.values = shard.disk.values;
  for (auto& [key, value] : disk.values) {
    if (key.starts_with('v') && key[9] == 'r') value.pop_back();
  }
  ShardState::Create(kGroup, *disk.store, {})->queries().AnswerQuery({{kVolume}, {}, GetAttributesQuery{kRootInode}});
  EXPECT_EQ(disk.store->status().code, ErrorCode::kCorrupt);
}

// Otherwise each mutation after a stall decodes and encodes thousands of results, and the backlog never shrinks.
TEST(SessionCacheTest, BusySessionsStayCachedHoweverManyResultsTheyKeep) {
  TestShard shard({.cache_bytes = 256 * kKiB});
  std::vector<SessionId> sessions;
  while (sessions.size() < 12) sessions.push_back(shard.OpenWriter("host"));
  for (size_t index = 0; index < 500 * sessions.size(); ++index) {
    Mutation mutation = shard.MakeMutation(SetAttributes{kRootInode}, sessions[index % sessions.size()]);
    mutation.lowest_unfinished_sequence = 1;
    ASSERT_TRUE(shard.Commit(mutation).ok());
  }
  shard.Reopen();
  for (const size_t expected_read_count : {sessions.size(), size_t{0}}) {
    shard.disk.read_count = 0;
    for (const SessionId session : sessions) EXPECT_TRUE(shard.state->queries().HasSession(kVolume, session));
    EXPECT_EQ(shard.disk.read_count, expected_read_count);
  }
}

}  // namespace
}  // namespace rowan
