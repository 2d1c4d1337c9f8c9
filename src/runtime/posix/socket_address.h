// Conversions between an Address, which is "HOST:PORT" with an IPv6 host in brackets, and socket addresses.
#pragma once

#include <netdb.h>
#include <sys/socket.h>

#include <memory>

#include "runtime/network.h"

namespace rowan {

using Endpoints = std::shared_ptr<const addrinfo>;

// Blocks unless `flags` has AI_NUMERICHOST. kUnavailable if the host does not resolve, which may be temporary.
Result<Endpoints> ResolveAddress(const Address& address, int flags);
// With a numeric host.
Address FormatAddress(const sockaddr_storage& address, socklen_t size);

}  // namespace rowan
