// What the watches of open files cost in messages, and whom a silent or slow host delays.
#include "lease/renewal_intervals.h"
#include "simulation/mount_scenario.h"

namespace rowan {
namespace {

class WatchTest : public MountScenarioTest {
 protected:
  void SetUp() override {
    StartCluster({.configure = [](NodeConfig& config) { config.meta.catalog.shards_per_cell = 1; }});
    writer_ = &MountVolume({.preferred_server = "gateway-0"});
  }

  InodeId CreateFile(const std::string& name) { return CreateWrittenFile(*writer_, name); }
  // Returns the new size.
  uint64_t GrowFile(InodeId file) {
    EXPECT_THAT(Run(writer_->WritePattern(file, {size_, 8}, 1)), IsOk());
    return size_ += 8;
  }
  uint64_t GetLeaderMetric(const std::string& name) {
    return cluster_->GetMetric(name, cluster_->FindLeader(volume_.group));
  }
  Task<Duration> MeasureWrite(SimulatedClient& client, InodeId file) {
    const TimePoint start_time = cluster_->runtime().Now();
    EXPECT_THAT(co_await client.WritePattern(file, kRange, 2), IsOk());
    co_return cluster_->runtime().Now() - start_time;
  }
  // Writes `file` while a holder of it is paused, together with files of other hosts.
  void ExpectOnlyItsWriterToWait(InodeId file, SimulatedHost& holder);

