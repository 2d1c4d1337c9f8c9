#include "fuse/reply_writer.h"

#include <sched.h>
#include <unistd.h>

#include <algorithm>
#include <tuple>

namespace rowan {
namespace {

constexpr size_t kMaxHelperCount = 2;
constexpr size_t kCoresPerHelper = 4;
// A larger reply costs as much to copy as to write.
constexpr size_t kMaxQueuedReplyBytes = 20 * kKiB;
constexpr size_t kMaxQueuedReplyCount = 256;
// With fewer callers or a lower rate, the event loop has time to spare and a helper only adds a wake-up.
constexpr size_t kMinRequestCount = 3;
constexpr size_t kWindowReplyCount = 128;
constexpr Duration kMaxWindowDuration = 8ms;
constexpr Duration kPollDuration = std::chrono::microseconds(50);

size_t GetHelperCount() {
  static const size_t kCount = [] {
    cpu_set_t cores{};
    sched_getaffinity(0, sizeof(cores), &cores);
    return std::min(CPU_COUNT(&cores) / kCoresPerHelper, kMaxHelperCount);
  }();
  return kCount;
}

}  // namespace

ReplyWriter::~ReplyWriter() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  reply_queued_.notify_all();
}

ssize_t ReplyWriter::Write(std::span<const iovec> parts, size_t request_count, TimePoint now) {
  size_t size = 0;
  for (const iovec& part : parts) size += part.iov_len;
  if (IsReplyRateHigh(now) && request_count >= kMinRequestCount && size <= kMaxQueuedReplyBytes &&
      TryQueue(parts, size)) {
    return static_cast<ssize_t>(size);
  }
  return writev(descriptor_, parts.data(), static_cast<int>(parts.size()));
}

bool ReplyWriter::IsReplyRateHigh(TimePoint now) {
  const bool is_window_over = now - window_start_time_ > kMaxWindowDuration;
  if (is_window_over || ++window_reply_count_ == kWindowReplyCount) {
    is_reply_rate_high_ = !is_window_over;
    window_start_time_ = now;
    window_reply_count_ = 0;
  }
  return is_reply_rate_high_;
}

bool ReplyWriter::TryQueue(std::span<const iovec> parts, size_t size) {
  while (helpers_.size() < GetHelperCount()) helpers_.emplace_back([this] { RunHelper(); });
  if (helpers_.empty()) return false;
  std::string reply;
  reply.reserve(size);
  for (const iovec& part : parts) reply.append(static_cast<const char*>(part.iov_base), part.iov_len);

  std::unique_lock lock(mutex_);
  if (replies_.size() >= kMaxQueuedReplyCount) return false;
  replies_.push_back(std::move(reply));
  has_replies_ = true;
  const bool needs_helper = replies_.size() > helpers_.size() - sleeping_helper_count_;
  lock.unlock();
  if (needs_helper) reply_queued_.notify_one();
  return true;
}

void ReplyWriter::PollForReply() const {
  const auto deadline = std::chrono::steady_clock::now() + kPollDuration;
  while (!has_replies_ && std::chrono::steady_clock::now() < deadline) std::this_thread::yield();
}

void ReplyWriter::RunHelper() {
  while (true) {
    PollForReply();
    const bool has_found_reply = has_replies_;
    std::unique_lock lock(mutex_);
    if (replies_.empty() && has_found_reply) continue;  // Another helper has taken it.
    ++sleeping_helper_count_;
    reply_queued_.wait(lock, [this] { return !replies_.empty() || is_stopping_; });
    --sleeping_helper_count_;
    if (replies_.empty()) return;
    const std::string reply = std::move(replies_.front());
    replies_.pop_front();
    has_replies_ = !replies_.empty();
    lock.unlock();
    // It fails only if the request or the connection has ended.
    std::ignore = write(descriptor_, reply.data(), reply.size());
  }
}

}  // namespace rowan
