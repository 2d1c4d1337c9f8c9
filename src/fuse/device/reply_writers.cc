#include "fuse/device/reply_writers.h"

#include <pthread.h>

#include <algorithm>

#include "runtime/posix/event_loop.h"
#include "runtime/posix/poll_policy.h"

namespace rowan {
namespace {

constexpr size_t kCoresPerWriter = 4;
constexpr size_t kMaxWriterCount = 2;
// With fewer callers or a lower rate, the loop has time to spare and a thread only adds a wake-up.
constexpr size_t kMinOtherRequestCount = 2;
// Replies that wait for a server come in bursts. So their rate over a longer window keeps threads active in between.
constexpr Duration kRateWindow = 8ms;
constexpr size_t kWindowRepliesPerWriter = 96;
constexpr Duration kRatePollDuration = kRateWindow + 1ms;
// The write of a larger reply costs more than the wake-up of a thread.
constexpr size_t kLargeReplyBytes = 256 * kKiB;
constexpr Duration kLargeReplyPollDuration = 200us;
// A larger reply costs as much to copy as to write.
constexpr size_t kMaxCopiedReplyBytes = 32 * kKiB;

}  // namespace

ReplyWriters::ReplyWriters(int device, RequestSlots& slots)
    : device_(device), slots_(slots), writers_(std::min(CountUsableCores() / kCoresPerWriter, kMaxWriterCount)) {}

ReplyWriters::~ReplyWriters() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  for (Writer& writer : writers_) {
    writer.activated.notify_one();
    if (writer.thread.joinable()) writer.thread.join();
  }
}

void ReplyWriters::ActivateWriters(size_t count, TimePoint poll_end_time) {
  for (Writer& writer : std::span(writers_).first(std::min(count, writers_.size()))) {
    {
      const std::lock_guard lock(mutex_);
      writer.poll_end_time = std::max(writer.poll_end_time.load(), poll_end_time);
    }
    if (!writer.thread.joinable()) writer.thread = std::thread(&ReplyWriters::RunWriter, this, std::ref(writer));
    writer.activated.notify_one();
  }
}

bool ReplyWriters::ShouldQueueReply(size_t reply_bytes, size_t other_request_count) {
  const TimePoint now = EventLoop::Now();
  if (other_request_count >= kMinOtherRequestCount) {
    ++window_reply_count_;
    if (const size_t window_count = (now - window_start_time_) / kRateWindow; window_count > 0) {
      window_start_time_ = now;
      const size_t reply_count = std::exchange(window_reply_count_, 0) / window_count;
      ActivateWriters(reply_count / kWindowRepliesPerWriter, now + kRatePollDuration);
    }
    if (reply_bytes > kLargeReplyBytes) ActivateWriters(has_replies_ ? 2 : 1, now + kLargeReplyPollDuration);
  }
  return !writers_.empty() && now < writers_.front().poll_end_time.load();
}

void ReplyWriters::SendReply(RequestSlot& request, std::span<const iovec> parts, BufferList data,
                             size_t other_request_count) {
  const size_t reply_bytes = static_cast<const fuse_out_header*>(parts[0].iov_base)->len;
  const bool is_cheap_to_keep = !data.empty() || reply_bytes <= kMaxCopiedReplyBytes;
  if (!is_cheap_to_keep || !ShouldQueueReply(reply_bytes, other_request_count)) return WriteReply(request, parts);
  Reply reply{.request = &request, .data = std::move(data)};
  for (const iovec& part : reply.data.empty() ? parts : parts.first(1)) {
    const auto* bytes = static_cast<const char*>(part.iov_base);
    reply.bytes.insert(reply.bytes.end(), bytes, bytes + part.iov_len);
  }
  {
    const std::lock_guard lock(mutex_);
    replies_.push_back(std::move(reply));
    has_replies_ = true;
  }
  writers_.front().activated.notify_one();  // Its polling may just have ended.
}

void ReplyWriters::RunWriter(Writer& writer) {
  pthread_setname_np(pthread_self(), "fuse");
  const auto should_poll = [&] { return EventLoop::Now() < writer.poll_end_time.load(); };
  while (true) {
    while (!has_replies_ && should_poll()) sched_yield();
    std::unique_lock lock(mutex_);
    writer.activated.wait(lock, [&] { return has_replies_ || is_stopping_ || should_poll(); });
    if (!has_replies_ && is_stopping_) return;
    if (!has_replies_) continue;
    const Reply reply = std::move(replies_.front());
    replies_.pop_front();
    has_replies_ = !replies_.empty();
    lock.unlock();
    absl::InlinedVector<iovec, 8> parts{{const_cast<char*>(reply.bytes.data()), reply.bytes.size()}};
    for (const Buffer& data : reply.data.buffers()) parts.push_back({const_cast<char*>(data.data()), data.size()});
    WriteReply(*reply.request, parts);
  }
}

void ReplyWriters::WriteReply(RequestSlot& request, std::span<const iovec> parts) {
  // It fails only if the request or the connection has ended.
  std::ignore = writev(device_, parts.data(), static_cast<int>(parts.size()));
  slots_.Free(request);
}

}  // namespace rowan
