// The rate limits of client names, hosts and users, across several gateways.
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

  Status SetLimit(RateLimit limit, const std::string& key = "farm") {
    return Run(cluster_->CallCatalog(SetRateLimitRequest{.client_name = key, .limit = limit})).status();
  }

  Reader& AddReader(const std::string& gateway, Duration pause = {}, const std::string& client_name = "farm") {
    Reader& reader = readers_.emplace_back(*cluster_, GetHost(client_name), gateway);
    EXPECT_THAT(Run(reader.client.OpenVolume(kVolumeName)), IsOk());
    StartCallers(reader, reader.client, pause);
    return reader;
  }

  // A reader for `user_id` on the connection of `owner`.
  Reader& AddUser(uint32_t user_id, Reader& owner) {
    Reader& reader = readers_.emplace_back(*cluster_, GetHost("farm"), "");
    current_task_user_id = user_id;
    StartCallers(reader, owner.client, {});
    current_task_user_id = kUnknownUserId;
    return reader;
  }

  void TearDown() override {
    for (Reader& reader : readers_) reader.callers.Cancel();
    ScenarioTest::TearDown();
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
  void StartCallers(Reader& reader, SimulatedClient& client, Duration pause) {
    for (int index = 0; index < 8; ++index) reader.callers.Spawn(ReadRepeatedly(reader, client, pause));
  }

  // It bypasses the client's cache, and asks for more than the file has.
  Task<> ReadRepeatedly(Reader& reader, SimulatedClient& client, Duration pause) {
    for (;; co_await cluster_->runtime().Sleep(pause)) {
      EXPECT_THAT(co_await client.pool().Call(ReadRequest{{volume_.id}, {}, file_, {0, 32 * kKiB}}), IsOk());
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

TEST_F(RateLimitTest, EachHostHasItsOwnLimitOnAllGateways) {
  ASSERT_THAT(SetLimit({.requests_per_second = 100}, "host:*"), IsOk());
  ASSERT_THAT(SetLimit({.requests_per_second = 200}, "host:fast"), IsOk());
  for (const char* name : {"slow", "fast"}) cluster_->AddClientHost(name);
  const Reader& first = AddReader("gateway-0");
  const Reader& second = AddReader("gateway-1");
  const Reader& slow = AddReader("gateway-0", {}, "slow");
  const Reader& fast = AddReader("gateway-0", {}, "fast");
  MeasureRates();
  EXPECT_NEAR(first.read_count + second.read_count, 100, 8);
  EXPECT_NEAR(slow.read_count, 100, 8);
  EXPECT_NEAR(fast.read_count, 200, 10);

  ASSERT_THAT(SetLimit({.requests_per_second = 50}, "fast"), IsOk());
  ASSERT_THAT(SetLimit({}, "host:*"), IsOk());
  MeasureRates();
  EXPECT_NEAR(fast.read_count, 50, 5) << "the lowest limit applies";
  EXPECT_GT(slow.read_count, 400);
}

TEST_F(RateLimitTest, UserLimitSpansHostsAndDelaysNoOtherUserOfAConnection) {
  ASSERT_THAT(SetLimit({.requests_per_second = 100}, "user:1001"), IsOk());
  cluster_->AddClientHost("artist");
  Reader& unknown = AddReader("gateway-0");
  const Reader& first = AddUser(1001, unknown);
  const Reader& second = AddUser(1001, AddReader("gateway-1", {}, "artist"));
  const Reader& other = AddUser(1002, unknown);
  MeasureRates();
  EXPECT_NEAR(first.read_count + second.read_count, 100, 8);
  EXPECT_GT(other.read_count, 400);

  ASSERT_THAT(SetLimit({.requests_per_second = 200}, "user:*"), IsOk());
  MeasureRates();
  EXPECT_NEAR(first.read_count + second.read_count, 100, 8);
  EXPECT_NEAR(other.read_count, 200, 10);
  EXPECT_GT(unknown.read_count, 400);
}

TEST_F(RateLimitTest, MalformedKeysAreRefused) {
  for (const char* key : {"user:", "user:root", "user:007", "user:4294967295", "host:", "host:a*", "group:7", "*"}) {
    EXPECT_THAT(SetLimit({.requests_per_second = 100}, key), HasCode(ErrorCode::kInvalidArgument)) << key;
  }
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
