// TCP with mutual authentication, in virtual time.
//
// A host's kernel keeps working while its process is paused: it accepts connections and fills socket buffers. Data for
// a blocked link or a host without power is retransmitted with exponential backoff, until the sender gives up.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <map>

#include "runtime/network.h"
#include "simulator/host_clock.h"
#include "simulator/simulator.h"

namespace rowan::simulator {

class SimulatedNetwork;

// What all hosts share.
struct NetworkFabric {
  Scheduler& scheduler;
  Duration max_latency = 500us;
  absl::flat_hash_map<std::string, SimulatedNetwork*> hosts;
  // Source and destination.
  absl::flat_hash_set<std::pair<const SimulatedNetwork*, const SimulatedNetwork*>> blocked_links;
  // The host name in an address, and the host that it leads to.
  absl::flat_hash_map<std::string, std::string> misroutes;
  ConnectionObserver observe_connection;
};

// One host's view of the network.
class SimulatedNetwork final : public Network {
 public:
  SimulatedNetwork(NetworkFabric& fabric, HostClock& clock, Role role);
  ~SimulatedNetwork() override;

  // Both turn the power on, for test code that acts as the host without a Program.
  Task<Result<std::unique_ptr<Connection>>> ConnectToRole(Address address, Role role) override;
  Result<std::unique_ptr<Listener>> Listen(const Address& address) override;

  // Closes every socket and listener. Peers are told only if the host has power.
  void CloseAll();
  void SetPower(bool has_power) { has_power_ = has_power; }
  void SetLink(HostLink link) { link_ = link; }

 private:
  class Socket;
  class SocketConnection;
  class SocketListener;

  bool CanReach(const SimulatedNetwork& destination) const;
  Duration DrawLatency() const { return fabric_.scheduler.DrawLatency(fabric_.max_latency); }
  // Queues `byte_count` bytes for the links of this host and of `destination`. Returns when they have passed both.
  Duration ReserveBandwidth(SimulatedNetwork& destination, size_t byte_count);

  NetworkFabric& fabric_;
  HostClock& clock_;
  PeerIdentity identity_;
  bool has_power_ = true;
  HostLink link_;
  // When each direction of the link has carried all that is reserved.
  Duration send_end_time_{};
  Duration receive_end_time_{};
  uint64_t last_socket_id_ = 0;
  std::map<uint64_t, Socket*> open_sockets_;
  // By port.
  std::map<std::string, SocketListener*> listeners_;
};

}  // namespace rowan::simulator