  SimulatedClient* writer_ = nullptr;
  uint64_t size_ = kMiB;
};

void WatchTest::ExpectOnlyItsWriterToWait(InodeId file, SimulatedHost& holder) {
  cluster_->CreateVolume("other");
  std::vector<std::pair<SimulatedClient*, InodeId>> others;
  for (size_t index = 0; index < 8; ++index) {
    SimulatedClient& other = MountVolume({.preferred_server = "gateway-0"}, index % 2 == 0 ? kVolumeName : "other");
    others.emplace_back(&other, CreateWrittenFile(other, fmt::format("frame-{}", index)));
  }
  // So that all mutations leave the gateway in one batch.
  cluster_->simulator().SetNetworkLatency({});
  for (const std::string& store : cluster_->ListNodes(NodeKind::kStore)) GetHost(store).SetDiskLatency({});
  const auto change_size = [this](SimulatedClient& client, InodeId inode) -> Task<Duration> {
    const TimePoint start_time = cluster_->runtime().Now();
    EXPECT_THAT(co_await client.volume().Mutate(SetAttributes{.inode = inode, .size = kMiB}), IsOk());
    co_return cluster_->runtime().Now() - start_time;
  };
  holder.Pause(/*freezes_clock=*/false);
  const uint64_t deferred_count = cluster_->GetMetric("attachment_deferred_mutations_total");
  std::vector<Future<Duration>> delays;
  for (const auto& [other, inode] : others) delays.push_back(Start(change_size(*other, inode)));
  EXPECT_GT(Run(change_size(*writer_, file)), kLeaseDuration / 2);
  for (const Future<Duration>& delay : delays) EXPECT_LT(Run(delay.Get()), kLeaseDuration / 8);
  EXPECT_GT(cluster_->GetMetric("attachment_deferred_mutations_total"), deferred_count);
  EXPECT_LT(Run(MeasureWrite(*writer_, file)), kLeaseDuration / 8) << "it waited for the paused host again";
  holder.Resume();
}

TEST_F(WatchTest, ChangeCostsTheLeaderOneNoticePerGatewayAndEachHostOneRequest) {
  constexpr size_t kHostCount = 12;
  constexpr size_t kChangeCount = 50;
  const InodeId file = CreateFile("log");
  for (size_t index = 0; index < kHostCount; ++index) OpenFile(AddMount(fmt::format("gateway-{}", index % 2)), "log");
  cluster_->RunFor(1s);
  GrowFile(file);
  cluster_->RunFor(1s);

  const TimePoint start_time = cluster_->runtime().Now();
  const uint64_t query_count = CountRequests("Query");
  const uint64_t sync_count = CountRequests("SyncClientLeases");
  const uint64_t notice_count = GetLeaderMetric("lease_notices_total");
  const uint64_t revocation_count = cluster_->GetMetric("lease_revocations_total");
  for (size_t index = 0; index < kChangeCount; ++index) {
    const uint64_t size = GrowFile(file);
    for (Mount& mount : mounts_) ASSERT_EQ(mount.kernel.GetCachedSize(file.value()), size);
  }
  EXPECT_EQ(CountRequests("Query"), query_count);
  EXPECT_EQ(GetLeaderMetric("lease_notices_total") - notice_count, 2 * kChangeCount);
  EXPECT_EQ(cluster_->GetMetric("lease_revocations_total"), revocation_count);
  // A renewal that delivers a notice first adds an acknowledgement.
  const uint64_t renewal_count = (cluster_->runtime().Now() - start_time) / (kLeaseDuration / 4) + 1;
  EXPECT_LE(CountRequests("SyncClientLeases") - sync_count, kHostCount * (kChangeCount + 2 * renewal_count));
}

TEST_F(WatchTest, WatchesEndAfterTheCloseAndAWriterThatRemainsGetsNoNotices) {
  const InodeId file = CreateFile("log");
  Mount& appender = AddMount();
  Mount& reader = AddMount();
  Mount& remote_reader = AddMount("gateway-1");
  const auto appended_file = OpenFile(appender, "log", O_RDWR | O_APPEND);
  const auto append = [&] {
    ASSERT_THAT(Run(appender.kernel.Write(appender.thread, appended_file, 0, "x", 1)), IsOk());
  };
  const auto read_file = OpenFile(reader, "log");
  const auto remote_file = OpenFile(remote_reader, "log");
  cluster_->RunFor(1s);
  for (size_t count = 0; count < 2; ++count) append();
  ASSERT_THAT(Run(reader.kernel.Close(reader.thread, read_file)), IsOk());
  ASSERT_THAT(Run(remote_reader.kernel.Close(remote_reader.thread, remote_file)), IsOk());
  cluster_->RunFor(1s);
  append();

  const uint64_t notice_count = cluster_->GetMetric("lease_notices_total");
  for (size_t count = 0; count < 10; ++count) append();
  EXPECT_EQ(cluster_->GetMetric("lease_notices_total"), notice_count);
  const uint64_t size = GrowFile(file);
  EXPECT_EQ(appender.kernel.GetCachedSize(file.value()), size);
  OpenFile(reader, "log");
  append();
  EXPECT_EQ(reader.kernel.GetCachedSize(file.value()), size + 1);
}

TEST_F(WatchTest, CreationBringsTheWatchOfItsHandle) {
  for (const bool uses_write_back : {false, true}) {
    Mount& mount = AddMount("gateway-1", uses_write_back);
    const auto create_file = [&](std::string_view name, uint32_t flags) {
      return *Run(mount.kernel.Create(mount.thread, fmt::format("{}-{}", name, uses_write_back), flags));
    };
    // The first starts the renewals, and the second brings the lease on the directory.
    for (const std::string_view name : {"first", "second"}) {
      create_file(name, O_RDWR);
      cluster_->RunFor(1s);
    }
    const uint64_t query_count = CountRequests("Query");
    create_file("frame", O_WRONLY);
    const uint64_t node = create_file("cache", O_RDWR).node;
    cluster_->RunFor(500ms);
    EXPECT_EQ(CountRequests("Query"), query_count) << "uses_write_back is " << uses_write_back;
    const uint64_t size = GrowFile(InodeId(node));
    EXPECT_EQ(mount.kernel.GetCachedSize(node), size);
  }
}

TEST_F(WatchTest, RefusedWriteLeaseAddsNoRoundToEachWrite) {
  constexpr size_t kWriteCount = 20;
  CreateFile("log");
  Mount& reader = AddMount("gateway-1");
  const auto read_file = OpenFile(reader, "log");
  Mount& appender = AddMount("gateway-0", /*uses_write_back=*/true);
  const auto file = OpenFile(appender, "log", O_WRONLY | O_APPEND);
  const auto append = [&] { ASSERT_THAT(Run(appender.kernel.Write(appender.thread, file, 0, "x", 1)), IsOk()); };
  cluster_->RunFor(1s);
  for (size_t count = 0; count < 2; ++count) append();

  const auto count_rounds = [&] {
    return GetLeaderMetric("lease_notices_total") + GetLeaderMetric("lease_revocations_total");
  };
  const uint64_t round_count = count_rounds();
  for (size_t count = 0; count < kWriteCount; ++count) append();
  EXPECT_LE(count_rounds() - round_count, kWriteCount + 1);

  ASSERT_THAT(Run(reader.kernel.Close(reader.thread, read_file)), IsOk());
  cluster_->RunFor(100ms);
  for (size_t count = 0; count < 3; ++count) append();
  const uint64_t mutation_count = CountRequests("Mutate");
  for (size_t count = 0; count < kWriteCount; ++count) append();
  EXPECT_LT(CountRequests("Mutate") - mutation_count, kWriteCount / 2) << "the appends are not buffered";
}

TEST_F(WatchTest, SilentWatcherDelaysNoOtherMutationOfTheCommit) {
  const InodeId file = CreateFile("log");
  Mount& watcher = AddMount();
  OpenFile(watcher, "log", O_RDWR);
  cluster_->RunFor(1s);
  ExpectOnlyItsWriterToWait(file, watcher.client.host());
  cluster_->RunFor(1s);
  EXPECT_EQ(watcher.kernel.GetCachedSize(file.value()), kMiB);
}

TEST_F(WatchTest, SilentLeaseHolderDelaysNoOtherMutationOfTheCommit) {
  const InodeId file = CreateFile("texture");
  SimulatedClient& holder = MountVolume({.preferred_server = "gateway-1"});
  for (size_t count = 0; count < 3; ++count) {
    cluster_->RunFor(500ms);
    ASSERT_THAT(Run(holder.reader().RunQuery(GetAttributesQuery{file})), IsOk());
  }
  ASSERT_TRUE(holder.reader().FindLeasedAttributes(GetAttributesQuery{file}));
  ExpectOnlyItsWriterToWait(file, holder.host());
  EXPECT_EQ(Run(holder.reader().RunQuery(GetAttributesQuery{file}))->size, kMiB);
}

TEST_F(WatchTest, QuotaChangeAndDeletionOfAnotherVolumeRevokeNothing) {
  const VolumeInfo other = cluster_->CreateVolume("other");
  ASSERT_EQ(other.group, volume_.group);
  Mount& mount = AddMount();
  for (const uint32_t flags : {O_RDONLY, O_RDWR}) {
    CreateFile(std::to_string(flags));
    cluster_->RunFor(1s);
    OpenFile(mount, std::to_string(flags), flags);
  }
  cluster_->RunFor(1s);
  const uint64_t revocation_count = cluster_->GetMetric("lease_revocations_total");
  const uint64_t query_count = CountRequests("Query");
  for (const VolumeId volume : {other.id, volume_.id}) {
    const ResizeShardVolumeRequest request{.group = other.group, .volume = volume, .quota_bytes = kGiB};
    ASSERT_THAT(Run(cluster_->CallShard(request)), IsOk());
  }
  ASSERT_THAT(Run(cluster_->CallShard(DeleteShardVolumeRequest{other.group, other.id})), IsOk());
  cluster_->RunFor(1s);
  EXPECT_EQ(cluster_->GetMetric("lease_revocations_total"), revocation_count);
  EXPECT_EQ(CountRequests("Query"), query_count);
}

TEST_F(WatchTest, IdleWatcherRenewsLessOftenAndMayBeAsLateAsAnActiveOne) {
  constexpr Duration kInterval = 20s;
  const InodeId file = CreateFile("log");
  Mount& watcher = AddMount("gateway-1");
  OpenFile(watcher, "log", O_RDWR);
  cluster_->RunFor(2min);
  const uint64_t sync_count = CountRequests("SyncClientLeases");
  const uint64_t query_count = CountRequests("Query");
  cluster_->RunFor(kInterval);
  EXPECT_LE(CountRequests("SyncClientLeases") - sync_count, kInterval / kIdleRenewalInterval + kInterval / 2s + 2);
  EXPECT_EQ(CountRequests("Query"), query_count);

  // The pauses begin at different times after a renewal.
  for (int index = 0; index < 10; ++index) {
    cluster_->RunFor(kInterval + index * kIdleRenewalInterval / 10);
    watcher.client.host().Pause(/*freezes_clock=*/false);
    EXPECT_GT(Run(MeasureWrite(*writer_, file)), kLeaseDuration - kRenewalInterval) << "pause " << index;
    EXPECT_LT(Run(MeasureWrite(*writer_, file)), kLeaseDuration / 8) << "it waited for the paused host again";
    watcher.client.host().Resume();
  }
}

TEST_F(WatchTest, LateRenewalCostsNoQueryPerOpenFile) {
  constexpr size_t kFileCount = 100;
  constexpr size_t kPauseCount = 10;
  Mount& mount = AddMount("gateway-1");
  for (size_t index = 0; index < kFileCount; ++index) {
    ASSERT_THAT(Run(writer_->CreateFile(std::to_string(index))), IsOk());
    OpenFile(mount, std::to_string(index), O_RDWR);
  }
  cluster_->RunFor(2s);
  const uint64_t query_count = CountRequests("Query");
  for (size_t count = 0; count < kPauseCount; ++count) {
    mount.client.host().Pause(/*freezes_clock=*/false);
    cluster_->RunFor(kLeaseDuration);
    mount.client.host().Resume();
    cluster_->RunFor(1s);
  }
  EXPECT_LE(CountRequests("Query") - query_count, 2 * kPauseCount);
}

class SlowKernelTest : public WatchTest, public testing::WithParamInterface<uint32_t> {
 protected:
  // A handle with O_RDONLY starts under a lease, and one with O_RDWR under a watch.
  void SetUp() override {
    WatchTest::SetUp();
    inode_ = CreateFile("scene");
    mount_ = &AddMount("gateway-1");
    cluster_->RunFor(1s);
    file_ = OpenFile(*mount_, "scene", GetParam());
    cluster_->RunFor(1s);
  }

