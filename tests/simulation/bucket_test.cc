// A bucket as a storage class, in a cluster of production nodes.
#include "rpc/schema/storage_class.h"
#include "s3/object_format.h"
#include "simulation/mock_bucket.h"
#include "simulation/scenario.h"

namespace rowan {
namespace {

using testing::HasSubstr;
using enum BucketOperation;

struct BucketHolder {
  MockBucket bucket_;
};

class BucketTest : public BucketHolder, public ScenarioTest {
 protected:
  // No multiple of a segment or a block.
  static constexpr ByteRange kFileRange{0, 300'008};
  static constexpr char kMarkerKey[] = "rowan-0000000000000009/owner";

  void StartBucketCluster(uint64_t seed = 1) {
    bucket_ = {.secret_access_key = "first"};
    files_.clear();
    StartCluster({.seed = seed, .configure = [this](NodeConfig& config) {
                    config.gateway.payload.cache_bytes = 0;
                    config.store.create_bucket_client = bucket_.GetClientFactory();
                  }});
    const S3Class storage_class{"archive", {.credentials = {"id", "first"}}, 9, std::string(32, 'k'), {1}};
    ASSERT_THAT(Run(cluster_->CallNode("store-0", ProbeS3ClassRequest{storage_class, /*is_new=*/true})), IsOk());
    ASSERT_THAT(Run(cluster_->CallCatalog(AddS3ClassRequest{{}, storage_class})), IsOk());
    client_ = &MountVolume();
  }

  void WriteFiles(size_t count) {
    for (; count > 0; --count) {
      const uint64_t write_id = ++write_count_;
      const InodeId file = files_[write_id] = *Run(client_->CreateFile(std::to_string(write_id)));
      ASSERT_THAT(Run(client_->WritePattern(file, kFileRange, write_id)), IsOk());
      ASSERT_THAT(Run(client_->volume().Mutate(CloseFile{file})), IsOk());
    }
  }

  void RemoveFiles(size_t count) {
    for (; count > 0; --count) {
      const std::string name = std::to_string(files_.extract(files_.begin()).key());
      ASSERT_THAT(Run(client_->volume().Mutate(RemoveEntry{kRootInode, name})), IsOk());
    }
  }

  void ExpectContent() {
    SimulatedClient& reader = MountVolume();
    for (const auto& [write_id, file] : files_) EXPECT_THAT(Read(reader, file, kFileRange), IsOkAndHolds(write_id));
  }

  void SetColdClass(const std::string& name = "archive") {
    const auto min_age = name.empty() ? std::nullopt : std::optional(Duration());
    ASSERT_THAT(Run(cluster_->CallCatalog(SetColdPolicyRequest{{}, kVolumeName, name, min_age})), IsOk());
  }

  uint64_t CountStoredObjects() {
    uint64_t count = 0;
    for (const std::string& name : cluster_->ListNodes(NodeKind::kStore)) {
      const Result<StoreStatus> status = Run(cluster_->CallNode(name, GetStoreStatusRequest{}));
      count += status.ok() ? status->object_count : 1;
    }
    return count;
  }

  uint64_t MeasureBucket() const {
    uint64_t byte_count = 0;
    for (const auto& [key, object] : bucket_.objects) byte_count += key == kMarkerKey ? 0 : object.size();
    return byte_count;
  }

  bool WaitUntil(const std::function<bool()>& predicate) { return cluster_->WaitUntil(predicate, 10min, 1s); }
  bool WaitUntilArchived() {
    return WaitUntil([this] { return CountStoredObjects() == 0; });
  }
  void ArchiveFiles(size_t count) {
    WriteFiles(count);
    SetColdClass();
    ASSERT_TRUE(WaitUntilArchived());
  }

  std::string DescribeProblems() {
    std::string text;
    const ClusterStatus status = *Run(cluster_->CallCatalog(GetClusterStatusRequest{}));
    for (const Problem& problem : status.findings) text += problem.description + "\n";
    return text;
  }
  bool WaitForProblem(std::string_view text) {
    return WaitUntil([&] { return DescribeProblems().find(text) != std::string::npos; });
  }

  RecallObjectsRequest MakeFullRecall() {
    RecallObjectsRequest recall{volume_.group, volume_.id};
    recall.policy_revision = Run(cluster_->CallCatalog(LookUpVolumeRequest{volume_.id}))->cold_policy->revision;
    for (const ObjectUsage& usage : *Run(cluster_->CallShard(ListVolumeObjectsRequest{volume_.group, volume_.id}))) {
      if (!usage.is_forward_target) recall.objects.push_back(usage.object);
    }
    return recall;
  }

  void InjectFault(BucketFault fault, std::optional<BucketOperation> affected_operation = std::nullopt) {
    bucket_.choose_fault = [=](BucketOperation operation, const std::string& key) {
      return !affected_operation || (operation == affected_operation && key != kMarkerKey) ? fault : BucketFault();
    };
  }

  SimulatedClient* client_ = nullptr;
  std::map<uint64_t, InodeId> files_;  // By write id.
  uint64_t write_count_ = 0;
};

TEST_F(BucketTest, FilesShareAnObjectWhoseSpaceReturnsAsTheyAreRemoved) {
  StartBucketCluster();
  const Buffer foreign = Buffer::Copy("of another cluster");
  bucket_.objects["rowan-0000000000000008/1-1-1"] = foreign;
  ArchiveFiles(8);
  EXPECT_EQ(bucket_.objects.size(), 3);
  ExpectContent();
  RemoveFiles(6);
  EXPECT_TRUE(WaitUntil([&] { return MeasureBucket() == foreign.size() + GetEncryptedSize(2 * kFileRange.length); }));
  ExpectContent();
  RemoveFiles(2);
  EXPECT_TRUE(WaitUntil([&] { return MeasureBucket() == foreign.size(); }));
}

TEST_F(BucketTest, OldCopyStaysWhileTheBucketStoresWrongBytes) {
  StartBucketCluster();
  InjectFault({.corrupts_bytes = true}, kPut);
  WriteFiles(2);
  SetColdClass();
  EXPECT_TRUE(WaitForProblem("wrong bytes"));
  cluster_->RunFor(1min);
  EXPECT_EQ(cluster_->GetMetric("shard_archived_bytes_total"), 0);
  bucket_.choose_fault = {};
  ASSERT_TRUE(WaitUntilArchived());
  ExpectContent();
}

TEST_F(BucketTest, SweepDeletesPutsThatApplyAfterTheirDeletion) {
  StartBucketCluster();
  std::vector<std::string> failed_keys;
  bucket_.choose_fault = [&](BucketOperation operation, const std::string& key) {
    if (operation != kPut || key == kMarkerKey) return BucketFault();
    if (failed_keys.empty() || failed_keys.back() != key) failed_keys.push_back(key);
    return BucketFault{.error = MakeError(ErrorCode::kUnavailable)};
  };
  WriteFiles(2);
  SetColdClass();
  ASSERT_TRUE(WaitUntil([&] { return failed_keys.size() > 2 * MockBucket::kPageSize; }));
  bucket_.choose_fault = {};
  ASSERT_TRUE(WaitUntilArchived());
  for (const std::string& key : failed_keys) bucket_.objects.try_emplace(key, Buffer::Copy("late"));
  EXPECT_TRUE(WaitUntil([&] { return bucket_.objects.size() == 2; }));
  ExpectContent();
}

TEST_F(BucketTest, WrongBytesAreNeverAnAnswer) {
  StartBucketCluster();
  ArchiveFiles(1);
  InjectFault({.corrupts_bytes = true}, kGet);
  EXPECT_THAT(Read(MountVolume({.io_timeout = 10s}), files_[1], kFileRange).status().message,
              HasSubstr("fails authentication"));
  EXPECT_THAT(DescribeProblems(), HasSubstr("wrong bytes"));
  bucket_.choose_fault = {};
  ExpectContent();
}

TEST_F(BucketTest, OnlyADamagedSegmentIsLost) {
  StartBucketCluster();
  ArchiveFiles(1);
  Buffer& object = bucket_.objects.begin()->second;
  object = Buffer::Copy(object.view());
  object.mutable_span()[kEncryptedSegmentBytes + 100] ^= 1;
  EXPECT_TRUE(IsDataLost(Read(MountVolume({.io_timeout = 10s}), files_[1], kFileRange).status()));
  // The verdict also holds while the stores fetch the segment again.
  SimulatedClient& reader = MountVolume({.io_timeout = 1s});
  for (int count = 0; count < 30; ++count) EXPECT_TRUE(IsDataLost(Read(reader, files_[1], kFileRange).status()));
  EXPECT_THAT(Read(reader, files_[1], {0, kSegmentBytes}), IsOkAndHolds(1));
}

TEST_F(BucketTest, StatusNamesAMissingObject) {
  StartBucketCluster();
  ArchiveFiles(1);
  const std::string key = bucket_.objects.begin()->first;
  bucket_.objects.erase(key);
  // The reads fill the host's window many times, and must not time out one after the other.
  SimulatedClient& reader = MountVolume({.io_timeout = 5s});
  std::vector<Task<Result<uint64_t>>> reads;
  while (reads.size() < 64) reads.push_back(ReadWriteId(reader.reader(), files_[1], kFileRange));
  const TimePoint start_time = cluster_->runtime().Now();
  for (const Result<uint64_t>& result : Run(RunAll(std::move(reads)))) EXPECT_TRUE(IsDataLost(result.status()));
  EXPECT_LT((cluster_->runtime().Now() - start_time) / 1s, 10);
  EXPECT_TRUE(WaitForProblem(key));
}

TEST_F(BucketTest, ReadsSucceedFromABucketThatIsSlowerThanTheirTimeout) {
  StartBucketCluster();
  ArchiveFiles(2);
  InjectFault({.delay = 7s});
  ExpectContent();
  EXPECT_THAT(DescribeProblems(), HasSubstr("slow"));
}

TEST_F(BucketTest, ReadsContinueWithReplacedCredentials) {
  StartBucketCluster();
  ArchiveFiles(1);
  bucket_.secret_access_key = "second";
  ASSERT_TRUE(WaitForProblem("credentials have expired"));
  const auto read = Start(ReadWriteId(client_->reader(), files_[1], kFileRange));
  cluster_->RunFor(10s);
  ASSERT_THAT(Run(cluster_->CallCatalog(SetS3AccessRequest{{}, "archive", {.credentials = {"id", "second"}}})), IsOk());
  EXPECT_THAT(Run(read.Get()), IsOkAndHolds(1));
  EXPECT_THAT(cluster_->WaitUntilHealthy(), IsOk());
}

TEST_F(BucketTest, HotDataIsUnaffectedByReadsThatWaitForTheBucket) {
  for (const BucketFault& fault :
       {BucketFault{.error = MakeError(ErrorCode::kUnavailable)}, BucketFault{.delay = 1h}}) {
    StartBucketCluster();
    ArchiveFiles(4);
    SetColdClass("");
    InjectFault(fault);
    for (const auto& [write_id, file] : files_) {
      for (uint64_t index = 0; index < 64; ++index) Start(ReadWriteId(client_->reader(), file, {index * 4096, 4096}));
    }
    const InodeId hot_file = CreateWrittenFile(*client_, "hot");
    Duration max_duration{};
    for (uint64_t write_id = 2; write_id < 200; ++write_id) {
      const TimePoint start_time = cluster_->runtime().Now();
      ASSERT_THAT(Run(client_->WritePattern(hot_file, kRange, write_id)), IsOk());
      ASSERT_THAT(Read(*client_, hot_file), IsOkAndHolds(write_id));
      max_duration = std::max(max_duration, cluster_->runtime().Now() - start_time);
      cluster_->RunFor(100ms);
    }
    EXPECT_LT(max_duration / 1ms, 100);
    // Dead objects in the bucket must not keep those on the stores.
    RemoveFiles(4);
    ASSERT_THAT(Run(client_->volume().Mutate(RemoveEntry{kRootInode, "hot"})), IsOk());
    EXPECT_TRUE(WaitUntil([this] { return CountStoredObjects() == 0; }));
  }
}

TEST_F(BucketTest, RecallPutsNothingIntoTheBucket) {
  StartBucketCluster();
  ArchiveFiles(8);
  SetColdClass("");
  cluster_->RunFor(5s);
  const uint64_t written_bytes = cluster_->GetMetric("store_s3_written_bytes_total");
  // Each step leaves the object sparser.
  for (RecallObjectsRequest recall = MakeFullRecall(); !recall.objects.empty(); recall.objects.pop_back()) {
    RecallObjectsRequest step = recall;
    step.objects = {recall.objects.back()};
    ASSERT_THAT(Run(cluster_->CallShard(step)), IsOk());
    cluster_->RunFor(2s);
  }
  EXPECT_TRUE(WaitUntil([&] { return MeasureBucket() == 0; }));
  EXPECT_EQ(cluster_->GetMetric("store_s3_written_bytes_total"), written_bytes);
}

TEST_F(BucketTest, PutThatOutlastsItsClassLeavesNothing) {
  StartBucketCluster();
  bool has_put_started = false;
  bucket_.choose_fault = [&](BucketOperation operation, const std::string& key) {
    const bool is_object_put = operation == kPut && key != kMarkerKey;
    has_put_started |= is_object_put;
    return is_object_put ? BucketFault{.delay = 20s} : BucketFault();
  };
  WriteFiles(2);
  SetColdClass();
  ASSERT_TRUE(WaitUntil([&] { return has_put_started; }));
  SetColdClass("");
  ASSERT_THAT(Run(cluster_->CallCatalog(RemoveS3ClassRequest{{}, "archive"})), IsOk());
  cluster_->RunFor(1min);
  EXPECT_EQ(MeasureBucket(), 0);
  ExpectContent();
}

class BucketCopyTest : public BucketTest {
 protected:
  // The same seed gives the same cluster, so a second call is like a restore of a backup of the first one.
  void StartAndArchive() {
    write_count_ = 0;
    StartBucketCluster();
    ArchiveFiles(2);
  }

