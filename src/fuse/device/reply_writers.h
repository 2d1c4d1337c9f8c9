// Writes replies to /dev/fuse (journal/mount-threads.md).
//
// Most of a small request's cost is the wake-up of its caller, within the write of its reply. So under load the loop
// queues its replies for threads, which poll for as long as that load lasts. All methods are for the loop.
#pragma once

#include <absl/container/inlined_vector.h>
#include <sys/uio.h>

#include <condition_variable>
#include <deque>
#include <thread>

#include "base/buffer.h"
#include "fuse/device/request_slots.h"

namespace rowan {

class ReplyWriters {
 public:
  ReplyWriters(int device, RequestSlots& slots);
  // Waits for the queued replies.
  ~ReplyWriters();

  // The reply is `parts`. If `data` is not empty, it owns all of them but the first, which saves their copy.
  // `other_request_count` is the number of other requests in progress.
  void SendReply(RequestSlot& request, std::span<const iovec> parts, BufferList data, size_t other_request_count);
  // Returns after the kernel has received the reply.
  void WriteReply(RequestSlot& request, std::span<const iovec> parts);

 private:
  struct Reply {
    RequestSlot* request = nullptr;
    absl::InlinedVector<char, sizeof(fuse_out_header) + sizeof(fuse_entry_out)> bytes;
    BufferList data;
  };
  struct Writer {
    std::atomic<TimePoint> poll_end_time;
    std::condition_variable_any activated;
    std::thread thread;
  };

  bool ShouldQueueReply(size_t reply_bytes, size_t other_request_count);
  void ActivateWriters(size_t count, TimePoint poll_end_time);
  void RunWriter(Writer& writer);

  const int device_;
  RequestSlots& slots_;
  std::vector<Writer> writers_;
  // Of the replies that were sent while other requests were in progress.
  TimePoint window_start_time_;
  size_t window_reply_count_ = 0;

  alignas(64) SpinMutex mutex_;  // Guards changes of the members below, and of `poll_end_time`.
  std::deque<Reply> replies_;
  std::atomic<bool> has_replies_ = false;
  bool is_stopping_ = false;
};

}  // namespace rowan
