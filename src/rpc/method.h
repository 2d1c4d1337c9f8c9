// What makes a struct an RPC request: `static constexpr Method kMethod` and `using Response = ...`.
#pragma once

#include <cstdint>
#include <string_view>

#include "base/codec.h"
#include "base/units.h"
#include "runtime/network.h"

namespace rowan {

inline constexpr size_t kMaxMessageBytes = 40 * kMiB;

struct Method {
  // Unique. Each schema file owns a range of 100: raft 100, catalog 200, shard 300, store 400, gateway 500,
  // release 600, node 700.
  uint16_t id;
  std::string_view name;
  // The least privileged role that may call it, in the order client, server, admin.
  Role required_role;
};

}  // namespace rowan
