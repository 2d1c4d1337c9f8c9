// One client name with several hosts, each on its own gateway.
#include "simulation/scenario.h"

namespace rowan {
namespace {

class RateLimitTest : public ScenarioTest {
 protected:
  struct Reader {
    Reader(SimulatedCluster& cluster, SimulatedHost& host, const std::string& gateway)
        : client(cluster, host, {.preferred_server = gateway}) {}

    SimulatedClient client;
    int read_count = 0;
    TaskGroup callers;
  };

  void SetUp() override {
    StartCluster({.gateway_count = 3});
    cluster_->simulator().SetNetworkLatency(2ms);
    file_ = CreateWrittenFile(MountVolume(), "texture");
    cluster_->AddClientHost("farm");
  }

  Status SetLimit(RateLimit limit) {
    return Run(cluster_->CallCatalog(SetRateLimitRequest{.client_name = "farm", .limit = limit})).status();
  }

  Reader& AddReader(const std::string& gateway, Duration pause = {}, const std::string& client_name = "farm") {
    Reader& reader = readers_.emplace_back(*cluster_, GetHost(client_name), gateway);
    EXPECT_THAT(Run(reader.client.OpenVolume(kVolumeName)), IsOk());
    for (int index = 0; index < 8; ++index) reader.callers.Spawn(ReadRepeatedly(reader, pause));
    return reader;
  }

  // Sets each `read_count` to a rate per second, and returns their sum.
  int MeasureRates() {
    constexpr int kSeconds = 4;
    cluster_->RunFor(3s);
    for (Reader& reader : readers_) reader.read_count = 0;
    cluster_->RunFor(kSeconds * 1s);
    int sum = 0;
    for (Reader& reader : readers_) sum += reader.read_count /= kSeconds;
    return sum;
  }

 private:
  // It bypasses the client's cache, and asks for more than the file has.
  Task<> ReadRepeatedly(Reader& reader, Duration pause) {
    for (;; co_await cluster_->runtime().Sleep(pause)) {
      EXPECT_THAT(co_await reader.client.pool().Call(ReadRequest{{volume_.id}, {}, file_, {0, 32 * kKiB}}), IsOk());
      ++reader.read_count;
    }
  }

  InodeId file_;
  std::list<Reader> readers_;
};

TEST_F(RateLimitTest, GatewaysShareOneLimitByDemand) {
  ASSERT_THAT(SetLimit({.requests_per_second = 200}), IsOk());
  const Reader& first = AddReader("gateway-0");
  EXPECT_NEAR(MeasureRates(), 200, 10);
  const Reader& second = AddReader("gateway-1");
  const Reader& light = AddReader("gateway-2", /*pause=*/400ms);
  EXPECT_NEAR(MeasureRates(), 200, 10);
  EXPECT_GT(std::min(first.read_count, second.read_count), 60);
  EXPECT_GE(light.read_count, 18);

  cluster_->AddClientHost("artist");
  const Reader& unlimited = AddReader("gateway-0", {}, "artist");
  MeasureRates();
  EXPECT_GT(unlimited.read_count, 400);
  ASSERT_THAT(SetLimit({}), IsOk());
  MeasureRates();
  EXPECT_GT(first.read_count, 400);
  EXPECT_THAT(SetLimit({}), HasCode(ErrorCode::kNotFound));
}

TEST_F(RateLimitTest, ByteLimitCountsTheBytesThatAReadReturns) {
  ASSERT_THAT(SetLimit({.bytes_per_second = kMiB}), IsOk());
  AddReader("gateway-0");
  AddReader("gateway-1");
  EXPECT_NEAR(MeasureRates() * (kRange.offset + kRange.length), kMiB, 64 * kKiB);
}

TEST_F(RateLimitTest, LimitHoldsAfterTheLossOfAGatewayAndOfTheCatalogLeader) {
  ASSERT_THAT(SetLimit({.requests_per_second = 200}), IsOk());
  for (const std::string& gateway : cluster_->ListNodes(NodeKind::kGateway)) AddReader(gateway);
  for (const std::string& name : {std::string("gateway-0"), cluster_->FindLeader(kCatalogGroup)}) {
    GetHost(name).Kill();
    EXPECT_NEAR(MeasureRates(), 200, 10) << "without " << name;
  }
  CutPowerAndRestart(cluster_->ListNodes());
  ASSERT_THAT(cluster_->WaitUntilHealthy(), IsOk());
  cluster_->RunFor(RpcClientOptions::kPingTimeout);  // The hosts replace their dead links.
  // A host that returns to its first gateway exceeds the limit until the next heartbeats.
  EXPECT_NEAR(MeasureRates(), 200, 40);
}

}  // namespace
}  // namespace rowan
