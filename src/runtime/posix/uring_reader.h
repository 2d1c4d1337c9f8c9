// Uncached reads through io_uring, which waits for the page cache without a thread: a sixth of the CPU of a worker
// at depth 64 (journal/runtime.md). It is only an accelerator: the caller reads whatever it did not on a worker.
#pragma once

#include <memory>

#include "base/buffer.h"
#include "runtime/posix/event_loop.h"

namespace rowan {

class UringReader {
 public:
  // Returns null where io_uring is disabled.
  static std::unique_ptr<UringReader> Create(EventLoop& loop);

  // Waits for the reads in flight.
  virtual ~UringReader() = default;

  // Returns the number of bytes read into `destination`; 0 after an error or with a full ring. A cancelled read retains
  // `destination` until the kernel has finished with it.
  virtual Task<size_t> Read(int descriptor, uint64_t offset, Buffer destination) = 0;
};

}  // namespace rowan
