// One blocking connection to shared bytes: a file on a mount, or an NBD export. Each call is one request.
#pragma once

#include <memory>
#include <span>
#include <string>

#include "base/status.h"

namespace rowan {

class IoTarget {
 public:
  virtual ~IoTarget() = default;

  // Makes the first `size` bytes zeros.
  virtual Status Reset(uint64_t size) = 0;
  // Both return the number of bytes transferred.
  virtual Result<size_t> Read(uint64_t offset, std::span<char> destination) = 0;
  virtual Result<size_t> Write(uint64_t offset, std::span<const char> source) = 0;
};

// Creates the file only if `should_create`.
Result<std::unique_ptr<IoTarget>> OpenFileTarget(const std::string& path, bool should_create);
Result<std::unique_ptr<IoTarget>> OpenNbdTarget(const std::string& socket_path);

}  // namespace rowan
