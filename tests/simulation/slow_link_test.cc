// A workstation behind a slow link: nothing times out, little is sent twice, and recalls stay short.
#include <gtest/gtest-spi.h>
#include <sys/stat.h>

#include "simulation/scenario.h"
#include "simulation/workload.h"

namespace rowan {
namespace {

// The parameter is the link's rate in Mbit/s.
class SlowLinkTest : public ScenarioTest, public testing::WithParamInterface<uint64_t> {
 protected:
  void SetUp() override {
    StartCluster({.store_count = 7, .gateway_count = 3, .configure = [](NodeConfig& config) {
                    config.meta.shard.session_timeout = 60s;
                  }});
    other_ = &MountVolume();
  }

  void MountWorkstation(SimulatedClientOptions options = {}) {
    workstation_ = &AddClient(std::move(options));
    LimitLink();
    ASSERT_THAT(Run(workstation_->OpenVolume(kVolumeName)), IsOk());
    cluster_->RunFor(1s);
  }
  void LimitLink() { cluster_->simulator().SetHostLink(workstation_->host().name(), {GetParam() * 1'000'000, 150ms}); }
  // Rounded up to whole mebibytes.
  static uint64_t GetLinkBytes(Duration duration) { return (GetParam() * (duration / 1us) / 8 / kMiB + 1) * kMiB; }
  uint64_t GetWorkstationMetric(const std::string& name) {
    return cluster_->GetMetric(name, workstation_->host().name());
  }
  TimePoint GetTime() { return cluster_->runtime().Now(); }

  InodeId CreateOpenFile(std::string name) {
    const CreateInode create{
        .directory = kRootInode, .name = std::move(name), .mode = S_IFREG | 0644, .is_open_for_writing = true};
    return Run(workstation_->volume().Mutate(create))->attributes->inode;
  }
  static Task<Status> WriteFile(SimulatedClient& client, InodeId file, ByteRange range, uint64_t call_bytes) {
    for (uint64_t offset = range.offset; offset < range.offset + range.length; offset += call_bytes) {
      Buffer data = Buffer::Allocate(call_bytes);
      FillPattern(data.mutable_span(), offset, /*write_id=*/1);
      ROWAN_CO_RETURN_IF_ERROR(co_await client.volume().WriteBuffered({file, offset}, std::move(data)));
    }
    co_return {};
  }
  Task<Status> ReadFile(SimulatedClient& client, InodeId file, uint64_t size, uint64_t call_bytes) {
    for (uint64_t offset = 0; offset < size; offset += call_bytes) {
      const TimePoint start_time = GetTime();
      ROWAN_CO_ASSIGN_OR_RETURN(const uint64_t write_id,
                                co_await ReadWriteId(client.reader(), file, {offset, call_bytes}));
      EXPECT_EQ(write_id, 1);
      max_read_duration_ = std::max(max_read_duration_, GetTime() - start_time);
    }
    co_return {};
  }
  uint64_t GetSizeOnOtherHost(InodeId file) { return Run(other_->reader().RunQuery(GetAttributesQuery{file}))->size; }
  void ExpectNoFailure() {
    EXPECT_EQ(GetWorkstationMetric("client_failovers_total"), 0);
    EXPECT_EQ(cluster_->GetMetric("shard_write_lease_breaks_total"), 0);
  }

