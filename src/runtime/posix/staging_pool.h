// Page-aligned memory for direct writes. A large write is staged in huge pages, so that the device gets one segment per
// 2 MiB instead of one per page, which doubles the bandwidth of a virtual disk (journal/direct-writes.md).
#pragma once

#include <memory>

#include "base/buffer.h"

namespace rowan {

class StagingPool {
 public:
  StagingPool();

  // Returns a copy of `data` in buffers that each start on a page boundary, and that any thread may release.
  BufferList Stage(const BufferList& data);

 private:
  class HugePages;
  std::shared_ptr<HugePages> huge_pages_;
};

}  // namespace rowan
