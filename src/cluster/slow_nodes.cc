#include "cluster/slow_nodes.h"

#include "rpc/schema/relay.h"

namespace rowan {

Task<Result<Duration>> MeasureRoundTripTime(RpcClient& rpc_client, Address address, Duration timeout) {
  const TimePoint start_time = rpc_client.runtime().Now();
  ROWAN_CO_RETURN_IF_ERROR(co_await rpc_client.Call(address, ProbeRequest{}, timeout));
  co_return rpc_client.runtime().Now() - start_time;
}

}  // namespace rowan
