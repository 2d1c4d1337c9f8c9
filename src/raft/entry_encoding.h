// The encoding of the commands in a Raft log.
#pragma once

#include "base/codec.h"
#include "base/feature_version.h"
#include "raft/released_layout.h"

namespace rowan {

// Fails with kNotSupported if `command` uses a field, alternative or enumerator outside the layout of
// `feature_version`, because a member of that release could not apply the entry.
template <typename Layout4, typename Layout5, typename Command>
Result<Buffer> EncodeLogEntry(const Command& command, FeatureVersion feature_version) {
  if (feature_version < kFeatureVersion5 && !FitsLayout<Layout4>(command)) {
    return CheckFeatureVersion(feature_version, kFeatureVersion5, "the request");
  }
  if (feature_version < kFeatureVersion6 && !FitsLayout<Layout5>(command)) {
    return CheckFeatureVersion(feature_version, kFeatureVersion6, "the request");
  }
  return EncodeToBuffer(command);
}

template <typename Command>
Result<Command> DecodeLogEntry(const Buffer& entry) {
  static_assert(CheckFormat<LogEntryFormat, Command>());
  return DecodeAnyFormat<Command>(entry.view(), &entry);
}

}  // namespace rowan
