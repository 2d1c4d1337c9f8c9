// Writes replies to /dev/fuse. Most of a small reply's cost is the wake-up of its caller, about 15 µs on a virtual
// machine, which would limit a mount to 45,000 requests per second. So while many callers are busy, helper threads
// write the small replies. They start on first use, and sleep otherwise (journal/fuse.md).
#pragma once

#include <sys/uio.h>

#include <atomic>
#include <condition_variable>
#include <deque>
#include <mutex>
#include <span>
#include <string>
#include <thread>
#include <vector>

#include "base/units.h"

namespace rowan {

class ReplyWriter {
 public:
  explicit ReplyWriter(int descriptor) : descriptor_(descriptor) {}
  // Waits for the queued replies.
  ~ReplyWriter();

  // As writev, except that a queued reply always succeeds. `request_count` is the number of requests in progress.
  ssize_t Write(std::span<const iovec> parts, size_t request_count, TimePoint now);

 private:
  // Counts a reply.
  bool IsReplyRateHigh(TimePoint now);
  bool TryQueue(std::span<const iovec> parts, size_t size);
  void RunHelper();
  void PollForReply() const;

  const int descriptor_;
  TimePoint window_start_time_;
  size_t window_reply_count_ = 0;
  bool is_reply_rate_high_ = false;

  std::mutex mutex_;
  std::condition_variable reply_queued_;
  std::deque<std::string> replies_;
  std::atomic<bool> has_replies_ = false;
  size_t sleeping_helper_count_ = 0;
  bool is_stopping_ = false;
  std::vector<std::jthread> helpers_;
};

}  // namespace rowan
