// Lets the open files of a busy volume finish, so that a publish can hold it (I17).
#pragma once

#include "base/ids.h"
#include "rpc/method.h"

namespace rowan {

// So a drain ends soon after the catalog's leader has failed.
inline constexpr Duration kMaxDrainRenewal = 2s;
// Between two drains. In this time clients repeat their deferred mutations, which an open file may be waiting for.
inline constexpr Duration kDrainPause = 1s;
// A host detects a drain by a creation in this directory, which never exists. It counts as part of the live volume,
// although its id has a branch tag: hosts of 0.4 send the same value.
inline constexpr InodeId kDrainProbeDirectory{INT64_MAX};

// For `duration`, mutations that would make another file unfinished fail with kVolumeHeld, as do unlinks and renames.
// A drain is not replicated and no answer depends on it: the sender renews it, which also tells a new leader.
//
// The response is how long the sender must wait before it holds the volume. During that time a program that has just
// removed a file may still create its replacement. Since feature version 3.
struct DrainVolumeRequest {
  static constexpr Method kMethod{335, "DrainVolume", Role::kServer};
  using Response = Duration;

  GroupId group;
  VolumeId volume;
  LogIndex attempt;      // Of the publish. Each has its own drain.
  Duration duration{};   // Up to kMaxDrainRenewal. Zero ends the drain.
  bool is_last = false;  // No other drain fits before the timeout of the publish.

  static constexpr size_t kBaseFieldCount = 4;
  bool is_partial = false;  // The release keeps few of the volume's objects, so it does not wait for compaction.
};

}  // namespace rowan