  void CacheFirstPage() { ASSERT_THAT(Run(mount_->kernel.ReadPages(mount_->thread, file_, {0, 4096})), IsOk()); }
  bool HasPages() const { return mount_->kernel.HasPages(file_.node); }

  InodeId inode_;
  Mount* mount_ = nullptr;
  SimulatedKernel::File file_;
};

TEST_P(SlowKernelTest, EachWriteReturnsAfterThePagesAreDropped) {
  mount_->kernel.SetNotificationDelay(3 * kLeaseDuration);
  for (size_t index = 0; index < 8; ++index) {
    CacheFirstPage();
    Run(MeasureWrite(*writer_, inode_));
    ASSERT_FALSE(HasPages()) << "write " << index;
  }
}

// The renewal that follows the pause may be sent before the notice is received.
TEST_P(SlowKernelTest, WriteWaitsForAHostThatPausesBrieflyAtItsNotice) {
  mount_->kernel.SetNotificationDelay(kLeaseDuration);
  for (int index = 0; index < 10; ++index) {
    CacheFirstPage();
    cluster_->RunFor(index * kRenewalInterval / 10);
    mount_->client.host().Pause(/*freezes_clock=*/false);
    const Future<Duration> write = Start(MeasureWrite(*writer_, inode_));
    cluster_->RunFor(kLeaseDuration - kRenewalInterval - 50ms);
    mount_->client.host().Resume();
    Run(write.Get());
    ASSERT_FALSE(HasPages()) << "write " << index;
  }
}

TEST_P(SlowKernelTest, RevertEndsAfterThePagesAreDropped) {
  ASSERT_THAT(Run(cluster_->CallVolume(CreateSnapshotRequest{volume_.group, volume_.id, "old"})), IsOk());
  Run(MeasureWrite(*writer_, inode_));
  CacheFirstPage();
  mount_->kernel.SetNotificationDelay(3 * kLeaseDuration);
  ASSERT_THAT(Run(cluster_->CallVolume(RevertVolumeRequest{volume_.group, volume_.id, "old", "before"})), IsOk());
  ASSERT_TRUE(cluster_->WaitUntil(
      [&] { return !Run(cluster_->CallVolume(GetBackupStatusRequest{volume_.group, volume_.id}))->is_reverting; }));
  EXPECT_FALSE(HasPages());
}

TEST_P(SlowKernelTest, StuckKernelDelaysWritersOnce) {
  CacheFirstPage();
  mount_->kernel.SetNotificationDelay(1min);
  const Duration first_delay = Run(MeasureWrite(*writer_, inode_));
  EXPECT_NEAR(ConvertToSeconds(first_delay), ConvertToSeconds(kMaxAcknowledgementDelay), 0.2);
  EXPECT_LT(Run(MeasureWrite(*writer_, inode_)), kLeaseDuration / 8);
}

TEST_P(SlowKernelTest, HostThatStopsDuringAnUpdateDelaysTheWriterForOneLease) {
  CacheFirstPage();
  mount_->kernel.SetNotificationDelay(1min);
  const Future<Duration> delay = Start(MeasureWrite(*writer_, inode_));
  cluster_->RunFor(1s);
  mount_->client.host().Pause(/*freezes_clock=*/false);
  EXPECT_LT(Run(delay.Get()), 1s + kLeaseDuration + 100ms);
  mount_->client.host().Resume();
}

// The close acknowledges the overwrite, whose refresh has not begun. The growth keeps the mount's record of the pages.
TEST_P(SlowKernelTest, OpenDropsThePagesThatAnEarlierHandleHasLeftOutdated) {
  constexpr Duration kDelay = 200ms;
  GrowFile(inode_);
  CacheFirstPage();
  mount_->kernel.SetNotificationDelay(kDelay);
  const auto growth = Start(writer_->WritePattern(inode_, {size_, 8}, 1));
  ASSERT_TRUE(cluster_->WaitUntil([&] { return !HasPages(); }, 1s, 1ms));
  CacheFirstPage();
  const Future<Duration> overwrite = Start(MeasureWrite(*writer_, inode_));
  cluster_->RunFor(kDelay / 4);
  ASSERT_THAT(Run(mount_->kernel.Close(mount_->thread, file_)), IsOk());
  Run(overwrite.Get());
  ASSERT_LT(mount_->kernel.GetCachedSize(file_.node), size_ + 8) << "the growth has ended before the open";
  ASSERT_THAT(Run(mount_->kernel.OpenUnchecked(mount_->thread, file_.node, GetParam())), IsOk());
  EXPECT_FALSE(HasPages());
  EXPECT_THAT(Run(growth.Get()), IsOk());
}

INSTANTIATE_TEST_SUITE_P(AccessModes, SlowKernelTest, testing::Values(O_RDONLY, O_RDWR));

enum class Event : uint8_t { kLeaderFailure, kLeaderStop, kGatewayFailure, kHostPause };

class WatchEventTest : public WatchTest, public testing::WithParamInterface<Event> {};

TEST_P(WatchEventTest, OpenFilesSettleWithFewQueries) {
  constexpr size_t kFileCount = 300;
  std::vector<InodeId> files;
  for (size_t index = 0; index < kFileCount; ++index) files.push_back(*Run(writer_->CreateFile(std::to_string(index))));
  for (size_t count = 0; count < 3; ++count) {
    Mount& mount = AddMount("gateway-1");
    for (size_t index = 0; index < kFileCount; ++index) OpenFile(mount, std::to_string(index));
  }
  cluster_->RunFor(2s);

  const uint64_t query_count = CountRequests("Query");
  const std::string leader = cluster_->FindLeader(volume_.group);
  switch (GetParam()) {
    case Event::kLeaderFailure:
      GetHost(leader).CutPower();
      break;
    case Event::kLeaderStop:
      ASSERT_THAT(Run(cluster_->StopNode(leader)), IsOk());
      break;
    case Event::kGatewayFailure:
      GetHost("gateway-1").CutPower();
      break;
    case Event::kHostPause:
      for (Mount& mount : mounts_) mount.client.host().Pause(/*freezes_clock=*/false);
      cluster_->RunFor(7s);
      for (Mount& mount : mounts_) mount.client.host().Resume();
      break;
  }
  cluster_->RunFor(2s);
  const uint64_t settled_count = CountRequests("Query");
  EXPECT_LE(settled_count - query_count, 2 * kFileCount * mounts_.size());
  cluster_->RunFor(2s);
  EXPECT_EQ(CountRequests("Query"), settled_count);
  for (const InodeId file : {files.front(), files.back()}) {
    const uint64_t size = GrowFile(file);
    for (Mount& mount : mounts_) EXPECT_EQ(mount.kernel.GetCachedSize(file.value()), size);
  }
}

INSTANTIATE_TEST_SUITE_P(Events, WatchEventTest,
                         testing::Values(Event::kLeaderFailure, Event::kLeaderStop, Event::kGatewayFailure,
                                         Event::kHostPause));

}  // namespace
}  // namespace rowan
