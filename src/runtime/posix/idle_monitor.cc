#include "runtime/posix/idle_monitor.h"

#include <fmt/format.h>

#include <utility>

#include "runtime/frame_pool.h"

// Null unless the program is linked with jemalloc.
// NOLINTNEXTLINE(readability-identifier-naming)
extern "C" [[gnu::weak]] int mallctl(const char* name, void* old_value, size_t* old_size, void* new_value,
                                     size_t new_size);

namespace rowan {
namespace {

constexpr Duration kWindow = 5s;
constexpr double kMaxIdleWaitsPerSecond = 100;
// The pages that periodic work uses are faulted in again after each release.
constexpr uint64_t kMinWaitsBetweenReleases = 2000;

void ReleaseCachedMemory() {
  internal::ReleaseFreeFrames();
  unsigned arena_index = 0;
  size_t size = sizeof(arena_index);
  if (mallctl == nullptr || mallctl("thread.arena", &arena_index, &size, nullptr, 0) != 0) return;
  mallctl("thread.tcache.flush", nullptr, nullptr, nullptr, 0);
  mallctl(fmt::format("arena.{}.purge", arena_index).c_str(), nullptr, nullptr, nullptr, 0);
}

}  // namespace

void IdleMonitor::RecordWait(TimePoint now) {
  ++wait_count_;
  if (now < window_start_time_ + kWindow) return;
  const uint64_t count = wait_count_ - std::exchange(window_start_wait_count_, wait_count_);
  const Duration duration = now - std::exchange(window_start_time_, now);
  is_idle_ = static_cast<double>(count) < kMaxIdleWaitsPerSecond * ConvertToSeconds(duration);
  if (!is_idle_ || wait_count_ < next_release_wait_count_) return;
  next_release_wait_count_ = wait_count_ + kMinWaitsBetweenReleases;
  ReleaseCachedMemory();
}

}  // namespace rowan
