#include "runtime/frame_pool.h"

#include <absl/base/config.h>

#include <algorithm>
#include <array>
#include <new>
#include <utility>
#include <vector>

namespace rowan::internal {
namespace {

constexpr size_t kCacheLineBytes = 64;
constexpr std::align_val_t kFrameAlignment{kCacheLineBytes};
constexpr size_t kMaxFreeCountPerSize = 1024;
// AddressSanitizer must see every deallocation.
#ifdef ABSL_HAVE_ADDRESS_SANITIZER
constexpr size_t kMaxPooledLineCount = 0;
#else
constexpr size_t kMaxPooledLineCount = 32;
#endif

thread_local bool is_pool_destroyed = false;

struct FramePool {
  ~FramePool() {
    ReleaseFreeFrames();
    is_pool_destroyed = true;
  }

  // By their number of cache lines.
  std::array<std::vector<void*>, kMaxPooledLineCount + 1> free_frames;
};

thread_local FramePool pool;

size_t CountLines(size_t size) { return (size + kCacheLineBytes - 1) / kCacheLineBytes; }

// Null if such frames are not pooled.
std::vector<void*>* FindFreeFrames(size_t line_count) {
  return line_count > kMaxPooledLineCount || is_pool_destroyed ? nullptr : &pool.free_frames[line_count];
}

FrameLines GetLines(const void* frame, size_t line_count) {
  return reinterpret_cast<uintptr_t>(frame) | std::min(line_count, kMaxPooledLineCount);
}

}  // namespace

void* PooledFrame::operator new(size_t size) {
  const size_t line_count = CountLines(size);
  void* frame = nullptr;
  if (std::vector<void*>* frames = FindFreeFrames(line_count); frames != nullptr && !frames->empty()) {
    frame = frames->back();
    frames->pop_back();
    if (!frames->empty()) PrefetchFrame(GetLines(frames->back(), line_count));
  } else {
    frame = ::operator new(line_count * kCacheLineBytes, kFrameAlignment);
  }
  newest_frame_lines = GetLines(frame, line_count);
  return frame;
}

void PooledFrame::operator delete(void* frame, size_t size) {
  std::vector<void*>* frames = FindFreeFrames(CountLines(size));
  if (frames != nullptr && frames->size() < kMaxFreeCountPerSize) return frames->push_back(frame);
  ::operator delete(frame, CountLines(size) * kCacheLineBytes, kFrameAlignment);
}

void ReleaseFreeFrames() {
  for (std::vector<void*>& frames : pool.free_frames) {
    for (void* frame : std::exchange(frames, {})) ::operator delete(frame, kFrameAlignment);
  }
}

void PrefetchFrame(FrameLines lines) {
  const size_t line_count = lines % kCacheLineBytes;
  const char* const first_line = reinterpret_cast<const char*>(lines - line_count);
#pragma GCC unroll 1
  for (size_t index = 0; index < line_count; ++index) __builtin_prefetch(first_line + index * kCacheLineBytes);
}

}  // namespace rowan::internal
