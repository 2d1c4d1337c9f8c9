#include "payload/erasure_code.h"
#include "unit/store/store_cluster.h"

namespace rowan {
namespace {

constexpr uint32_t kObjectBytes = 100'000;

// Stores 1 to 4 have the data fragments, 5 and 6 the parity, and 7 and 8 are spare.
class CodedGroupTest : public StoreCluster {
 protected:
  static constexpr uint64_t kMemberCount = 6;

  CodedGroupTest() : StoreCluster(/*data_fragment_count=*/4) {}

  void StartWithObjects(size_t count) {
    StartCluster();
    PutObjects(count, kObjectBytes);
    simulator_.RunFor(1s);
  }

  void ExpectRandomRangesReadable() {
    for (const auto& [object, size] : sizes_) {
      const uint32_t offset = random_() % size;
      const uint32_t length = 1 + random_() % (size - offset);
      const Result<BufferList> data = simulator_.Run(client_->ReadRange({object, offset, length}));
      ASSERT_TRUE(data.ok()) << data.status().ToString();
      ASSERT_TRUE(*data == MakeObjectData(object, size).Slice(offset, length));
    }
  }

  uint64_t SumMetric(const std::string& name) {
    uint64_t sum = 0;
    for (uint64_t store = 1; store <= store_count_; ++store) {
      sum += GetStore(store).is_running() ? GetMetric(store, name) : 0;
    }
    return sum;
  }

