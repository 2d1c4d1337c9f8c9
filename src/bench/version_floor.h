// The highest version that any thread has seen. A read that starts afterwards must return at least that version.
#pragma once

#include <atomic>
#include <cstdint>

namespace rowan {

class VersionFloor {
 public:
  uint64_t Get() const { return version_; }
  void Raise(uint64_t version) {
    for (uint64_t current = version_; current < version && !version_.compare_exchange_weak(current, version);) {
    }
  }

 private:
  std::atomic<uint64_t> version_ = 0;
};

}  // namespace rowan
