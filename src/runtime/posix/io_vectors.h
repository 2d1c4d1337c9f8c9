// Describes a BufferList to the kernel's vectored calls.
#pragma once

#include <sys/uio.h>

#include <algorithm>
#include <climits>
#include <vector>

#include "base/buffer.h"

namespace rowan {

// Of the first IOV_MAX buffers.
inline std::vector<iovec> MakeIoVectors(const BufferList& data) {
  std::vector<iovec> vectors;
  for (const Buffer& buffer : data.buffers().first(std::min<size_t>(data.buffers().size(), IOV_MAX))) {
    vectors.push_back({const_cast<char*>(buffer.data()), buffer.size()});
  }
  return vectors;
}

}  // namespace rowan
