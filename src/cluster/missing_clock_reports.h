// A server's part of rpc/schema/host_clocks.h.
#pragma once

#include "rpc/rpc_server.h"

namespace rowan {

void RegisterMissingClockHandlers(Runtime& runtime, RpcServer& rpc_server);

}  // namespace rowan
