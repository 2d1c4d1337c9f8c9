// The leases that save a render task its exchanges with the leader, and that each ends before another host's change.
#include <sys/stat.h>

#include "simulation/scenario.h"

namespace rowan {
namespace {

class TaskExchangesTest : public ScenarioTest {
 protected:
  void SetUp() override {
    StartCluster();
    host_ = &AddHost("gateway-0");
    other_host_ = &AddHost("gateway-1");
  }

  // Its renewals are running.
  SimulatedClient& AddHost(const std::string& gateway) {
    SimulatedClient& client = MountVolume({.preferred_server = gateway});
    client.reader().EnableWriterLeases();
    for (int round = 0; round < 2; ++round) {
      cluster_->RunFor(1s);
      EXPECT_THAT(Run(client.reader().RunQuery(GetAttributesQuery{kRootInode})), IsOk());
    }
    return client;
  }

  Result<Attributes> LookUp(SimulatedClient& client, const std::string& name) {
    return Run(client.reader().RunQuery(MakePathLookup(kRootInode, name)));
  }
  void Rename(SimulatedClient& client, const std::string& source, const std::string& target) {
    EXPECT_THAT(Run(client.volume().Mutate(RenameEntry{kRootInode, source, kRootInode, target})), IsOk());
  }
  InodeId CreateFinishedFile(SimulatedClient& client, const std::string& name, uint64_t write_id,
                             ByteRange range = kRange) {
    const InodeId file = *Run(client.CreateFile(name));
    EXPECT_THAT(Run(client.WritePattern(file, range, write_id)), IsOk());
    EXPECT_THAT(Run(client.volume().Mutate(CloseFile{file})), IsOk());
    return file;
  }
  void Append(SimulatedClient& client, InodeId file) {
    EXPECT_THAT(Run(client.volume().Write({.inode = file, .is_append = true}, Buffer::Copy("line"))), IsOk());
    EXPECT_THAT(Run(client.volume().Mutate(CloseFile{file})), IsOk());
  }
  // Simulated time passes only while a call waits for a message.
  bool NeedsServer(const std::function<void()>& call) {
    const TimePoint start_time = cluster_->runtime().Now();
    call();
    return cluster_->runtime().Now() != start_time;
  }
  bool HoldsLease(SimulatedClient& client, const Query& query) {
    return client.reader().FindLeasedAttributes(query).has_value();
  }

