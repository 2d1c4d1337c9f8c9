// Bulk data between hosts and stores, its fallback to the gateways, and what a host cannot do with it.
#include "bench/data_pattern.h"
#include "payload/erasure_code.h"
#include "payload/placement.h"
#include "simulation/scenario.h"

namespace rowan {
namespace {

class DirectPathTest : public ScenarioTest {
 protected:
  // Not a multiple of the block size.
  static constexpr uint32_t kCallBytes = 200'000;
  static constexpr uint64_t kCallCount = 20;

  DirectPathTest() {
    StartCluster({.store_count = 7, .gateway_count = 1, .configure = [](NodeConfig& config) {
                    config.gateway.payload.cache_bytes = 0;
                  }});
    writer_ = &MountVolume();
    file_ = *Run(writer_->CreateFile("frame"));
  }

  // Each range is followed by a hole of the same size.
  static ByteRange GetRange(uint64_t index) { return {2 * index * kCallBytes, kCallBytes}; }
  void WriteFile(uint64_t first_write_id = 1) {
    for (uint64_t index = 0; index < kCallCount; ++index) {
      ASSERT_THAT(Run(writer_->WritePattern(file_, GetRange(index), first_write_id + index)), IsOk());
    }
  }
  void ExpectContent(SimulatedClient& client, uint64_t first_write_id = 1) {
    for (uint64_t index = 0; index < kCallCount; ++index) {
      if (index > 0) {
        ASSERT_THAT(Read(client, file_, {GetRange(index).offset - kCallBytes, kCallBytes}), IsOkAndHolds(0));
      }
      ASSERT_THAT(Read(client, file_, GetRange(index)), IsOkAndHolds(first_write_id + index));
    }
  }

  template <typename Request>
  Result<typename Request::Response> Call(SimulatedClient& client, const Address& address, const Request& request) {
    return Run(client.pool().rpc_client().Call(address, request, 5s));
  }
  const Address& GetGatewayAddress() { return cluster_->GetNode("gateway-0").address; }
  UploadReservation Reserve() { return *Call(*writer_, GetGatewayAddress(), ReserveUploadsRequest{volume_.id}); }

  PlanReadResponse PlanRead(SimulatedClient& client) {
    return *Call(client, GetGatewayAddress(), PlanReadRequest{{{volume_.id}, {}, file_, {10, 100}}});
  }
  // The gateway fetches a store's key when it first needs it.
  StoreRead WaitForPermit() {
    std::vector<StoreRead> reads;
    EXPECT_TRUE(cluster_->WaitUntil([&] {
      reads = PlanRead(*writer_).plan.value_or(DirectReadPlan()).store_reads;
      return !reads.empty();
    }));
    return reads.at(0);
  }

  // Uploads the first `fragment_count` fragments of zeros as the reservation's first object, and commits a write of it.
  Result<MutationResult> UploadAndCommit(SimulatedClient& client, const UploadReservation& reservation,
                                         size_t fragment_count = 6) {
    const ObjectId object{volume_.id, reservation.generation, reservation.first_sequence,
                          MakeCodedPlacement(reservation.placement_group, 4, kCallBytes)};
    const std::vector<Buffer> fragments = *EncodeForMembers(object, Buffer::AllocateZeroed(kCallBytes));
    for (size_t index = 0; index < fragment_count; ++index) {
      client.pool().rpc_client().Send(reservation.stores[index].address,
                                      UploadFragmentRequest{GetStoredId(object, index), fragments[index]});
    }
    ++last_sequence_;
    const Mutation write{volume_.id, {}, client.volume().session(), last_sequence_, last_sequence_, WriteData{file_}};
    return Call(client, GetGatewayAddress(),
                MutateRequest{.generation = reservation.generation,
                              .mutation = write,
                              .uploaded_range = ObjectRange{object, 0, kCallBytes}});
  }

