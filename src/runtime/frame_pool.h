// Memory for coroutine frames, from free lists of the calling thread. Any thread may free a frame.
//
// A loop frees hundreds of frames, moves enough payload to evict them from the CPU's cache, and then allocates as many.
// Unlike the general allocator, the pool prefetches the block that it will return next (journal/read-path.md).
#pragma once

#include <cstddef>
#include <cstdint>

namespace rowan::internal {

// The cache lines of one frame: the address of the first, with their number in the low bits. Zero has none.
using FrameLines = uintptr_t;

// The base of every promise type.
struct PooledFrame {
  static void* operator new(size_t size);
  static void operator delete(void* frame, size_t size);
};

// Of the frame that this thread has allocated last.
inline thread_local FrameLines newest_frame_lines = 0;

// Returns the calling thread's free lists to the general allocator.
void ReleaseFreeFrames();
// The frame may have been freed.
void PrefetchFrame(FrameLines lines);

}  // namespace rowan::internal
