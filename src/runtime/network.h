// Authenticated byte streams between nodes. Every operation may be cancelled by destroying its task.
#pragma once

#include <memory>
#include <optional>
#include <span>
#include <string>

#include "base/buffer.h"
#include "base/status.h"
#include "base/units.h"
#include "runtime/task.h"

namespace rowan {

// "HOST:PORT".
using Address = std::string;

enum class Role : uint8_t { kClient, kServer, kAdmin };

// What the peer's certificate says.
struct PeerIdentity {
  std::string name;
  Role role = Role::kClient;
  std::string certificate_serial;
  bool unused_flag_1 = false;  // Keeps the position of the later fields in a RelayedRequest.
  // Set by the RpcServer to what a host claims. It is not verified, and is only for statistics.
  std::string host_name;
  static constexpr size_t kBaseFieldCount = 5;
  bool unused_flag_2 = false;
  std::optional<Duration> unused_duration;
  bool unused_flag_3 = false;
  // Set by the RpcServer for a caller of Rowan 0.5, which knows no later alternative or enumerator.
  bool uses_wire_version_5 = false;
};

// The sending side of a connection, as its transport sees it.
struct SendProgress {
  // Both only grow, and are equal once the peer's kernel has acknowledged all that the transport has accepted.
  uint64_t written_bytes = 0;
  uint64_t acknowledged_bytes = 0;
  uint32_t segment_bytes = 0;
  Duration min_round_trip_time{};
};

// Of both directions, since the connection was opened. The counts wrap around.
struct SegmentCounts {
  uint32_t total_count = 0;
  // Those that were retransmitted, or received after a gap.
  uint32_t irregular_count = 0;
};

class Network;

// Destroying a Connection closes it. One Read and one Write may be pending at a time.
class Connection {
 public:
  virtual ~Connection() = default;

  // Completes the TLS handshake of an accepted connection. Call it once, before anything else.
  virtual Task<Status> CompleteHandshake() = 0;
  virtual const PeerIdentity& peer() const = 0;
  // When the peer's certificate expires.
  virtual WallTime GetPeerExpiryTime() const { return WallTime::max(); }
  // False if the peer's kernel has received all that was written, whether or not its process is reading.
  virtual bool HasUnacknowledgedData() const = 0;
  // All zero if the transport does not measure it.
  virtual SendProgress GetSendProgress() { return {}; }
  virtual SegmentCounts GetSegmentCounts() const { return {}; }

  // Optional before Read. It lets the caller choose the destination once there is input, and may complete early.
  virtual Task<> WaitForInput() { co_return; }
  // Reads at least one byte. The end of the stream is an error.
  virtual Task<Result<size_t>> Read(std::span<char> destination) = 0;
  // Completes when the transport has accepted every byte.
  virtual Task<Status> Write(BufferList data) = 0;

  // These move the connection to another loop of the process: Detach on the old loop, with no operation pending, and
  // then Attach on the new one, with that loop's `network`. In between, any thread may destroy the connection.
  virtual void Detach() {}
  virtual void Attach(Network& /*network*/) {}
};

class Listener {
 public:
  virtual ~Listener() = default;
  virtual Task<Result<std::unique_ptr<Connection>>> Accept() = 0;
};

class Network {
 public:
  // Just below the first retransmission of a SYN, so that the caller decides when to try again.
  static constexpr Duration kTransportConnectTimeout = 900ms;

  virtual ~Network() = default;
  // Includes the handshake, and fails unless the peer has `role`. It fails if the peer's kernel
  // does not answer within kTransportConnectTimeout; the caller applies a timeout for the peer's process.
  virtual Task<Result<std::unique_ptr<Connection>>> ConnectToRole(Address address, Role role) = 0;
  Task<Result<std::unique_ptr<Connection>>> Connect(Address address) {
    return ConnectToRole(std::move(address), Role::kServer);
  }
  virtual Result<std::unique_ptr<Listener>> Listen(const Address& address) = 0;
};

}  // namespace rowan
