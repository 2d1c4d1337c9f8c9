// A mutex for short critical sections. Sleeping and waking cost a virtual CPU about 50 µs, so a waiter spins first.
#pragma once

#include <atomic>
#include <mutex>

namespace rowan {

class SpinMutex {
 public:
  // NOLINTBEGIN(readability-identifier-naming): the names of the standard's Lockable requirements.
  bool try_lock() {
    if (is_locked_.load(std::memory_order_relaxed) || !mutex_.try_lock()) return false;
    is_locked_.store(true, std::memory_order_relaxed);
    return true;
  }
  void lock() {
    for (int attempt = 0; attempt < kSpinCount; ++attempt) {
      if (try_lock()) return;
    }
    mutex_.lock();
    is_locked_.store(true, std::memory_order_relaxed);
  }
  void unlock() {
    is_locked_.store(false, std::memory_order_relaxed);
    mutex_.unlock();
  }
  // NOLINTEND(readability-identifier-naming)

 private:
  static constexpr int kSpinCount = 30'000;  // 10 to 20 µs.

  std::mutex mutex_;
  // Lets a waiter spin without writing to the cache line.
  std::atomic<bool> is_locked_ = false;
};

}  // namespace rowan
