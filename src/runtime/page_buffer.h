// Memory that direct I/O can use without a copy.
#pragma once

#include <cstdlib>

#include "base/buffer.h"
#include "base/check.h"
#include "runtime/disk.h"

namespace rowan {

// Uninitialized. It starts on a page boundary.
inline Buffer AllocatePages(size_t size) {
  auto* pages = static_cast<char*>(std::aligned_alloc(kPageBytes, RoundUpToPage(size)));
  ROWAN_CHECK(pages != nullptr);
  return {std::shared_ptr<char>(pages, std::free), size};
}

inline bool HasWholePages(const Buffer& buffer) {
  return reinterpret_cast<uintptr_t>(buffer.data()) % kPageBytes == 0 && buffer.size() % kPageBytes == 0;
}

}  // namespace rowan
