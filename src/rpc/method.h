// What makes a struct an RPC request: `static constexpr Method kMethod` and `using Response = ...`. This header belongs
// to the schema layer, and so may not include the transport.
//
// A request that names its sender also has `NodeId GetSender() const`, and is refused unless the caller's certificate
// is that node's (I16). A request that asks for payload also has `size_t GetMaxReplySize() const`, which the server
// reserves before it starts the request.
#pragma once

#include <cstdint>
#include <string_view>

#include "base/codec.h"
#include "base/units.h"
#include "runtime/network.h"

namespace rowan {

inline constexpr size_t kMaxMessageBytes = 40 * kMiB;

enum class MethodKind : uint8_t {
  // Starts as soon as the server has the memory for it.
  kInternal,
  // A host's file operation. Under overload it waits for the host's fair share of the server.
  kHostIo,
  // Needed to learn a newer topology, and harmless at the wrong server. So it is also sent if the address leads to a
  // server that the caller does not know yet.
  kDiscovery,
  // As kInternal, and its handler waits only for the server's disk (rpc/queue_meter.h).
  kDiskIo,
};

struct Method {
  // Unique. Each schema file owns a range of 100: raft 100, catalog 200, shard 300, store 400, gateway 500,
  // release 600, node 700.
  uint16_t id;
  std::string_view name;
  // The least privileged role that may call it, in the order client, server, admin.
  Role required_role;
  MethodKind kind = MethodKind::kInternal;
};

}  // namespace rowan
