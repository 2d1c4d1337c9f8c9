// The encoding of the commands in a Raft log.
#pragma once

#include "base/codec.h"
#include "base/feature_version.h"

namespace rowan {

// Fails with kNotSupported if `command` uses a field which was added after `feature_version`, because some member might
// be unable to apply the entry.
template <typename Command>
Result<Buffer> EncodeLogEntry(const Command& command, FeatureVersion feature_version) {
  Encoder encoder;
  EncodeValue(encoder, command);
  if (!encoder.has_added_fields() || feature_version >= kFeatureVersion2) return encoder.TakeBuffers().Flatten();
  return MakeError(ErrorCode::kNotSupported,
                   "the request needs feature version {}, but the cluster has {}; run `rowan cluster upgrade`",
                   kFeatureVersion2, feature_version);
}

template <typename Command>
Result<Command> DecodeLogEntry(const Buffer& entry) {
  static_assert(CheckFormat<LogEntryFormat, Command>());
  return DecodeAnyFormat<Command>(entry.view(), &entry);
}

}  // namespace rowan
