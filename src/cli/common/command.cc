#include "cli/common/command.h"

#include <algorithm>
#include <charconv>
#include <cmath>

namespace rowan {

Status ParseValue(std::string_view text, std::string& value) {
  value = text;
  return {};
}

Status ParseValue(std::string_view text, double& value) {
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
  if (error == std::errc() && end == text.end() && std::isfinite(value)) return {};
  return MakeError(ErrorCode::kInvalidArgument, "invalid number {:?}", text);
}

Status ParseValue(std::string_view text, Duration& value) {
  ROWAN_ASSIGN_OR_RETURN(value, ParseDuration(text));
  return {};
}

Status ParseValue(std::string_view text, ByteSize& value) {
  ROWAN_ASSIGN_OR_RETURN(value.bytes, ParseSize(text));
  return {};
}

Command& Command::AddGroup(std::string name, std::string description) {
  const auto existing = std::ranges::find(subcommands_, name, &Command::name);
  if (existing != subcommands_.end()) return *existing;
  return subcommands_.emplace_back(std::move(name), std::move(description));
}

void Command::AddFlag(std::string name, bool& target, std::string description) {
  parameters_.push_back({std::move(name), std::move(description), /*is_repeatable=*/true, [&target](std::string_view) {
                           target = true;
                           return Status();
                         }});
}

}  // namespace rowan
