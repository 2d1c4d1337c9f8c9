#pragma once

#include <cstdint>
#include <string>

namespace rowan::volume {

// A part of an estimate of stored bytes (volume/branch/merge_size.h). The first cursor is empty.
struct SizePage {
  uint64_t byte_count = 0;
  std::string next_cursor;  // Empty after the last page.
};

}  // namespace rowan::volume