  SimulatedClient* host_ = nullptr;
  SimulatedClient* other_host_ = nullptr;
};

TEST_F(TaskExchangesTest, LookupOfAReplacedFileBringsTheLeaseForItsOpenAndItsEnd) {
  for (uint64_t version = 1; version <= 8; ++version) {
    CreateFinishedFile(*other_host_, "cache.tmp", version);
    Rename(*other_host_, "cache.tmp", "cache");
    const InodeId file = LookUp(*host_, "cache")->inode;
    EXPECT_THAT(Read(*host_, file), IsOkAndHolds(version));
    EXPECT_FALSE(NeedsServer([&] {
      const uint64_t size = Run(host_->reader().RunQuery(GetAttributesQuery{file}))->size;
      EXPECT_TRUE(Run(host_->reader().Read(file, {size, kKiB}))->empty());
    })) << "version "
        << version;
  }
}

TEST_F(TaskExchangesTest, TargetOfATemporaryNameIsAbsentOnlyUntilAnotherHostCreatesIt) {
  for (int index = 0; index < 16; ++index) {
    const std::string name = fmt::format("frame-{}.exr", index);
    const std::string temporary_name = fmt::format(".{}.{:06}", name, 7919 * index);
    ASSERT_THAT(Run(host_->CreateFile(temporary_name)), IsOk());
    ASSERT_THAT(Run(other_host_->CreateFile(fmt::format("other-{}", index))), IsOk());
    EXPECT_EQ(NeedsServer([&] { EXPECT_EQ(LookUp(*host_, name).code(), ErrorCode::kNotFound); }), index == 0) << name;
    if (index % 4 == 3) {
      const InodeId file = *Run(other_host_->CreateFile(name));
      EXPECT_EQ(LookUp(*host_, name)->inode, file);
    }
    Rename(*host_, temporary_name, name);
    EXPECT_THAT(LookUp(*host_, name), IsOk());
  }
}

TEST_F(TaskExchangesTest, RenameLeasesItsTargetOnlyWhileTheHostLooksTargetsUp) {
  int index = 0;
  const auto is_target_leased = [&] {
    const std::string name = fmt::format("frame-{}", ++index);
    EXPECT_THAT(Run(host_->CreateFile(name + ".tmp")), IsOk());
    Rename(*host_, name + ".tmp", name);
    return HoldsLease(*host_, MakePathLookup(kRootInode, name));
  };
  EXPECT_TRUE(is_target_leased());
  EXPECT_TRUE(is_target_leased());
  EXPECT_FALSE(is_target_leased());
  EXPECT_THAT(LookUp(*host_, "frame-3"), IsOk());
  EXPECT_TRUE(is_target_leased());
}

TEST_F(TaskExchangesTest, ReopenedLogHasItsSizeUntilAnotherHostAppends) {
  const InodeId log = *Run(host_->CreateFile("log"));
  const auto get_size = [&] { return Run(host_->reader().RunQuery(GetAttributesQuery{log}))->size; };
  for (uint64_t line_count = 1; line_count <= 8; ++line_count) {
    Append(*host_, log);
    EXPECT_EQ(NeedsServer([&] { EXPECT_EQ(get_size(), 4 * line_count); }), line_count == 1);
  }
  Append(*other_host_, log);
  EXPECT_EQ(get_size(), 4 * 9);
  // A program that keeps its descriptor reads no attributes.
  cluster_->RunFor(3s);
  Append(*host_, log);
  Append(*host_, log);
  EXPECT_FALSE(HoldsLease(*host_, GetAttributesQuery{log}));
}

TEST_F(TaskExchangesTest, DirectoryInWhichHostsCreateAtOnceIsNeverLeased) {
  // Their names cannot be listed within one lease either.
  for (int index = 0; index < 200; ++index) ASSERT_THAT(Run(host_->CreateFile(fmt::format("old-{}", index))), IsOk());
  for (int index = 0; index < 300; ++index) {
    const Future<Result<InodeId>> first = Start(host_->CreateFile(fmt::format("first-{}", index)));
    ASSERT_THAT(Run(other_host_->CreateFile(fmt::format("second-{}", index))), IsOk());
    ASSERT_THAT(Run(first.Get()), IsOk());
    cluster_->RunFor(20ms);
    for (SimulatedClient* client : {host_, other_host_}) {
      ASSERT_FALSE(HoldsLease(*client, GetAttributesQuery{kRootInode})) << "round " << index;
    }
  }
}

class SequenceTest : public TaskExchangesTest {
 protected:
  static constexpr int kFrameCount = 12;
  static constexpr ByteRange kFrameRange{0, 300'000};

  void SetUp() override {
    TaskExchangesTest::SetUp();
    for (int number = 0; number < kFrameCount; ++number) {
      CreateFinishedFile(*other_host_, GetName(number), number + 1, kFrameRange);
    }
  }

  // The numbers cross a power of 10.
  static std::string GetName(int number) { return fmt::format("v2.beauty.{:04}.jp2", 995 + number); }

  // Returns how many of the frames needed a server.
  int PlayFrames(int first_number, int step, int frame_count, ByteRange range = kFrameRange) {
    int miss_count = 0;
    for (int number = first_number; frame_count-- > 0; number += step) {
      miss_count += NeedsServer(
          [&] { EXPECT_THAT(Read(*host_, LookUp(*host_, GetName(number))->inode, range), IsOkAndHolds(number + 1)); });
      cluster_->RunFor(40ms);
    }
    return miss_count;
  }
};

TEST_F(SequenceTest, NextFramesArePrefetchedAndRevoked) {
  EXPECT_EQ(PlayFrames(0, 1, kFrameCount - 1), 2);
  const std::string last_name = GetName(kFrameCount - 1);
  ASSERT_THAT(Run(other_host_->WritePattern(LookUp(*other_host_, last_name)->inode, kFrameRange, 99)), IsOk());
  EXPECT_THAT(Read(*host_, LookUp(*host_, last_name)->inode, kFrameRange), IsOkAndHolds(99));
}

TEST_F(SequenceTest, OtherStepsAreLearned) { EXPECT_EQ(PlayFrames(kFrameCount - 1, -2, kFrameCount / 2), 3); }

TEST_F(SequenceTest, HeadersPrefetchNoData) {
  EXPECT_EQ(PlayFrames(0, 1, kFrameCount, {0, 4 * kKiB}), kFrameCount);
  EXPECT_LT(host_->reader().GetCachedBytes(), kFrameRange.length);
}

}  // namespace
}  // namespace rowan
