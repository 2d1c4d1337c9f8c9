// How a caller that cannot reach one member of a group uses another. Meta servers serve all of it.
#pragma once

#include <string>

#include "base/buffer.h"
#include "base/ids.h"
#include "rpc/method.h"

namespace rowan {

// Asks a follower of `group` to make a call for the sender, and returns that call's encoded response or error. Fails
// with kNotLeader unless the follower has just heard from `leader`.
struct RelayRequest {
  static constexpr Method kMethod{720, "Relay", Role::kServer};
  using Response = Buffer;

  GroupId group;
  Address leader;
  uint16_t method_id = 0;
  BufferList request;
  Duration timeout{};

  static constexpr size_t kBaseFieldCount = 5;
  bool unused_flag = false;  // Release 0.4 sets it, so a later field must not take its position.
};

// Runs `request` with the rights of `caller`. Only a meta server of the receiver's cell may send it.
struct RelayedRequest {
  static constexpr Method kMethod{721, "Relayed", Role::kServer};
  using Response = BufferList;

  GroupId group;
  PeerIdentity caller;
  uint16_t method_id = 0;
  Buffer request;
};

// Has no effect. Any response, even an error, proves that the receiver is reachable.
struct ProbeRequest {
  static constexpr Method kMethod{722, "Probe", Role::kServer};
  using Response = Empty;
};

// Whether the receiver leads `group`, as far as it knows.
struct IsLeaderRequest {
  static constexpr Method kMethod{735, "IsLeader", Role::kServer};
  using Response = bool;

  GroupId group;
};

// One-way, and repeated while `member` is unreachable. Another member forwards it to `member`.
struct UnreachableReport {
  static constexpr Method kMethod{723, "UnreachableReport", Role::kServer};
  using Response = Empty;

  GroupId group;
  Address member;
  std::string reporter_name;  // Set by the member that forwards it.
};

}  // namespace rowan
