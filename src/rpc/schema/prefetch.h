// A read of released data that no program waits for. A site answers it only from spare capacity.
#pragma once

#include <algorithm>

#include "rpc/schema/gateway.h"

namespace rowan {

struct PrefetchResponse {
  BufferList data;  // As in ReadResponse.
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
  ByteRange range;  // At most kMaxIoBytes long.

  size_t GetMaxReplySize() const { return range.length; }
  // A short reply still costs a message.
  uint64_t GetCostBytes() const { return std::clamp<uint64_t>(range.length, 16 * kKiB, kMaxIoBytes); }
  ReadRequest ToReadRequest() const { return {.view = view, .inode = inode, .range = range}; }
};

}  // namespace rowan
