// One simulated RpcServer with an echo method, and helpers that call it.
#pragma once

#include <gmock/gmock.h>

#include <deque>

#include "rpc/frame_stream.h"
#include "rpc/peer_directory.h"
#include "rpc/rpc_client.h"
#include "rpc/rpc_server.h"
#include "simulator/simulator.h"

namespace rowan {

struct EchoRequest {
  static constexpr Method kMethod{1, "Echo", Role::kClient};
  using Response = Buffer;
  Buffer data;
  Duration delay{};
  // If not zero, the response has this size instead.
  size_t response_size = 0;
  Status error;
  // If not empty, the handler redirects there.
  Address leader_address;

  size_t GetMaxReplySize() const { return response_size; }
};

template <Role kRole>
struct PrivilegedRequest {
  static constexpr Method kMethod{static_cast<uint16_t>(kRole) + 10, "Privileged", kRole};
  using Response = std::string;
};

inline const Address kServerAddress = "server:1";

template <typename T>
Buffer CopyStruct(const T& value) {
  return Buffer::Copy({reinterpret_cast<const char*>(&value), sizeof(value)});
}

class RpcTest : public testing::Test {
 protected:
  void StartServer() {
    server_host_.Start([this](Runtime& runtime) { return Serve(runtime); });
    simulator_.RunFor(1ms);
  }

  Result<Buffer> Call(const EchoRequest& request = {}, Duration timeout = 10s) {
    return simulator_.Run(client_.Call(kServerAddress, request, timeout));
  }

  // The result is absent until the call completes.
  std::optional<Result<Buffer>>& StartCall(const EchoRequest& request = {}, Duration timeout = 1h) {
    calls_.Spawn(internal::StoreResult(client_.Call(kServerAddress, request, timeout), results_.emplace_back()));
    return results_.back();
  }

  size_t CountResults(ErrorCode code) const {
    return std::ranges::count_if(results_, [code](const auto& result) { return result && result->code() == code; });
  }

  // A connection from the controller, after the handshake.
  std::unique_ptr<Connection> OpenRawConnection(Hello hello = {}) {
    Network& network = simulator_.runtime().network();
    return (*simulator_.Run(OpenConnection(network, kServerAddress, hello, kWireVersion))).connection;
  }

  bool IsClosedWithin(Connection& connection, Duration timeout) {
    std::array<char, 4096> bytes;
    Result<size_t> size = 0;
    while (size.ok()) size = simulator_.Run(RunWithTimeout(simulator_.runtime(), timeout, connection.Read(bytes)));
    return size.code() != ErrorCode::kOutcomeUnknown;
  }

  void SetPartitioned(bool is_partitioned) {
    simulator_.SetLinkBlocked("client", "server", is_partitioned);
    simulator_.SetLinkBlocked("server", "client", is_partitioned);
  }

  uint64_t GetClientMetric(const std::string& name) { return client_host_.runtime().metrics().GetValue(name); }
  uint64_t GetServerMetric(const std::string& name) { return server_host_.runtime().metrics().GetValue(name); }

  RpcServerOptions server_options_;
  RpcServer* server_ = nullptr;
  // The `data` of each request, when its handler starts.
  std::vector<std::string> received_;
  size_t completed_handler_count_ = 0;

  Simulator simulator_{1};
  SimulatedHost& server_host_ = simulator_.AddHost("server");
  SimulatedHost& client_host_ = simulator_.AddHost("client", Role::kClient);
  RpcClient client_{client_host_.runtime(), {.max_queued_bytes = 32 * kMiB}};
  std::deque<std::optional<Result<Buffer>>> results_;
  TaskGroup calls_;

 private:
  Task<> Serve(Runtime& runtime) {
    RpcServer server(runtime, server_options_);
    server_ = &server;
    server.Register<EchoRequest>(this, &RpcTest::HandleEcho);
    const auto get_peer_name = [](const PeerIdentity& peer, auto) -> Task<Result<std::string>> { co_return peer.name; };
    server.Register<PrivilegedRequest<Role::kServer>>(get_peer_name);
    server.Register<PrivilegedRequest<Role::kAdmin>>(get_peer_name);
    EXPECT_TRUE(server.Listen(kServerAddress).ok());
    co_await runtime.Sleep(100h);
  }

  Task<Result<Buffer>> HandleEcho(const PeerIdentity&, EchoRequest request) {
    received_.emplace_back(request.data.view().substr(0, 16));
    if (request.delay > 0s) co_await server_host_.runtime().Sleep(request.delay);
    ++completed_handler_count_;
    ROWAN_CO_RETURN_IF_ERROR(request.error);
    if (!request.leader_address.empty()) co_return MakeRedirectError(request.leader_address);
    co_return request.response_size == 0 ? request.data : Buffer::AllocateZeroed(request.response_size);
  }
};

}  // namespace rowan
