// A record of what clients sent and got back, with all times in nanoseconds of one clock.
//
// As text, one call per line; blank lines and lines that start with '#' are ignored:
//   write   CLIENT FILE    START END ok|failed|unknown OFFSET LENGTH:WRITE_ID
//   read    CLIENT FILE    START END ok|failed|unknown OFFSET LENGTH:WRITE_ID...
//   publish CLIENT CHANNEL START END ok|failed|unknown RELEASE
//   resolve CLIENT CHANNEL START END ok|failed|unknown RELEASE
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"
#include "bench/data_pattern.h"

namespace rowan {

enum class RecordedCallKind : uint8_t { kWrite, kRead, kPublish, kResolve };

enum class CallOutcome : uint8_t {
  kOk,
  kFailed,   // Definitely without effect, such as a fenced write.
  kUnknown,  // May take effect at any time after its start.
};

struct RecordedCall {
  RecordedCallKind kind = RecordedCallKind::kRead;
  std::string client;  // Without whitespace, as is `key`.
  std::string key;     // A file, which starts as zeros, or a channel.
  uint64_t start_time = 0;
  uint64_t end_time = 0;
  CallOutcome outcome = CallOutcome::kOk;
  // The file offset, or the release number.
  uint64_t position = 0;
  // A write has one run, whose id is unique in its file. Record the part of a read past the end of the file as zeros.
  std::vector<PatternRun> runs;

  bool operator==(const RecordedCall&) const = default;
};

using History = std::vector<RecordedCall>;

// Without a newline.
std::string FormatCall(const RecordedCall& call);
// An error names the line.
Result<History> ParseHistory(std::string_view text);

}  // namespace rowan
