#include "unit/rpc/rpc_fixture.h"

namespace rowan {
namespace {

class BulkLaneTest : public RpcTest {
 protected:
  BulkLaneTest() {
    StartServer();
    EXPECT_TRUE(Call({.response_size = kMiB}).ok());
    simulator_.RunFor(100ms);
    EXPECT_EQ(GetClientMetric("rpc_bulk_connections_opened_total"), 1);
  }
};

TEST_F(BulkLaneTest, CarriesFramesOfAnySizeInBothDirections) {
  Runtime& random = simulator_.runtime();
  Buffer data = Buffer::Allocate(2 * kMiB);
  for (char& byte : data.mutable_span()) byte = static_cast<char>(random.GetRandom());
  std::vector<Buffer> requests;
  for (int index = 0; index < 100; ++index) {
    requests.push_back(data.Slice(index, random.GetRandomBelow(kMiB >> random.GetRandomBelow(5))));
    StartCall({requests.back()});
  }
  simulator_.RunFor(10s);
  for (size_t index = 0; index < requests.size(); ++index) EXPECT_TRUE(*results_[index].value() == requests[index]);
  EXPECT_EQ(GetClientMetric("rpc_connections_opened_total"), 1);
}

TEST_F(BulkLaneTest, ShortCallOvertakesBulkData) {
  for (int index = 0; index < 100; ++index) StartCall({.response_size = 4 * kMiB});
  simulator_.RunFor(1ms);
  EXPECT_TRUE(Call().ok());
  EXPECT_LT(CountResults(ErrorCode::kOk), 50);
  simulator_.RunFor(10s);
  EXPECT_EQ(CountResults(ErrorCode::kOk), 100);
}

TEST_F(BulkLaneTest, ContinuesAfterARestartOfTheServer) {
  const auto& lost = StartCall({Buffer::AllocateZeroed(kMiB), 1s});
  simulator_.RunFor(100ms);
  server_host_.Kill();
  StartServer();
  simulator_.RunFor(100ms);
  EXPECT_EQ(lost.value().code(), ErrorCode::kOutcomeUnknown);
  EXPECT_TRUE(Call({Buffer::AllocateZeroed(kMiB), 1s}).ok());
  EXPECT_EQ(GetClientMetric("rpc_bulk_connections_opened_total"), 2);
}

TEST_F(RpcTest, ConnectionOfAnotherCertificateDoesNotJoinALink) {
  StartServer();
  ASSERT_TRUE(Call().ok());
  EXPECT_TRUE(IsClosedWithin(*OpenRawConnection({.link_id = server_->ListLinks().at(0).link_id, .is_bulk = 1}), 1s));
  EXPECT_TRUE(Call({.response_size = kMiB}).ok());
  EXPECT_EQ(GetClientMetric("rpc_connections_opened_total"), 1);
}

}  // namespace
}  // namespace rowan
