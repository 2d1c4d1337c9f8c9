// A read of released data at a gateway, which a host sends while its site queues (journal/site-overflow.md).
#pragma once

#include "rpc/schema/gateway.h"

namespace rowan {

// Needs feature version 3, and a grant for `channel` but none for the volume. kNotFound unless `view` belongs to a
// release of `channel`. After any error the host asks its site.
struct ReadReleaseRequest {
  static constexpr Method kMethod{570, "ReadRelease", Role::kClient, MethodKind::kHostIo};
  using Response = ReadResponse;

  std::string channel;
  View view;
  InodeId inode;
  ByteRange range;  // At most kMaxIoBytes long.

  size_t GetMaxReplySize() const { return range.length; }
  ReadRequest ToReadRequest() const { return {.view = view, .inode = inode, .range = range}; }
};

}  // namespace rowan
