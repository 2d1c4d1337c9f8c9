// Where this process is on the network, for a host that others must be able to reach.
#pragma once

#include "runtime/network.h"

namespace rowan {

struct LocalEndpoint {
  std::string host;  // The HOST of an Address.
  // Equal for the processes of one network namespace.
  uint64_t namespace_id = 0;
};

// `host` is the source address of connections to `server`. It sends nothing to `server`, but may block to resolve it.
Result<LocalEndpoint> FindLocalEndpoint(const Address& server);
// Checks only that `address` is HOST:PORT, with a port from 1 to 65535 and a host that is not a wildcard.
Status ValidateReachableAddress(const Address& address);

}  // namespace rowan
