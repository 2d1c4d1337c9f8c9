// Disk I/O through io_uring, which waits for the device without a thread of ours (journal/runtime.md and
// journal/direct-writes.md). It is only an accelerator: the caller does on a worker whatever the ring did not.
#pragma once

#include <memory>

#include "base/buffer.h"
#include "runtime/posix/event_loop.h"

namespace rowan {

class IoRing {
 public:
  // Returns null where io_uring is disabled. From the first write on, the kernel keeps the file of
  // `retained_descriptor` open until the ring's last request has completed, even if the process is killed.
  static std::unique_ptr<IoRing> Create(EventLoop& loop, int retained_descriptor);

  // Waits for the requests in flight.
  virtual ~IoRing() = default;

  // Both return a byte count or a negated error number, and 0 if the ring is full. A cancelled request retains its
  // buffers until the kernel has finished with them.
  virtual Task<int> Read(int descriptor, uint64_t offset, Buffer destination) = 0;
  // Makes only these bytes durable. `source` has at most IOV_MAX buffers. A mount must not call it: the ring's mapping
  // lasts until the process's last thread has ended, and a thread of a killed mount can wait for a reply from its
  // successor, which would wait for `retained_descriptor`.
  virtual Task<int> Write(int descriptor, uint64_t offset, BufferList source) = 0;
};

}  // namespace rowan
