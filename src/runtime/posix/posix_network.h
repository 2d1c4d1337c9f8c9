// The Network on TCP sockets and TLS. Addresses are "HOST:PORT", with an IPv6 host in brackets.
#pragma once

#include <memory>

#include "runtime/network.h"
#include "runtime/posix/event_loop.h"

namespace rowan {

Result<std::unique_ptr<Network>> CreatePosixNetwork(EventLoop& loop, const TlsFiles& files);
// A Network for another `loop`, with the credentials of `original`. Call it on the loop of `original`.
std::unique_ptr<Network> SharePosixNetwork(EventLoop& loop, Network& original);

}  // namespace rowan