  void FinishChange() {
    for (int count = 0; count < 1000 && IsChanging(); ++count) simulator_.RunFor(10ms);
    ASSERT_FALSE(IsChanging());
  }
};

TEST_P(CodedGroupTest, ShortReadAsksOneStoreAndADegradedOneOnlyForItsRows) {
  StartWithObjects(1);
  const ObjectRange range{sizes_.begin()->first, 5000, 100};
  ASSERT_TRUE(simulator_.Run(client_->ReadRange(range)).ok());
  EXPECT_EQ(SumMetric("store_reads_total"), 1);
  GetStore(1).Kill();
  const uint64_t initial_bytes = SumMetric("rpc_bytes_sent_total");
  ASSERT_TRUE(simulator_.Run(client_->ReadRange(range)).ok());
  EXPECT_LT(SumMetric("rpc_bytes_sent_total") - initial_bytes, 8 * kEncodedBlockBytes);
}

TEST_P(CodedGroupTest, DegradedReadAsksOnlyAsManyStoresAsItNeeds) {
  StartWithObjects(1);
  GetStore(1).Kill();
  ASSERT_TRUE(simulator_.Run(client_->ReadRange({sizes_.begin()->first, 5000, 100})).ok());
  simulator_.RunFor(100ms);
  EXPECT_EQ(SumMetric("store_reads_total"), 4);
}

TEST_P(CodedGroupTest, OverdueReadsAtAllStoresDoNotMultiplyTheLoad) {
  constexpr size_t kReadCount = 600;
  StartWithObjects(kReadCount / 4);
  simulator_.RunFor(10s);
  for (uint64_t store = 1; store <= kMemberCount; ++store) GetStore(store).SetDiskStalled(true);
  const uint64_t initial_count = SumMetric("store_reads_total");
  const auto read_range = [&](ObjectRange range) -> Task<> { EXPECT_TRUE((co_await client_->ReadRange(range)).ok()); };
  TaskGroup reads;
  for (const auto& [object, size] : sizes_) {
    for (uint32_t index = 0; index < 4; ++index) reads.Spawn(read_range({object, index * 28'672, 100}));
  }
  simulator_.RunFor(750ms);
  for (uint64_t store = 1; store <= kMemberCount; ++store) GetStore(store).SetDiskStalled(false);
  simulator_.RunFor(2s);
  EXPECT_EQ(reads.size(), 0);
  EXPECT_LT(SumMetric("store_reads_total") - initial_count, kReadCount * 5 / 4);
}

TEST_P(CodedGroupTest, RepairsAnObjectWithADifferentBadBlockOnEachOfThreeStores) {
  StartCluster();
  PutObjects(1, kMaxObjectBytes - 10000);
  simulator_.RunFor(1s);
  for (const uint64_t store : {1, 3, 6}) {
    ASSERT_TRUE(GetStore(store).CorruptDisk("objects/segments"));
  }
  simulator_.RunFor(7min);
  for (const uint64_t store : {1, 3, 6}) {
    EXPECT_GT(GetMetric(store, "store_corrupt_objects_total"), 0);
    EXPECT_EQ(CountCopies(store), 1);
  }
  ExpectAllReadable();
}

TEST_P(CodedGroupTest, ReadsWithoutAnyTwoStoresButNotWithoutThree) {
  StartWithObjects(4);
  for (uint64_t first = 1; first <= kMemberCount; ++first) {
    for (uint64_t second = first + 1; second <= kMemberCount; ++second) {
      for (const uint64_t store : {first, second}) SetLinkToClientBlocked(store, true);
      ExpectAllReadable();
      ExpectRandomRangesReadable();
      simulator_.UnblockAllLinks();
      simulator_.RunFor(5s);
    }
  }
  for (const uint64_t store : {1, 2, 5}) GetStore(store).Kill();
  EXPECT_EQ(simulator_.Run(client_->ReadRange({sizes_.begin()->first, 0, 1})).code(), ErrorCode::kUnavailable);
}

TEST_P(CodedGroupTest, DeletedObjectIsNotFoundAlthoughAStoreIsDown) {
  StartWithObjects(1);
  GetStore(6).Kill();
  ASSERT_EQ(simulator_.Run(client_->DeleteObjects({sizes_.begin()->first})), Status());
  EXPECT_EQ(simulator_.Run(client_->ReadRange({sizes_.begin()->first, 0, 1})).code(), ErrorCode::kNotFound);
}

// The clock is virtual, so the bound is exact.
TEST_P(CodedGroupTest, OneFailedStoreStallsNobody) {
  StartWithObjects(50);
  const uint64_t store = 1 + GetParam() % kMemberCount;
  GetParam() % 2 == 0 ? GetStore(store).Pause(false) : GetStore(store).CutPower();
  for (const auto& [object, size] : std::map(sizes_)) {
    const TimePoint start_time = simulator_.runtime().Now();
    EXPECT_TRUE(simulator_.Run(client_->ReadRange({object, 0, size})).ok());
    PutObjects(1, kObjectBytes);
    EXPECT_LT(simulator_.runtime().Now() - start_time, 250ms);
  }
}

TEST_P(CodedGroupTest, PutNeedsOneFragmentMoreThanARead) {
  StartCluster();
  GetStore(5).Kill();
  GetStore(6).Kill();
  EXPECT_EQ(simulator_.Run(PutNext(kObjectBytes)).code, ErrorCode::kUnavailable);
}

TEST_P(CodedGroupTest, StoreRefusesAFragmentWithAnotherIndex) {
  StartCluster();
  const ObjectId object = MakeObjectId(1, MakeCodedPlacement(PlacementGroupId(1), 4, kObjectBytes).value());
  const std::vector<Buffer> fragments = *EncodeForMembers(object, MakeObjectData(object, kObjectBytes));
  const auto put = [&](size_t named_index, size_t actual_index) {
    return CallStore(1, PutObjectRequest{GetStoredId(object, named_index), Epoch(1), fragments[actual_index]}).code();
  };
  EXPECT_EQ(put(1, 1), ErrorCode::kInvalidArgument);
  EXPECT_EQ(put(0, 1), ErrorCode::kCorrupt);
  EXPECT_EQ(put(0, 0), ErrorCode::kOk);
}

TEST_P(CodedGroupTest, SurvivesTheLossOfADiskAtTheAcknowledgement) {
  StartCluster();
  GetStore(6).Kill();
  PutObjects(10, kObjectBytes);
  WipeStore(1 + GetParam() % 5);
  ExpectAllReadable();
  StartStore(6);
  simulator_.RunFor(10s);
  for (uint64_t store = 1; store <= kMemberCount; ++store) EXPECT_EQ(CountCopies(store), 10);
}

TEST_P(CodedGroupTest, RepairsFlippedBitsInDataAndParity) {
  StartWithObjects(10);
  for (int count = 0; count < 20; ++count) {
    for (const uint64_t store : {2, 6}) ASSERT_TRUE(GetStore(store).CorruptDisk("objects/segments"));
  }
  ExpectAllReadable();
  simulator_.RunFor(7min);
  for (const uint64_t store : {2, 6}) EXPECT_GT(GetMetric(store, "store_rebuilt_fragments_total"), 0);
  GetStore(1).Kill();
  GetStore(3).Kill();
  ExpectAllReadable();
}

TEST_P(CodedGroupTest, DrainCopiesFragmentsAndReplacementRebuildsThem) {
  StartWithObjects(20);
  ReplaceStore(1, 7);
  FinishChange();
  EXPECT_EQ(CountCopies(7), 20);
  EXPECT_EQ(GetMetric(7, "store_rebuilt_fragments_total"), 0);
  GetStore(5).CutPower();
  UpdateNode(5).is_live = false;
  ReplaceStore(5, 8);
  FinishChange();
  EXPECT_EQ(GetMetric(8, "store_rebuilt_fragments_total"), 20);
  for (const uint64_t store : {1, 2, 3}) GetStore(store).Kill();
  ExpectAllReadable();
}

TEST_P(CodedGroupTest, FormerMemberKeepsItsFragmentsUntilAllMembersShowTheirs) {
  StartWithObjects(10);
  ReplaceStore(1, 7);
  FinishChange();
  GetStore(6).Kill();
  simulator_.RunFor(10s);
  EXPECT_EQ(CountStoredObjects(1), 10);
  StartStore(6);
  simulator_.RunFor(10s);
  EXPECT_EQ(CountStoredObjects(1), 0);
}

TEST_P(CodedGroupTest, StoreThatRejoinsWithAnotherIndexGetsThatFragment) {
  StartWithObjects(10);
  GetStore(1).Kill();
  UpdateNode(1).is_live = false;
  ReplaceStore(1, 7);
  FinishChange();
  UpdateNode(1).is_live = true;
  ReplaceStore(2, 1);
  StartStore(1);
  FinishChange();
  EXPECT_EQ(CountCopies(1), 10);
  simulator_.RunFor(10s);
  EXPECT_EQ(CountStoredObjects(1), 10);
  for (const uint64_t store : {2, 3, 7}) GetStore(store).Kill();
  ExpectAllReadable();
}

TEST_P(CodedGroupTest, TooFewFragmentsAreKeptAndWaitedForUntilTheShardDecides) {
  payload_options_.group_rotation_bytes = 1;
  StartCluster();
  const ObjectId orphan = MakeObjectId(++last_sequence_, MakeCodedPlacement(PlacementGroupId(1), 4, 100).value());
  for (const uint64_t store : {2, 3, 4}) {
    const Buffer blocks = EncodeForMembers(orphan, MakeObjectData(orphan, 100))->at(store - 1);
    ASSERT_TRUE(CallStore(store, PutObjectRequest{GetStoredId(orphan, store - 1), Epoch(1), blocks}).ok());
  }
  PutObjects(20, kObjectBytes);
  WipeStore(1);
  simulator_.RunFor(10s);
  EXPECT_EQ(CountCopies(1), 20);
  EXPECT_EQ(CountStoredObjects(2), 21);
  EXPECT_EQ(CallStore(1, GetStoreStatusRequest{})->incomplete_group_count, 1);
  dead_objects_.insert(orphan);
  simulator_.RunFor(10s);
  EXPECT_EQ(CountStoredObjects(2), 20);
  EXPECT_EQ(CallStore(1, GetStoreStatusRequest{})->incomplete_group_count, 0);
}

TEST_P(CodedGroupTest, KeepsEveryAcknowledgedObjectThroughChangesAndFaults) {
  RunChangesWithFaults(/*max_object_bytes=*/20'000);
}

TEST_P(CodedGroupTest, DeletionAfterARefusedPutLeavesNoFragment) {
  StartCluster();
  GetStore(1).Kill();
  store_options_.capacity_bytes = kMiB;
  StartStore(1);
  simulator_.RunFor(1s);
  const ObjectId object = MakeObjectId(1, MakeCodedPlacement(PlacementGroupId(1), 4, kMaxObjectBytes).value());
  const PutOptions options{.needs_all_fragments = true, .uses_reserve = true};
  EXPECT_EQ(simulator_.Run(client_->PutObject(object, MakeObjectData(object, kMaxObjectBytes), options)).code,
            ErrorCode::kNoSpace);
  EXPECT_EQ(simulator_.Run(client_->DeleteObjects({object})), Status());
  simulator_.RunFor(1s);
  for (uint64_t store = 1; store <= kMemberCount; ++store) {
    EXPECT_EQ(CountStoredObjects(store), 0) << "store " << store;
  }
}

// A host's upload reservation, or a gateway's choice of a group, can outlast the members of a closed group.
TEST_P(CodedGroupTest, PutIntoAnEmptiedGroupFailsWithARetryableError) {
  StartCluster();
  const Result<PlacementChoice> choice = client_->ChoosePlacement(kObjectBytes, Coding::kRequired);
  ASSERT_TRUE(choice.ok());
  const ObjectId object = MakeObjectId(1, choice->placement.value());
  PlacementGroup& group = topology_.placement_groups[object.placement.group().value() - 1];
  group.is_closed = true;
  ++group.epoch;
  group.stores.clear();
  ++topology_.version;
  simulator_.RunFor(5s);
  EXPECT_EQ(simulator_.Run(client_->PutObject(object, MakeObjectData(object, kObjectBytes))).code,
            ErrorCode::kUnavailable);
  EXPECT_EQ(simulator_.Run(client_->PutUploadedObject({object, 0, kObjectBytes}, "host")).code,
            ErrorCode::kUnavailable);
  PutObjects(1, kObjectBytes);
  ExpectAllReadable();
}

INSTANTIATE_TEST_SUITE_P(Seeds, CodedGroupTest, testing::Range<uint64_t>(1, 7));

}  // namespace
}  // namespace rowan