  void TakeOver() {
    const S3Class storage_class = Run(cluster_->CallCatalog(GetS3ClassesRequest()))->begin()->second;
    ASSERT_THAT(Run(cluster_->CallNode("store-1", ProbeS3ClassRequest{storage_class, false, /*takes_ownership=*/true})),
                IsOk());
  }
};

// The cluster cannot tell this from a restore beside an original that is stopped, or cannot write the marker.
TEST_F(BucketCopyTest, ClusterThatHasStoppedOnlyAddsObjectsUntilItTakesOver) {
  StartAndArchive();
  CutPowerAndRestart(cluster_->ListNodes());
  cluster_->RunFor(1s);
  const std::map<std::string, Buffer> objects_at_start = bucket_.objects;
  ExpectContent();
  RemoveFiles(2);
  WriteFiles(1);
  ASSERT_TRUE(WaitUntilArchived());
  cluster_->RunFor(10min);
  for (const auto& [key, object] : objects_at_start) EXPECT_TRUE(bucket_.objects[key] == object) << key;
  EXPECT_THAT(DescribeProblems(), HasSubstr("`rowan storage-class set archive --take-over`"));

  TakeOver();
  EXPECT_TRUE(WaitUntil([&] { return MeasureBucket() == GetEncryptedSize(kFileRange.length); }));
  EXPECT_THAT(DescribeProblems(), testing::Not(HasSubstr("bucket")));
  ExpectContent();
}

TEST_F(BucketCopyTest, FullBucketCanBeTakenOverAndFreed) {
  StartAndArchive();
  bucket_.choose_fault = [](BucketOperation operation, const std::string&) {
    return BucketFault{.error = operation == kPut ? MakeError(ErrorCode::kNoSpace) : Status()};
  };
  CutPowerAndRestart(cluster_->ListNodes());
  RemoveFiles(2);
  ASSERT_TRUE(WaitUntil([&] { return Run(cluster_->CallNode("store-1", GetStoreStatusRequest{})).ok(); }));
  for (int count = 0; count < 40; ++count) TakeOver();
  EXPECT_TRUE(WaitUntil([&] { return MeasureBucket() == 0; }));
}

TEST_F(BucketCopyTest, RollingRestartKeepsTheOwnership) {
  StartAndArchive();
  for (const std::string& name : cluster_->ListNodes()) {
    CutPowerAndRestart({name});
    cluster_->RunFor(2s);
  }
  RemoveFiles(2);
  EXPECT_TRUE(WaitUntil([&] { return MeasureBucket() == 0; }));
}

TEST_F(BucketCopyTest, OtherStoresReplaceTheTokenIfTheFirstCannot) {
  StartAndArchive();
  MockBucket unreachable_bucket{.secret_access_key = "other"};
  cluster_->config().store.create_bucket_client = unreachable_bucket.GetClientFactory();
  CutPowerAndRestart({"store-0"});
  cluster_->RunFor(30s);
  const Buffer marker = bucket_.objects[kMarkerKey];
  cluster_->RunFor(30s);
  EXPECT_FALSE(bucket_.objects[kMarkerKey] == marker);
  GetHost("store-0").Kill();
}

TEST_F(BucketCopyTest, RestoredCopyOnlyReadsUntilItTakesOver) {
  StartAndArchive();
  WriteFiles(2);
  ASSERT_TRUE(WaitUntilArchived());
  cluster_->RunFor(1min);
  const std::map<std::string, Buffer> objects_of_original = bucket_.objects;

  StartAndArchive();
  bucket_.objects = objects_of_original;
  CutPowerAndRestart(cluster_->ListNodes());
  ExpectContent();
  RemoveFiles(2);
  WriteFiles(1);
  EXPECT_TRUE(WaitForProblem("another copy of this cluster owns it"));
  cluster_->RunFor(10min);
  EXPECT_TRUE(bucket_.objects == objects_of_original);

  TakeOver();
  ASSERT_TRUE(WaitUntilArchived());
  EXPECT_TRUE(WaitUntil([&] { return MeasureBucket() == GetEncryptedSize(kFileRange.length); }));
  ExpectContent();
}

TEST_F(BucketCopyTest, CopyThatStartsAtOnceLeavesTheBucketToTheRunningOriginal) {
  StartAndArchive();
  const std::map<std::string, Buffer> objects_of_original = bucket_.objects;
  CutPowerAndRestart(cluster_->ListNodes());
  const TimePoint rotation_time = cluster_->runtime().Now() + 20s;
  RemoveFiles(2);
  cluster_->RunFor(rotation_time - cluster_->runtime().Now());
  EXPECT_TRUE(bucket_.objects == objects_of_original);
  bucket_.objects[kMarkerKey] = Buffer::Copy(FormatOwnerMarker(2));
  cluster_->RunFor(10min);
  EXPECT_EQ(bucket_.objects.size(), objects_of_original.size());
}

TEST_F(BucketTest, DataMovesBothWaysUnderRandomFaults) {
  for (uint64_t seed = 1; seed <= 6; ++seed) {
    SCOPED_TRACE(seed);
    StartBucketCluster(seed);
    Runtime& runtime = cluster_->runtime();
    bucket_.choose_fault = [&](BucketOperation operation, const std::string& key) {
      const uint64_t choice = runtime.GetRandomBelow(10);
      // A marker that stays damaged needs an administrator.
      const bool is_marker_put = operation == kPut && key == kMarkerKey;
      return BucketFault{.delay = runtime.GetRandomDuration(choice == 0 ? 4s : 400ms),
                         .error = choice == 1 || choice == 2 ? MakeError(ErrorCode::kUnavailable) : Status(),
                         .applies_despite_error = choice == 2,
                         .corrupts_bytes = choice == 3 && !is_marker_put};
    };
    SetColdClass();
    const std::vector<std::string> nodes = cluster_->ListNodes();
    for (int round = 0; round < 12; ++round) {
      WriteFiles(2);
      RemoveFiles(1);
      cluster_->RunFor(10s + runtime.GetRandomDuration(6s));
      CutPowerAndRestart({nodes[runtime.GetRandomBelow(nodes.size())]});
      if (round % 4 == 3) ExpectContent();
    }
    ASSERT_TRUE(WaitUntilArchived());
    ExpectContent();

    const RecallObjectsRequest recall = MakeFullRecall();
    ASSERT_TRUE(WaitUntil([&] {
      const Result<RecallProgress> progress = Run(cluster_->CallShard(recall));
      return progress.ok() && progress->remaining_bytes == 0;
    }));
    EXPECT_TRUE(WaitUntil([&] { return MeasureBucket() == 0; }));
    ExpectContent();
  }
}

}  // namespace
}  // namespace rowan
