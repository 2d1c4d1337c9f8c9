// Sizes, durations and counts as people type and read them.
#pragma once

#include <string>
#include <string_view>

#include "base/status.h"
#include "base/units.h"

namespace rowan {

// "4096", "10G", "10GiB", "10g", "1.5T": K, M, G, T and P are powers of 1024. "10GB" is refused as ambiguous. The
// result is below 2^63.
Result<uint64_t> ParseSize(std::string_view text);
// "1.5" (seconds), "500ms", "2s", "10m", "24h", "365d". At most 100 years.
Result<Duration> ParseDuration(std::string_view text);
// A decimal integer from 0 to `maximum`.
Result<uint64_t> ParseCount(std::string_view text, uint64_t maximum);

// "512 B", "1.5 GiB".
std::string FormatSize(uint64_t bytes);
// "2027-01-08T17:00:00Z".
std::string FormatTime(WallTime time);

}  // namespace rowan
