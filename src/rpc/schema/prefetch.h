// A read of released data that no program waits for. A site answers it only from spare capacity.
#pragma once

#include <algorithm>
#include <vector>

#include "rpc/schema/gateway.h"

namespace rowan {

inline constexpr size_t kMaxPrefetchRangeCount = 64;

struct InodeRange {
  InodeId inode;
  ByteRange range;
};

struct PrefetchResponse {
  BufferList data;  // As in ReadResponse, for each range in turn.
  // The host's share of the spare capacity, in units of GetCostBytes; 0 if the site has enough for all hosts.
  uint64_t bytes_per_second = 0;
  // Unless it is zero, the site has refused the request, and the host should send no other for about this long.
  Duration retry_delay{};
};

struct PrefetchRequest {
  static constexpr Method kMethod{604, "Prefetch", Role::kClient, MethodKind::kHostIo};
  using Response = PrefetchResponse;

  View view;
  InodeId inode;
  ByteRange range;

  static constexpr size_t kBaseFieldCount = 3;
  // From feature version 5 on. With `range`, they are at most kMaxPrefetchRangeCount and kMaxIoBytes.
  std::vector<InodeRange> further_ranges;

  // Exceeds kMaxIoBytes if the sum of the lengths does, also if that sum would overflow.
  size_t GetMaxReplySize() const {
    uint64_t length = std::min<uint64_t>(range.length, kMaxIoBytes + 1);
    for (const InodeRange& further : further_ranges) {
      length += std::min<uint64_t>(further.range.length, kMaxIoBytes + 1);
    }
    return length;
  }
  // A short reply still costs a message.
  uint64_t GetCostBytes() const { return std::clamp<uint64_t>(GetMaxReplySize(), 16 * kKiB, kMaxIoBytes); }
  ReadRequest ToReadRequest() const { return {.view = view, .inode = inode, .range = range}; }
};

}  // namespace rowan