  SimulatedClient* workstation_ = nullptr;
  SimulatedClient* other_ = nullptr;
  Duration max_read_duration_{};
};

INSTANTIATE_TEST_SUITE_P(Megabits, SlowLinkTest, testing::Values(2, 20), testing::PrintToStringParamName());

TEST_P(SlowLinkTest, LargestCallsAreTransferredOnce) {
  MountWorkstation({.io_timeout = 5s, .direct_path = {.is_enabled = false}});
  const InodeId file = CreateOpenFile("frame");
  ASSERT_THAT(Run(WriteFile(*workstation_, file, {0, kMaxIoBytes}, kMaxIoBytes)), IsOk());
  ASSERT_THAT(Run(ReadFile(*workstation_, file, kMaxIoBytes, kMaxIoBytes)), IsOk());
  EXPECT_LT(GetWorkstationMetric("rpc_bytes_sent_total"), kMaxIoBytes / 10 * 11);
  EXPECT_LT(GetWorkstationMetric("rpc_bytes_received_total"), kMaxIoBytes / 10 * 11);
  ExpectNoFailure();
}

TEST_P(SlowLinkTest, QueueThatOutlastsTheIoTimeoutSucceeds) {
  constexpr uint64_t kCallBytes = 32 * kKiB;
  MountWorkstation({.io_timeout = 5s});
  const InodeId file = CreateOpenFile("disk");
  std::vector<Task<Status>> writes;
  for (uint64_t offset = 0; offset < GetLinkBytes(12s); offset += kCallBytes) {
    writes.push_back(WriteFile(*workstation_, file, {offset, kCallBytes}, kCallBytes));
  }
  EXPECT_THAT(Run(RunAll(std::move(writes))), testing::Each(IsOk()));
  ExpectNoFailure();
}

TEST_P(SlowLinkTest, RecallOfStreamsIsShort) {
  MountWorkstation({.uses_write_back = true});
  const uint64_t size = GetLinkBytes(3s);
  std::vector<InodeId> files;
  std::vector<Task<Status>> writes;
  for (int index = 0; index < 4; ++index) {
    files.push_back(CreateOpenFile(std::to_string(index)));
    writes.push_back(WriteFile(*workstation_, files.back(), {0, size}, 32 * kKiB));
  }
  ASSERT_THAT(Run(RunAll(std::move(writes))), testing::Each(IsOk()));
  const TimePoint start_time = GetTime();
  for (const InodeId file : files) EXPECT_EQ(GetSizeOnOtherHost(file), size);
  EXPECT_LT(GetTime() - start_time, 3s);
  EXPECT_GT(cluster_->GetMetric("shard_recalls_total"), 0);
  ExpectNoFailure();
}

TEST_P(SlowLinkTest, BufferedStreamFillsTheLink) {
  MountWorkstation({.uses_write_back = true, .direct_path = {.is_enabled = false}});
  const InodeId file = CreateOpenFile("frame");
  const TimePoint start_time = GetTime();
  ASSERT_THAT(Run(WriteFile(*workstation_, file, {0, GetLinkBytes(12s)}, 128 * kKiB)), IsOk());
  ASSERT_THAT(Run(workstation_->volume().Flush(file)), IsOk());
  EXPECT_LT(GetTime() - start_time, 16s);
}

TEST_P(SlowLinkTest, HolderKeepsItsLeaseWhenItsLinkBecomesSlow) {
  workstation_ = &MountVolume({.uses_write_back = true});
  const InodeId file = CreateOpenFile("frame");
  // Too little for a bulk connection, so the watch waits behind the next pieces.
  constexpr uint64_t kFirstBytes = 512 * kKiB;
  ASSERT_THAT(Run(WriteFile(*workstation_, file, {0, kFirstBytes}, kFirstBytes)), IsOk());
  ASSERT_THAT(Run(workstation_->volume().Flush(file)), IsOk());
  LimitLink();
  ASSERT_THAT(Run(WriteFile(*workstation_, file, {kFirstBytes, kMaxIoBytes}, kMaxIoBytes)), IsOk());
  EXPECT_EQ(GetWorkstationMetric("client_buffered_changes_total"), 2);
  EXPECT_EQ(GetSizeOnOtherHost(file), kFirstBytes + kMaxIoBytes);
  ExpectNoFailure();
}

TEST_P(SlowLinkTest, FourReadersShareTheLinkWithoutStalls) {
  const uint64_t size = GetLinkBytes(6s);
  std::vector<InodeId> files;
  for (int index = 0; index < 4; ++index) {
    files.push_back(*Run(other_->CreateFile(std::to_string(index))));
    ASSERT_THAT(Run(WriteFile(*other_, files.back(), {0, size}, kMiB)), IsOk());
  }
  MountWorkstation();
  std::vector<Task<Status>> reads;
  for (const InodeId file : files) {
    // Read-ahead needs a lease.
    while (!workstation_->reader().FindLeasedAttributes(GetAttributesQuery{file})) {
      ASSERT_THAT(Run(workstation_->reader().RunQuery(GetAttributesQuery{file})), IsOk());
    }
    reads.push_back(ReadFile(*workstation_, file, size, 128 * kKiB));
  }
  ASSERT_THAT(Run(RunAll(std::move(reads))), testing::Each(IsOk()));
  EXPECT_LT(max_read_duration_, 8s);
  // Expected to fail (KB48): at its share of the link, a read would take 2.1 s. A few seeds even exceed the limit
  // above.
  if (GetParam() == 2) EXPECT_NONFATAL_FAILURE(EXPECT_LT(max_read_duration_, 4s), "max_read_duration_");
  EXPECT_LT(GetWorkstationMetric("rpc_bytes_received_total"), 5 * size);
  ExpectNoFailure();
}

TEST_P(SlowLinkTest, HolderLeavesAPausedGatewayWithoutLosingItsLease) {
  MountWorkstation({.preferred_server = "gateway-0", .uses_write_back = true});
  const InodeId file = CreateOpenFile("frame");
  const uint64_t size = GetLinkBytes(5s);
  ASSERT_THAT(Run(WriteFile(*workstation_, file, {0, size}, 128 * kKiB)), IsOk());
  GetHost("gateway-0").Pause(/*freezes_clock=*/false);
  EXPECT_EQ(GetSizeOnOtherHost(file), size);
  EXPECT_THAT(Run(ReadFile(*other_, file, size, kMiB)), IsOk());
  EXPECT_EQ(cluster_->GetMetric("shard_write_lease_breaks_total"), 0);
}

TEST_P(SlowLinkTest, SaturatedLinkOfAGatewayDoesNotDelayTheFailover) {
  workstation_ = &MountVolume({.preferred_server = "gateway-0", .direct_path = {.is_enabled = false}});
  const InodeId file = CreateOpenFile("frame");
  cluster_->simulator().SetHostLink("gateway-0", {GetParam() * 1'000'000});
  Start(WriteFile(*workstation_, file, {0, kMiB}, kMiB));
  ASSERT_TRUE(cluster_->WaitUntil([&] { return workstation_->pool().rpc_client().IsCongested(); }));
  GetHost("gateway-0").Pause(/*freezes_clock=*/false);
  const TimePoint start_time = GetTime();
  ASSERT_THAT(Run(workstation_->CreateFile("marker")), IsOk());
  EXPECT_LT(GetTime() - start_time, 1500ms);
}

}  // namespace
}  // namespace rowan
