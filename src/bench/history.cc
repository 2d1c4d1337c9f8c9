#include "bench/history.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <array>

namespace rowan {
namespace {

constexpr std::array<std::string_view, 4> kKindNames = {"write", "read", "publish", "resolve"};
constexpr std::array<std::string_view, 3> kOutcomeNames = {"ok", "failed", "unknown"};
constexpr size_t kFixedFieldCount = 7;
constexpr uint64_t kMaxRunBytes = uint64_t{1} << 30;

template <typename Enum, size_t kCount>
Result<Enum> ParseName(const std::array<std::string_view, kCount>& names, std::string_view text) {
  const auto* found = std::ranges::find(names, text);
  if (found != names.end()) return static_cast<Enum>(found - names.begin());
  return MakeError(ErrorCode::kInvalidArgument, "{:?} is not one of {}", text, fmt::join(names, ", "));
}

Result<uint64_t> ParseNumber(const std::string& text) {
  int64_t number = 0;
  if (absl::SimpleAtoi(text, &number) && number >= 0) return static_cast<uint64_t>(number);
  return MakeError(ErrorCode::kInvalidArgument, "{:?} is not a number from 0 to 2^63 - 1", text);
}

Result<RecordedCall> ParseCall(const std::vector<std::string>& fields) {
  if (fields.size() < kFixedFieldCount) {
    return MakeError(ErrorCode::kInvalidArgument, "{} fields, expected at least {}", fields.size(), kFixedFieldCount);
  }
  RecordedCall call{.client = fields[1], .key = fields[2]};
  ROWAN_ASSIGN_OR_RETURN(call.kind, ParseName<RecordedCallKind>(kKindNames, fields[0]));
  ROWAN_ASSIGN_OR_RETURN(call.start_time, ParseNumber(fields[3]));
  ROWAN_ASSIGN_OR_RETURN(call.end_time, ParseNumber(fields[4]));
  ROWAN_ASSIGN_OR_RETURN(call.outcome, ParseName<CallOutcome>(kOutcomeNames, fields[5]));
  ROWAN_ASSIGN_OR_RETURN(call.position, ParseNumber(fields[6]));
  for (size_t index = kFixedFieldCount; index < fields.size(); ++index) {
    const std::pair<std::string, std::string> parts = absl::StrSplit(fields[index], absl::MaxSplits(':', 1));
    PatternRun& run = call.runs.emplace_back();
    ROWAN_ASSIGN_OR_RETURN(run.length, ParseNumber(parts.first));
    ROWAN_ASSIGN_OR_RETURN(run.write_id, ParseNumber(parts.second));
    if (run.length == 0 || run.length > kMaxRunBytes) {
      return MakeError(ErrorCode::kInvalidArgument, "length {} is not from 1 to {}", run.length, kMaxRunBytes);
    }
  }
  if (call.end_time < call.start_time) return MakeError(ErrorCode::kInvalidArgument, "the call ends before it starts");
  if (call.kind == RecordedCallKind::kWrite && call.runs.size() != 1) {
    return MakeError(ErrorCode::kInvalidArgument, "a write has one LENGTH:WRITE_ID, not {}", call.runs.size());
  }
  return call;
}

}  // namespace

std::string FormatCall(const RecordedCall& call) {
  std::string line =
      fmt::format("{} {} {} {} {} {} {}", kKindNames.at(static_cast<size_t>(call.kind)), call.client, call.key,
                  call.start_time, call.end_time, kOutcomeNames.at(static_cast<size_t>(call.outcome)), call.position);
  for (const PatternRun& run : call.runs) line += fmt::format(" {}:{}", run.length, run.write_id);
  return line;
}

Result<History> ParseHistory(std::string_view text) {
  constexpr std::string_view kByteOrderMark = "\xef\xbb\xbf";
  if (text.starts_with(kByteOrderMark)) text.remove_prefix(kByteOrderMark.size());
  History history;
  size_t line_number = 0;
  for (const auto line : absl::StrSplit(absl::string_view(text.data(), text.size()), '\n')) {
    ++line_number;
    const std::vector<std::string> fields = absl::StrSplit(line, absl::ByAnyChar(" \t\r"), absl::SkipEmpty());
    if (fields.empty() || fields.front().starts_with('#')) continue;
    Result<RecordedCall> call = ParseCall(fields);
    if (!call.ok()) return MakeError(call.code(), "line {}: {}", line_number, call.status());
    history.push_back(*std::move(call));
  }
  return history;
}

}  // namespace rowan
