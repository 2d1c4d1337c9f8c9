#include "base/quantities.h"

#include <absl/strings/ascii.h>
#include <fmt/chrono.h>

#include <array>
#include <charconv>
#include <cmath>
#include <cstdlib>
#include <map>
#include <optional>

namespace rowan {
namespace {

constexpr std::string_view kSizePrefixes = "kmgtp";

struct Quantity {
  long double number = 0;  // Holds every 64-bit integer exactly.
  std::string unit;        // Lower case.
};

std::optional<Quantity> SplitQuantity(std::string_view text) {
  const std::string normalized = absl::AsciiStrToLower(absl::StripAsciiWhitespace(std::string(text)));
  const size_t number_length = std::min(normalized.find_first_not_of("0123456789."), normalized.size());
  const std::string number = normalized.substr(0, number_length);
  char* end = nullptr;
  Quantity quantity{std::strtold(number.c_str(), &end), normalized.substr(number_length)};
  if (number.empty() || *end != '\0') return std::nullopt;
  absl::StripLeadingAsciiWhitespace(&quantity.unit);
  return quantity;
}

}  // namespace

Result<uint64_t> ParseSize(std::string_view text) {
  const Status malformed =
      MakeError(ErrorCode::kInvalidArgument, "invalid size {:?}: expected a value such as 4096, 512M or 10GiB", text);
  const std::optional<Quantity> quantity = SplitQuantity(text);
  if (!quantity) return malformed;
  long double bytes = quantity->number;
  if (const std::string& unit = quantity->unit; !unit.empty() && unit != "b") {
    const size_t prefix_index = kSizePrefixes.find(unit.front());
    const std::string suffix = unit.substr(1);
    if (prefix_index == std::string_view::npos) return malformed;
    if (suffix == "b") {
      return MakeError(ErrorCode::kInvalidArgument, "ambiguous size {:?}: write {}iB (powers of 1024) or a byte count",
                       text, absl::ascii_toupper(unit.front()));
    }
    if (!suffix.empty() && suffix != "i" && suffix != "ib") return malformed;
    bytes = std::floor(std::ldexp(bytes, 10 * static_cast<int>(prefix_index + 1)));
  }
  if (bytes != std::floor(bytes)) return malformed;
  if (bytes >= 0x1p63L) return MakeError(ErrorCode::kInvalidArgument, "size {:?} is not below 8 EiB", text);
  return static_cast<uint64_t>(bytes);
}

Result<Duration> ParseDuration(std::string_view text) {
  static const std::map<std::string, Duration> kUnits{{"", 1s},    {"us", 1us}, {"ms", 1ms}, {"s", 1s},
                                                      {"m", 1min}, {"h", 1h},   {"d", 24h}};
  constexpr Duration kMaxDuration = 100 * 365 * 24h;
  const std::optional<Quantity> quantity = SplitQuantity(text);
  if (!quantity || !kUnits.contains(quantity->unit)) {
    return MakeError(ErrorCode::kInvalidArgument, "invalid duration {:?}: expected a value such as 30, 500ms or 24h",
                     text);
  }
  if (quantity->unit == "m" && text.find('M') != text.npos) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "ambiguous duration {:?}: write {:g}m for minutes, or {:g}d for months of 30 days", text,
                     quantity->number, 30 * quantity->number);
  }
  const long double nanoseconds = quantity->number * kUnits.at(quantity->unit).count();
  if (nanoseconds > kMaxDuration.count()) {
    return MakeError(ErrorCode::kInvalidArgument, "duration {:?} exceeds 100 years", text);
  }
  return Duration(std::llround(nanoseconds));
}

Result<uint64_t> ParseCount(std::string_view text, uint64_t maximum) {
  uint64_t count = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), count);
  if (error != std::errc() || end != text.end() || count > maximum) {
    return MakeError(ErrorCode::kInvalidArgument, "invalid value {:?}: expected an integer from 0 to {}", text,
                     maximum);
  }
  return count;
}

std::string FormatSize(uint64_t bytes) {
  constexpr std::array kUnits{"B", "KiB", "MiB", "GiB", "TiB", "PiB", "EiB"};
  auto value = static_cast<double>(bytes);
  size_t unit_index = 0;
  for (; value >= 1024; value /= 1024) ++unit_index;
  return fmt::format("{:.{}f} {}", value, value == std::floor(value) ? 0 : 1, kUnits[unit_index]);
}

std::string FormatTime(WallTime time) { return fmt::format("{:%FT%TZ}", fmt::gmtime(time / 1s)); }

}  // namespace rowan