  SimulatedClient* writer_ = nullptr;
  InodeId file_;
  uint64_t last_sequence_ = 100;
};

TEST_F(DirectPathTest, StreamsBypassTheGatewayAndIdleLinksClose) {
  WriteFile();
  EXPECT_GT(cluster_->GetMetric("client_direct_written_bytes_total"), kCallCount * kCallBytes / 2);
  const uint64_t sent_bytes = cluster_->GetMetric("payload_sent_bytes_total", "gateway-0");
  EXPECT_LT(sent_bytes, kCallCount * kCallBytes);
  ExpectContent(MountVolume());
  EXPECT_GT(cluster_->GetMetric("client_direct_read_bytes_total"), kCallCount * kCallBytes / 2);

  cluster_->RunFor(StoreLinks::kUploadIdleTimeout + StoreLinks::kIdleTimeout);
  const uint64_t opened_count = cluster_->GetMetric("rpc_connections_opened_total", "client-0");
  WriteFile();
  EXPECT_GE(cluster_->GetMetric("rpc_connections_opened_total", "client-0"), opened_count + 6);
  EXPECT_THAT(WaitForCleanStorage(), IsOk());
}

TEST_F(DirectPathTest, BurstAfterTheReservationsHaveExpiredBypassesTheGateway) {
  WriteFile();
  cluster_->RunFor(2 * kUploadReservationDuration);
  const uint64_t direct_bytes = cluster_->GetMetric("client_direct_written_bytes_total");
  std::vector<Task<Result<MutationResult>>> writes;
  for (uint64_t index = 0; index < 4; ++index) {
    writes.push_back(writer_->WritePattern(file_, GetRange(index), index + 1));
  }
  EXPECT_THAT(Run(RunAll(std::move(writes))), testing::Each(IsOk()));
  EXPECT_EQ(cluster_->GetMetric("client_direct_written_bytes_total") - direct_bytes, 4 * kCallBytes);
  ExpectContent(MountVolume());
}

TEST_F(DirectPathTest, NextFrameNeedsNoHandshakeAndBypassesTheGateway) {
  WriteFile();
  cluster_->RunFor(2min);
  const uint64_t opened_count = cluster_->GetMetric("rpc_connections_opened_total", "client-0");
  const uint64_t direct_bytes = cluster_->GetMetric("client_direct_written_bytes_total");
  WriteFile();
  EXPECT_EQ(cluster_->GetMetric("client_direct_written_bytes_total") - direct_bytes, kCallCount * kCallBytes);
  // A small cluster may choose a group with the seventh store.
  EXPECT_LE(cluster_->GetMetric("rpc_connections_opened_total", "client-0"), opened_count + 1);
}

TEST_F(DirectPathTest, BufferedStreamFormsLargePiecesAndSurvivesTheLossOfTwoStores) {
  constexpr uint64_t kWriteBytes = 256 * kKiB;
  constexpr uint64_t kStreamBytes = 32 * kMiB;
  SimulatedClient& holder = MountVolume({.uses_write_back = true});
  const CreateInode create{.directory = kRootInode, .name = "cache", .mode = S_IFREG, .is_open_for_writing = true};
  const InodeId file = Run(holder.volume().Mutate(create))->attributes->inode;
  const auto write_stream = [&](uint64_t start_offset) {
    for (uint64_t offset = start_offset; offset < start_offset + kStreamBytes; offset += kWriteBytes) {
      Buffer data = Buffer::Allocate(kWriteBytes);
      FillPattern(data.mutable_span(), offset, 1);
      ASSERT_THAT(Run(holder.volume().WriteBuffered({file, offset}, std::move(data))), IsOk());
    }
  };
  write_stream(0);
  ASSERT_THAT(Run(holder.volume().Flush(file)), IsOk());
  const uint64_t write_count = cluster_->GetMetric("gateway_writes_total");
  write_stream(kStreamBytes);
  ASSERT_THAT(Run(holder.volume().Flush(file)), IsOk());
  EXPECT_EQ(cluster_->GetMetric("gateway_writes_total") - write_count, kStreamBytes / kMaxIoBytes);

  write_stream(2 * kStreamBytes);
  for (const char* store : {"store-0", "store-1"}) cluster_->simulator().GetHost(store).CutPower();
  ASSERT_THAT(Run(holder.volume().Flush(file)), IsOk());
  for (uint64_t offset = 0; offset < 3 * kStreamBytes; offset += kMiB) {
    ASSERT_THAT(Read(*writer_, file, {offset, kMiB}), IsOkAndHolds(1));
  }
}

TEST_F(DirectPathTest, HostWithLateResponsesFromAllServersSuspectsNoStore) {
  SimulatedClient& reader = MountVolume();
  WriteFile();
  ExpectContent(reader);
  for (const char* host : {"client-0", "client-1"}) {
    cluster_->simulator().SetHostLink(host, {.round_trip_time = 350ms});
  }
  const uint64_t written_bytes = cluster_->GetMetric("client_direct_written_bytes_total");
  const uint64_t fallback_count = cluster_->GetMetric("client_direct_read_fallbacks_total");
  WriteFile(/*first_write_id=*/100);
  ExpectContent(reader, /*first_write_id=*/100);
  EXPECT_GE(cluster_->GetMetric("client_direct_written_bytes_total") - written_bytes, kCallCount * kCallBytes * 3 / 4);
  EXPECT_EQ(cluster_->GetMetric("client_direct_read_fallbacks_total"), fallback_count);
  EXPECT_EQ(cluster_->GetMetric("client_store_link_failures_total", "client-1"), 0);
}

TEST_F(DirectPathTest, FirstHandshakesWithBusyStoresAreCompleted) {
  const std::vector<std::string> stores = cluster_->ListNodes(NodeKind::kStore);
  for (const std::string& store : stores) GetHost(store).Pause(/*freezes_clock=*/false);
  writer_->pool().store_links().PrepareLink(cluster_->ListEndpoints(NodeKind::kStore).front());
  cluster_->RunFor(1500ms);
  for (const std::string& store : stores) GetHost(store).Resume();
  cluster_->RunFor(100ms);
  EXPECT_TRUE(writer_->pool().store_links().IsResponsive(cluster_->ListEndpoints(NodeKind::kStore).front()));
  EXPECT_EQ(cluster_->GetMetric("client_store_link_failures_total"), 0);
  EXPECT_EQ(cluster_->GetMetric("rpc_connect_failures_total", "client-0"), 0);
}

TEST_F(DirectPathTest, OneSlowStoreIsStillAvoided) {
  WriteFile();
  SimulatedClient& reader = MountVolume();
  cluster_->simulator().SetLinkBlocked("client-1", WaitForPermit().store.name, true);
  const TimePoint start_time = cluster_->runtime().Now();
  ExpectContent(reader);
  EXPECT_GT(cluster_->GetMetric("client_direct_read_fallbacks_total"), 0);
  EXPECT_LT(cluster_->runtime().Now() - start_time, 2s);
}

using ManyStoresTest = ScenarioTest;

TEST_F(ManyStoresTest, ColdStreamThatIsSpreadOverAllStoresBypassesTheGateway) {
  constexpr uint32_t kCallBytes = 128 * kKiB;
  constexpr uint64_t kCallCount = 100;
  StartCluster({.store_count = 80, .gateway_count = 1, .configure = [](NodeConfig& config) {
                  config.gateway.payload.cache_bytes = 0;
                  config.gateway.payload.group_rotation_bytes = 1;
                }});
  SimulatedClient& writer = MountVolume();
  for (const std::string& store : cluster_->ListNodes(NodeKind::kStore)) {
    cluster_->simulator().SetLinkBlocked("client-0", store, true);
  }
  const InodeId file = *Run(writer.CreateFile("frame"));
  for (uint64_t index = 0; index < kCallCount; ++index) {
    ASSERT_THAT(Run(writer.WritePattern(file, {index * kCallBytes, kCallBytes}, index + 1)), IsOk());
  }
  SimulatedClient& reader = MountVolume();
  for (uint64_t index = 0; index < kCallCount; ++index) {
    ASSERT_THAT(Read(reader, file, {index * kCallBytes, kCallBytes}), IsOkAndHolds(index + 1));
  }
  EXPECT_GE(cluster_->GetMetric("client_direct_read_bytes_total"), kCallCount * kCallBytes * 9 / 10);
}

TEST_F(DirectPathTest, StreamsMayPauseAndChangeTheirCallSize) {
  WriteFile();
  uint64_t write_id = 100;
  for (const Duration pause : {0ms, 150ms, 700ms, 1000ms, 0ms}) {
    for (const uint64_t length : {kCallBytes, kCallBytes, kCallBytes + 8, kCallBytes + 8, kCallBytes, kCallBytes}) {
      ASSERT_THAT(Run(writer_->WritePattern(file_, {0, length}, ++write_id)), IsOk());
      ASSERT_THAT(Read(*writer_, file_, {0, length}), IsOkAndHolds(write_id));
    }
    cluster_->RunFor(pause);
  }
  EXPECT_EQ(cluster_->GetMetric("client_direct_write_failures_total"), 0);
  EXPECT_EQ(cluster_->GetMetric("payload_suspected_stores_total"), 0);
  EXPECT_THAT(WaitForCleanStorage(), IsOk());
}

TEST_F(DirectPathTest, DataThatSeveralHostsReadGoesThroughTheGateway) {
  WriteFile();
  WaitForPermit();
  const PlanReadResponse repeated = PlanRead(MountVolume());
  EXPECT_FALSE(repeated.plan.has_value());
  EXPECT_EQ(repeated.read.data.size(), 100);
}

TEST_F(DirectPathTest, HostThatLosesTheStoresUsesItsGatewayUntilTheyReturn) {
  WriteFile();
  SetLinksBlocked("client-0", NodeKind::kStore, true);
  WriteFile(/*first_write_id=*/100);
  ExpectContent(*writer_, /*first_write_id=*/100);
  EXPECT_EQ(cluster_->GetMetric("client_direct_write_failures_total"), 1);
  EXPECT_GT(cluster_->GetMetric("client_direct_read_fallbacks_total"), 0);
  EXPECT_EQ(cluster_->GetMetric("client_failovers_total"), 0);

  cluster_->simulator().UnblockAllLinks();
  cluster_->RunFor(10s);
  const uint64_t direct_bytes = cluster_->GetMetric("client_direct_written_bytes_total");
  WriteFile();
  EXPECT_GT(cluster_->GetMetric("client_direct_written_bytes_total"), direct_bytes);
  EXPECT_THAT(WaitForCleanStorage(), IsOk());
}

TEST_F(DirectPathTest, UploadedDataSurvivesAPowerLossAndAWipedStore) {
  WriteFile();
  GetHost("store-2").CutPower();
  GetHost("store-2").WipeDisk();
  CutPowerAndRestart(cluster_->ListNodes());
  ExpectContent(MountVolume());
  EXPECT_THAT(WaitForCleanStorage(), IsOk());
}

TEST_F(DirectPathTest, CommitNeedsAWriteQuorumOfUploads) {
  EXPECT_THAT(UploadAndCommit(*writer_, Reserve(), /*fragment_count=*/4), HasCode(ErrorCode::kUploadMissing));
  EXPECT_EQ(Run(writer_->reader().RunQuery(GetAttributesQuery{file_}))->size, 0);
  EXPECT_THAT(UploadAndCommit(*writer_, Reserve(), /*fragment_count=*/5), IsOk());
  EXPECT_THAT(WaitForCleanStorage(), IsOk());
}

TEST_F(DirectPathTest, ReservedIdServesOnlyItsClientOnceAndInTime) {
  SimulatedClient& other = MountVolume();
  const auto is_refused = HasCode(ErrorCode::kUploadMissing);
  UploadReservation reservation = Reserve();
  EXPECT_THAT(UploadAndCommit(other, reservation), is_refused);
  EXPECT_THAT(UploadAndCommit(*writer_, reservation), IsOk());
  EXPECT_THAT(UploadAndCommit(*writer_, reservation), is_refused);
  reservation.first_sequence += kObjectsPerUploadReservation;
  EXPECT_THAT(UploadAndCommit(*writer_, reservation), is_refused);
  reservation = Reserve();
  cluster_->RunFor(2 * kUploadReservationDuration);
  EXPECT_THAT(UploadAndCommit(*writer_, reservation), is_refused);
}

TEST_F(DirectPathTest, PermitCoversOnlyItsClientItsRangesAndItsTime) {
  WriteFile();
  SimulatedClient& other = MountVolume();
  const StoreRead read = WaitForPermit();
  const Address& store = read.store.address;
  EXPECT_EQ(Call(*writer_, store, read.request)->size(), 100);

  const auto is_refused = HasCode(ErrorCode::kPermissionDenied);
  EXPECT_THAT(Call(other, store, read.request), is_refused);
  ReadWithPermitRequest longer = read.request;
  ++longer.ranges.front().length;
  EXPECT_THAT(Call(*writer_, store, longer), is_refused);
  cluster_->RunFor(kPermitDuration);
  EXPECT_THAT(Call(*writer_, store, read.request), is_refused);
  ReadWithPermitRequest extended = read.request;
  extended.expiry_time += 1h;
  EXPECT_THAT(Call(*writer_, store, extended), is_refused);
}

}  // namespace
}  // namespace rowan
