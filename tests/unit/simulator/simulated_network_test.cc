#include <gtest/gtest.h>

#include "runtime/synchronization.h"
#include "simulator/simulator.h"

namespace rowan {
namespace {

class SimulatedNetworkTest : public testing::Test {
 protected:
  SimulatedNetworkTest() {
    std::optional<Result<std::unique_ptr<Connection>>> connected;
    TaskGroup group;
    group.Spawn(internal::StoreResult(client_host_.runtime().network().Connect("server:1"), connected));
    server_ = *simulator_.Run(listener_->Accept());
    ROWAN_CHECK(simulator_.Run(server_->CompleteHandshake()).ok() && simulator_.RunUntilComplete(group.Join()));
    client_ = **std::move(connected);
  }

  template <typename T>
  T RunForOneSecond(Task<T> task) {
    return simulator_.Run(RunWithTimeout(simulator_.runtime(), 1s, std::move(task)));
  }
  Status Write(Connection& connection, std::string_view bytes) {
    return RunForOneSecond(connection.Write(Buffer::Copy(bytes)));
  }
  // Reads until an error or a timeout, whose code it stores in `last_error_`.
  std::string ReadAll(Connection& connection) {
    std::string received;
    std::array<char, 10000> bytes;
    while (true) {
      const Result<size_t> size = RunForOneSecond(connection.Read(bytes));
      last_error_ = size.code();
      if (!size.ok()) return received;
      received.append(bytes.data(), *size);
    }
  }
  ErrorCode Connect(const Address& address) {
    return RunForOneSecond(client_host_.runtime().network().Connect(address)).code();
  }

  static constexpr ErrorCode kTimeout = ErrorCode::kOutcomeUnknown;
  Simulator simulator_{1};
  SimulatedHost& server_host_ = simulator_.AddHost("server");
  SimulatedHost& client_host_ = simulator_.AddHost("client", Role::kClient);
  std::unique_ptr<Listener> listener_ = *server_host_.runtime().network().Listen("server:1");
  std::unique_ptr<Connection> server_;
  std::unique_ptr<Connection> client_;
  ErrorCode last_error_ = ErrorCode::kOk;
};

TEST_F(SimulatedNetworkTest, IdentifiesPeersAndRefusesUnusedAddresses) {
  EXPECT_EQ(server_->peer().name, "client");
  EXPECT_EQ(server_->peer().role, Role::kClient);
  EXPECT_EQ(Connect("server:2"), ErrorCode::kUnavailable);
  EXPECT_EQ(Connect("unknown:1"), ErrorCode::kUnavailable);
  EXPECT_FALSE(server_host_.runtime().network().Listen("server:1").ok());
}

TEST_F(SimulatedNetworkTest, HostLinkLimitsTheRateAndDelaysBothDirections) {
  simulator_.SetHostLink("client", {.bits_per_second = 800'000, .round_trip_time = 200ms});
  std::array<char, 100'000> bytes{};
  for (const auto& [sender, receiver] : {std::pair(&*client_, &*server_), std::pair(&*server_, &*client_)}) {
    const TimePoint start_time = simulator_.runtime().Now();
    ASSERT_TRUE(Write(*sender, {bytes.data(), bytes.size()}).ok());
    for (size_t size = 0; size < bytes.size();) size += *RunForOneSecond(receiver->Read(bytes));
    EXPECT_NEAR(ConvertToSeconds(simulator_.runtime().Now() - start_time), 1.1, 0.01);
  }
}

TEST_F(SimulatedNetworkTest, DeliversBytesInOrderBeforeTheClose) {
  std::string sent;
  for (int index = 0; index < 1000; ++index) {
    ASSERT_TRUE(Write(*client_, std::to_string(index)).ok());
    sent += std::to_string(index);
  }
  client_.reset();
  EXPECT_EQ(ReadAll(*server_), sent);
  EXPECT_EQ(last_error_, ErrorCode::kUnavailable);
}

TEST_F(SimulatedNetworkTest, APausedHostBuffersABoundedAmount) {
  std::array<char, 1> byte;
  std::optional<Result<size_t>> read_size;
  std::optional<Status> write_status;
  TaskGroup group;
  group.Spawn(internal::StoreResult(server_->Read(byte), read_size));
  simulator_.RunFor(1ms);
  server_host_.Pause(false);
  EXPECT_TRUE(Write(*client_, "x").ok());
  group.Spawn(internal::StoreResult(client_->Write(Buffer::AllocateZeroed(8 * kMiB)), write_status));
  simulator_.RunFor(1min);
  EXPECT_FALSE(read_size || write_status);
  server_host_.Resume();
  simulator_.RunFor(1ms);
  EXPECT_EQ(byte[0], 'x');
  EXPECT_EQ(ReadAll(*server_).size(), 8 * kMiB);
  EXPECT_TRUE(write_status.value().ok());
}

TEST_F(SimulatedNetworkTest, BlocksOneDirectionAndBreaksAfterALongStall) {
  simulator_.SetLinkBlocked("client", "server", true);
  EXPECT_TRUE(Write(*client_, "stalled").ok() && Write(*server_, "delivered").ok());
  EXPECT_EQ(ReadAll(*server_), "");
  EXPECT_EQ(ReadAll(*client_), "delivered");
  simulator_.UnblockAllLinks();
  simulator_.RunFor(5s);
  EXPECT_EQ(ReadAll(*server_), "stalled");

  simulator_.SetLinkBlocked("client", "server", true);
  EXPECT_TRUE(Write(*client_, "lost").ok());
  simulator_.RunFor(10min);
  EXPECT_EQ(Write(*client_, "x").code, ErrorCode::kUnavailable);
}

TEST_F(SimulatedNetworkTest, KillResetsConnections) {
  server_host_.Kill();
  ReadAll(*client_);
  EXPECT_EQ(last_error_, ErrorCode::kUnavailable);
  EXPECT_EQ(Connect("server:1"), ErrorCode::kUnavailable);
}

TEST_F(SimulatedNetworkTest, PowerLossIsSilentUntilTheReboot) {
  server_host_.CutPower();
  EXPECT_TRUE(Write(*client_, "x").ok());
  ReadAll(*client_);
  EXPECT_EQ(last_error_, kTimeout);
  const TimePoint connect_time = simulator_.runtime().Now();
  EXPECT_EQ(Connect("server:1"), ErrorCode::kUnavailable);
  EXPECT_GE(simulator_.runtime().Now() - connect_time, Network::kTransportConnectTimeout);
  server_host_.Start([](Runtime& runtime) { return runtime.Sleep(1h); });
  simulator_.RunFor(5s);
  ReadAll(*client_);
  EXPECT_EQ(last_error_, ErrorCode::kUnavailable);
}

}  // namespace
}  // namespace rowan
