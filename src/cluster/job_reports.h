// A gateway or site keeps the last ReportJobLoadRequest of each mount, for `rowan top`.
#pragma once

#include "rpc/rpc_server.h"

namespace rowan {

void RegisterJobReportHandlers(Runtime& runtime, RpcServer& rpc_server);

}  // namespace rowan
