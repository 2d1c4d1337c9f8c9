// Copies ranges of existing objects into a new one.
#pragma once

#include "store_client/payload_client.h"

namespace rowan {

// For a client that only rewrites. Nobody waits for its reads, and a cache has to serve only neighbouring ranges.
inline constexpr PayloadOptions kRewritePayloadOptions{
    .cache_bytes = 4 * kMiB, .timeout = 5s, .min_hedge_delay = 150ms, .max_hedge_delay = 1s, .group_rotation_bytes = 1};

size_t SumLengths(std::span<const ObjectRange> ranges);
// Maps the ranges back to back, which makes their concatenation an ordinary read.
ExtentMap MapConcatenation(std::span<const ObjectRange> ranges);
Task<Status> RewriteRanges(PayloadClient& payload, RewriteRangesRequest request);

}  // namespace rowan
