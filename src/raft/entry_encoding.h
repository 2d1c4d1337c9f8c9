// The encoding of the commands in a Raft log.
#pragma once

#include "base/codec.h"
#include "base/feature_version.h"
#include "raft/released_layout.h"

namespace rowan {

// Until `feature_version` is the latest, fails with kNotSupported if `command` uses a field, alternative or enumerator
// outside `ReleasedLayout`, because a member of the previous release could not apply the entry.
template <typename ReleasedLayout, typename Command>
Result<Buffer> EncodeLogEntry(const Command& command, FeatureVersion feature_version) {
  if (feature_version >= kLatestFeatureVersion || FitsLayout<ReleasedLayout>(command)) return EncodeToBuffer(command);
  return CheckFeatureVersion(feature_version, kLatestFeatureVersion, "the request");
}

template <typename Command>
Result<Command> DecodeLogEntry(const Buffer& entry) {
  static_assert(CheckFormat<LogEntryFormat, Command>());
  return DecodeAnyFormat<Command>(entry.view(), &entry);
}

}  // namespace rowan
