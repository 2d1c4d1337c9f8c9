// What the two ends of a connection exchange after the TLS handshake and before any frame. The client sends a Preamble
// with the highest wire version that it supports, followed by a Hello. The server answers with a
// Preamble that has the version to use. Both layouts are the same in every version. Integers are little-endian.
#pragma once

#include <array>
#include <bit>
#include <memory>

#include "base/feature_version.h"
#include "runtime/network.h"

namespace rowan {

static_assert(std::endian::native == std::endian::little);

// All have the same frames. They tell each end which release the other runs.
inline constexpr uint16_t kMinWireVersion = 5;  // Rowan 0.5.
inline constexpr uint16_t kWireVersion = 6;

// The highest feature version that a peer of `wire_version` supports. A release raises both numbers.
constexpr FeatureVersion GetMaxFeatureVersion(uint16_t wire_version) { return FeatureVersion(wire_version); }
static_assert(GetMaxFeatureVersion(kMinWireVersion) >= kMinFeatureVersion);
static_assert(GetMaxFeatureVersion(kWireVersion) == kLatestFeatureVersion);

struct Preamble {
  std::array<char, 5> magic = {'R', 'O', 'W', 'A', 'N'};
  // Nonzero if the server refuses the client's certificate.
  uint8_t is_rejected = 0;
  uint16_t wire_version = kWireVersion;
};
static_assert(sizeof(Preamble) == 8);

struct Hello {
  // Random, and the same on all connections of one Link.
  uint64_t link_id = 0;
  // Of the link that this one replaces at the server's request; otherwise zero.
  uint64_t previous_link_id = 0;
  // See AddRouteKey.
  uint32_t route_key = 0;
  // Nonzero if the connection joins an existing link as a bulk connection.
  uint32_t is_bulk = 0;
  // RpcClientOptions::host_name, padded with zeros.
  std::array<char, 64> host_name{};
};
static_assert(sizeof(Hello) == 88);

struct NegotiatedConnection {
  std::unique_ptr<Connection> connection;
  uint16_t wire_version = kWireVersion;
  Hello hello;
};

// The client's part. The caller applies a timeout, and checks the server's identity.
Task<Result<NegotiatedConnection>> OpenConnection(Network& network, Address address, Hello hello,
                                                  uint16_t max_wire_version, Role server_role = Role::kServer);

// The server's part, in two steps. The first sets `accepted.wire_version` and `accepted.hello`. It refuses a
// client below kMinWireVersion.
Task<Status> ReceiveHello(NegotiatedConnection& accepted, uint16_t max_wire_version);
Task<Status> AnswerHello(NegotiatedConnection& accepted, bool is_rejected);

}  // namespace rowan
