// The bounds and timeouts of the RPC layer.
#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <string>

#include "base/units.h"
#include "rpc/handshake.h"

namespace rowan {

class CongestionMonitor;

struct RpcClientOptions {
  // Includes the TLS handshake. It quadruples after a timeout, because a server that is busy with abandoned handshakes
  // would never complete one.
  static constexpr Duration kConnectTimeout = 1s;
  static constexpr Duration kMaxConnectTimeout = 16s;
  // After a failed connection attempt, calls fail at once for up to this long. It doubles with each failure.
  static constexpr Duration kReconnectDelay = 5ms;
  static constexpr Duration kMaxReconnectDelay = 100ms;
  // How long a connection that is in use may receive nothing before it is pinged.
  static constexpr Duration kPingInterval = 100ms;
  // A link that receives nothing for this long after a ping is closed, unless the server's kernel has acknowledged the
  // ping. The server is then busy or paused, and a new link is tried only after kMaxPingCount pings.
  static constexpr Duration kPingTimeout = 3s;
  static constexpr int kMaxPingCount = 10;
  // Per address: requests that wait for the connection.
  size_t max_queued_bytes = 128 * kMiB;
  // The simulation lowers it to run a node or host as the previous release would.
  uint16_t max_wire_version = kWireVersion;
  // Names this host in `rowan top`.
  std::string host_name;
  // Set by RpcClient::TolerateSlowLink. The clients that are created from that client's options share it.
  std::shared_ptr<CongestionMonitor> congestion_monitor;
  // The role that the other end must have. Only the members of a cache group listen with another one.
  Role server_role = Role::kServer;
  // If false, a link has only its primary connection.
  bool opens_bulk_connections = true;
  // How long an idle connection may receive nothing before it is pinged.
  Duration keepalive_interval = 15s;
};

struct RpcServerOptions {
  // As in RpcClientOptions.
  uint16_t max_wire_version = kWireVersion;
  Duration handshake_timeout = 5s;
  // At this bound, the oldest handshake is aborted once it is kHandshakeEvictionAge old.
  size_t max_handshakes = 1024;
  static constexpr Duration kHandshakeEvictionAge = 1s;
  // How long a connection may receive nothing: inside a frame, and at all.
  static constexpr Duration kPartialFrameTimeout = 30s;
  static constexpr Duration kIdleTimeout = 120s;

  // The memory budget. A request in progress costs its size, the expected size of its reply and
  // `request_overhead_bytes`; a reply costs its size until it is sent. Clients share one budget, and servers and
  // administrators another. A session may use as much as remains free in its budget, so N busy ones get 1/(N+1) each,
  // and it may always use kReservedBytesPerConnection.
  size_t request_budget_bytes = 1 * kGiB;
  size_t request_overhead_bytes = 32 * kKiB;
  static constexpr size_t kReservedBytesPerConnection = 1 * kMiB;
  // The upper bound of the adaptive limit on short requests of MethodKind::kHostIo in progress (rpc/admission_queue.h).
  size_t max_host_request_count = 4096;
  // A request that has waited this long for the budget gets kOverloaded.
  static constexpr Duration kAdmissionTimeout = 1s;
  // How often a client that cannot get a ping through is told that the server is alive.
  Duration heartbeat_interval = 100ms;

  // Above this many unsent bytes on its primary connection, a session's requests are not read.
  size_t response_backlog_bytes = 16 * kMiB;
};

}  // namespace rowan
