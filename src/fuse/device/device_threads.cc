#include "fuse/device/device_threads.h"

#include <poll.h>
#include <pthread.h>
#include <sys/eventfd.h>

#include <algorithm>
#include <cerrno>
#include <system_error>

#include "base/log.h"
#include "runtime/posix/event_loop.h"
#include "runtime/posix/poll_policy.h"
#include "runtime/process_status.h"

namespace rowan {
namespace {

constexpr size_t kCoresPerThread = 4;
// A thread that is busier than the maximum starts another, and one below the minimum parks one.
constexpr Duration kLoadWindow = 1ms;
constexpr int kMaxBusyPercent = 70;
constexpr int kMinBusyPercent = 30;
// With fewer callers or a lower rate, the loop has time to spare and a thread only adds a wake-up.
constexpr size_t kMinOtherRequestCount = 2;
// Replies that wait for a server come in bursts. So their rate over a longer window keeps threads active in between.
constexpr Duration kReplyWindow = 8ms;
constexpr size_t kRepliesPerRequiredThread = 96;
// The limit while the loop reads, and on the threads that the rate of replies requires.
constexpr size_t kMaxWriterCount = 2;
constexpr Duration kMaxIdlePollDuration = 200us;
constexpr size_t kLargeMessageBytes = 128 * kKiB;
// The loop handles other events after this much input. A small request costs 1.
constexpr size_t kMaxLoopBatchCost = 256;
constexpr size_t kLargeRequestCost = 32;
// A larger reply costs as much to copy as to write.
constexpr size_t kMaxCopiedReplyBytes = 32 * kKiB;
// Threads read from when this many concurrent answers take less than the first window, until the second has fewer.
constexpr size_t kModeAnswerCount = 512;
constexpr Duration kThreadModeWindow = 50ms;
constexpr Duration kLoopModeWindow = 250ms;
// With cores for several threads, a short burst starts them. A cold start would otherwise end before they do.
constexpr size_t kBurstAnswerCount = 32;
constexpr Duration kBurstWindow = 8ms;
constexpr Duration kUnmountCheckInterval = 1s;

bool IsDestroyingBlockMount(pid_t thread_id) {
  return ReadProcessFile(thread_id, "stack").find("fuse_kill_sb_blk") != std::string::npos;
}

}  // namespace

DeviceThreads::DeviceThreads(PosixRuntime& runtime, int device, RequestSlots& slots, Handler& handler)
    : runtime_(runtime),
      device_(device),
      slots_(slots),
      handler_(handler),
      wake_event_(eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC)) {
  ROWAN_CHECK(wake_event_.is_valid());
}

DeviceThreads::~DeviceThreads() {
  JoinThreads();
  {
    const std::lock_guard lock(thread_mutex_);
    is_monitor_stopping_ = true;
  }
  unmount_monitor_.activated.notify_one();
  if (unmount_monitor_.thread.joinable()) unmount_monitor_.thread.join();
}

void DeviceThreads::StartUnmountMonitor() {
  try {
    unmount_monitor_.thread = std::thread([this, loop_thread_id = gettid()] { RunUnmountMonitor(loop_thread_id); });
  } catch (const std::system_error& error) {
    LogWarning("cannot start the unmount monitor: {}", error.what());
  }
}

// The loop may be waiting for another mount's DESTROY, so other requests are queued for it.
void DeviceThreads::RunUnmountMonitor(pid_t loop_thread_id) {
  std::unique_lock lock(thread_mutex_);
  while (!unmount_monitor_.activated.wait_for(lock, kUnmountCheckInterval, [this] { return is_monitor_stopping_; })) {
    lock.unlock();
    while (IsDestroyingBlockMount(loop_thread_id)) {
      has_monitor_read_ = true;
      if (!ReceiveRequest(unmount_monitor_)) break;
    }
    lock.lock();
  }
}

void DeviceThreads::Start(bool has_concurrent_answers) {
  has_concurrent_answers_ = has_concurrent_answers;
  RestartThreads(/*has_permanent_thread=*/false);
  loop_reading_.Spawn(RunReaders());
}

bool DeviceThreads::RestartThreads(bool has_permanent_thread) {
  if (started_count_ > 0) {
    JoinThreads();
    started_count_ = 0;
    is_stopping_ = false;  // If the connection has ended meanwhile, the next read fails too.
    WriteRemainingReplies();
  }
  min_thread_count_ = has_permanent_thread ? 1 : 0;
  max_thread_count_ = std::clamp(CountUsableCores() / kCoresPerThread, min_thread_count_,
                                 has_permanent_thread ? kMaxThreadCount : kMaxWriterCount);
  if (has_permanent_thread) ChangeActiveCount(+1);
  return started_count_ >= min_thread_count_;
}

Task<> DeviceThreads::RunReaders() {
  while (true) {
    co_await ReadOnLoop();
    if (is_stopping_) co_return;
    if (RestartThreads(/*has_permanent_thread=*/true)) co_await ReadOnThreads();
    if (is_stopping_) co_return;
    RestartThreads(/*has_permanent_thread=*/false);
  }
}

Task<> DeviceThreads::ReadOnLoop() {
  const auto watcher = runtime_.Watch(device_);
  const bool has_many_cores = std::cmp_greater_equal(CountUsableCores(), 2 * kCoresPerThread);
  loop_answer_count_ = 0;
  for (TimePoint start_time = EventLoop::Now(); !is_stopping_;) {
    const bool has_more_requests = ReadBatchOnLoop(kMaxLoopBatchCost);
    if (loop_answer_count_ >= (has_many_cores ? kBurstAnswerCount : kModeAnswerCount)) {
      loop_answer_count_ = 0;
      const TimePoint now = EventLoop::Now();
      if (now - std::exchange(start_time, now) < (has_many_cores ? kBurstWindow : kThreadModeWindow)) co_return;
    }
    co_await (has_more_requests ? runtime_.Yield() : watcher->WaitUntilReadable());
  }
}

Task<> DeviceThreads::ReadOnThreads() {
  for (size_t answer_count = kModeAnswerCount; answer_count >= kModeAnswerCount;) {
    co_await runtime_.Sleep(kLoopModeWindow);
    answer_count = 0;
    for (Reader& reader : readers_) answer_count += reader.answer_count.exchange(0);
  }
}

bool DeviceThreads::ReadBatchOnLoop(size_t max_cost) {
  for (size_t cost = 0; cost < max_cost;) {
    if (has_monitor_read_) DispatchRequests();
    RequestSlot* const slot = ReadRequest(loop_receive_slot_);
    if (slot == nullptr) return false;
    cost += slot->header.len < kLargeMessageBytes ? 1 : kLargeRequestCost;
    if (has_concurrent_answers_ && handler_.TryAnswerConcurrently(*slot)) {
      slot->Clear();
      ++loop_answer_count_;
    } else {
      handler_.HandleRequest(slots_.MoveRequest(*slot));
    }
  }
  return true;
}

void DeviceThreads::WriteRemainingReplies() {
  while (WriteQueuedReply()) {
  }
}

void DeviceThreads::Stop() {
  JoinThreads();
  colocated_writer_.Shutdown();
  loop_reading_.Cancel();
  WriteRemainingReplies();
  DispatchRequests();
  ReadBatchOnLoop(16 * kMaxLoopBatchCost);  // A file may have been closed just now.
}

void DeviceThreads::JoinThreads() {
  {
    const std::lock_guard lock(thread_mutex_);
    is_stopping_ = true;
    active_count_ = 0;
  }
  eventfd_write(wake_event_.get(), 1);
  for (Reader& reader : readers_) {
    reader.activated.notify_one();
    if (reader.thread.joinable()) reader.thread.join();
  }
}

void DeviceThreads::ChangeActiveCount(int change) {
  const auto compute_count = [&] {
    const size_t count = active_count_;
    if (change > 0) return std::min(count + 1, max_thread_count_);
    const size_t required_count = EventLoop::Now() < requirement_end_time_.load() ? required_count_.load() : 0;
    return count > min_thread_count_ + required_count ? count - 1 : count;
  };
  if (compute_count() == active_count_) return;
  const std::lock_guard lock(thread_mutex_);
  if (is_stopping_) return;
  active_count_ = compute_count();
  if (const size_t index = started_count_; index < active_count_) {
    try {
      readers_[index].thread = std::thread([this, index] {
        pthread_setname_np(pthread_self(), "fuse");
        index < min_thread_count_ ? RunPermanentThread() : RunExtraThread(index);
      });
      ++started_count_;
    } catch (const std::system_error&) {
      active_count_ = index;  // At the limit on tasks, the running threads and the loop do the work.
    }
  } else if (change > 0) {
    readers_[active_count_ - 1].activated.notify_one();
  } else if (active_count_ == 0) {
    receiver_.remote().Post([](DeviceThreads& self) { self.WriteRemainingReplies(); });
  }
}

void DeviceThreads::AdjustThreadCount(Reader& reader, TimePoint now) {
  const Duration window = now - reader.window_start_time;
  if (window < kLoadWindow) return;
  const auto busy_percent = 100 * std::exchange(reader.busy_time, {}) / window;
  reader.window_start_time = now;
  if (busy_percent > kMaxBusyPercent) ChangeActiveCount(+1);
  if (busy_percent < kMinBusyPercent) ChangeActiveCount(-1);
}

void DeviceThreads::RunPermanentThread() {
  Reader& reader = readers_[0];
  PollPolicy policy(EventLoop::Now);
  if (runtime_.is_polling_enabled()) policy.Enable(CountUsableCores());
  while (!is_stopping_) {
    const TimePoint start_time = EventLoop::Now();
    if (DoWork(reader, start_time)) continue;
    if (!policy.Poll(start_time, [this](TimePoint) { return has_replies_ || WaitForDevice(0); })) SleepOnDevice();
    policy.RecordWait(start_time);
  }
}

bool DeviceThreads::WaitForDevice(int timeout_milliseconds) const {
  std::array<pollfd, 2> descriptors{{{.fd = device_, .events = POLLIN}, {.fd = wake_event_.get(), .events = POLLIN}}};
  const int ready_count = poll(descriptors.data(), descriptors.size(), timeout_milliseconds);
  if (eventfd_t count = 0; descriptors[1].revents != 0) eventfd_read(wake_event_.get(), &count);
  return ready_count > 0;
}

// This and SendReply each set their flag before they read the other's, so no reply is left without a thread.
void DeviceThreads::SleepOnDevice() {
  is_permanent_thread_sleeping_ = true;
  if (!has_replies_) WaitForDevice(-1);
  is_permanent_thread_sleeping_ = false;
}

void DeviceThreads::RunExtraThread(size_t index) {
  Reader& reader = readers_[index];
  while (!is_stopping_) {
    TimePoint idle_start_time = reader.window_start_time = EventLoop::Now();
    reader.busy_time = {};
    while (index < active_count_ && !is_stopping_) {
      const TimePoint now = EventLoop::Now();
      if (DoWork(reader, now)) {
        idle_start_time = EventLoop::Now();
      } else if (now > idle_start_time + kMaxIdlePollDuration) {
        ChangeActiveCount(-1);
        idle_start_time = now;
      } else {
        sched_yield();
      }
    }
    std::unique_lock lock(thread_mutex_);
    reader.activated.wait(lock, [&] { return index < active_count_ || is_stopping_; });
  }
}

bool DeviceThreads::DoWork(Reader& reader, TimePoint start_time) {
  AdjustThreadCount(reader, start_time);
  if (!WriteQueuedReply() && !(min_thread_count_ > 0 && ReceiveRequest(reader))) return false;
  // One long step may be a preemption, or a single caller's large request. More threads would help with neither.
  reader.busy_time += std::min(EventLoop::Now() - start_time, kLoadWindow / 4);
  return true;
}

bool DeviceThreads::ReceiveRequest(Reader& reader) {
  RequestSlot* const slot = ReadRequest(reader.receive_slot);
  if (slot == nullptr) return false;
  if (slot->header.opcode == FUSE_DESTROY) {
    const fuse_out_header reply{sizeof(reply), 0, slot->header.unique};
    std::ignore = write(device_, &reply, sizeof(reply));
    slot->Clear();
    return true;
  }
  if (min_thread_count_ > 0 && handler_.TryAnswerConcurrently(*slot)) {
    slot->Clear();
    reader.answer_count.fetch_add(1, std::memory_order_relaxed);
    return true;
  }
  RequestSlot& request = slots_.MoveRequest(*slot);
  std::unique_lock lock(request_mutex_);
  const bool needs_post = requests_.empty();
  requests_.push_back(&request);
  lock.unlock();
  if (needs_post) receiver_.remote().Post([](DeviceThreads& self) { self.DispatchRequests(); });
  return true;
}

RequestSlot* DeviceThreads::ReadRequest(RequestSlot*& receive_slot) {
  if (receive_slot == nullptr) receive_slot = &slots_.AllocateReceiveSlot();
  receive_slot->is_complete = read(device_, receive_slot->GetBuffer().data(), RequestSlot::kCapacity) > 0;
  if (receive_slot->is_complete) return receive_slot;
  const int error_number = errno;
  if (error_number != EAGAIN && error_number != EINTR && error_number != ENOENT && !is_stopping_.exchange(true)) {
    receiver_.remote().Post([error_number](DeviceThreads& self) { self.handler_.HandleDisconnection(error_number); });
  }
  return nullptr;
}

void DeviceThreads::DispatchRequests() {
  std::unique_lock lock(request_mutex_);
  const auto requests = std::exchange(requests_, {});
  lock.unlock();
  for (RequestSlot* request : requests) handler_.HandleRequest(*request);
}

bool DeviceThreads::ShouldQueueReply(size_t reply_bytes, size_t other_request_count) {
  if (other_request_count >= kMinOtherRequestCount) {
    ++window_reply_count_;
    if (const TimePoint now = EventLoop::Now(); now > reply_window_start_time_ + kReplyWindow) {
      const auto window_count =
          static_cast<size_t>((now - std::exchange(reply_window_start_time_, now)) / kReplyWindow);
      const size_t reply_count = std::exchange(window_reply_count_, 0) / window_count;
      required_count_ = std::min(reply_count / kRepliesPerRequiredThread, kMaxWriterCount);
      requirement_end_time_ = now + kReplyWindow + kLoadWindow;
    }
    const size_t required_count = std::max<size_t>(required_count_, reply_bytes > 2 * kLargeMessageBytes);
    if (active_count_ < min_thread_count_ + required_count) ChangeActiveCount(+1);
  }
  return active_count_ > min_thread_count_;
}

void DeviceThreads::SendReply(RequestSlot& request, std::span<const iovec> parts, BufferList data,
                              size_t other_request_count) {
  const size_t reply_bytes = static_cast<const fuse_out_header*>(parts[0].iov_base)->len;
  if (other_request_count < kMinOtherRequestCount && colocated_writer_.TryWriteReply(request, parts)) return;
  const bool is_cheap_to_keep = !data.empty() || reply_bytes <= kMaxCopiedReplyBytes;
  if (!is_cheap_to_keep || !ShouldQueueReply(reply_bytes, other_request_count)) return WriteReply(request, parts);
  Reply reply{.request = &request, .data = std::move(data)};
  for (const iovec& part : reply.data.empty() ? parts : parts.first(1)) {
    const auto* bytes = static_cast<const char*>(part.iov_base);
    reply.bytes.insert(reply.bytes.end(), bytes, bytes + part.iov_len);
  }
  {
    const std::lock_guard lock(reply_mutex_);
    replies_.push_back(std::move(reply));
    has_replies_ = true;
  }
  if (is_permanent_thread_sleeping_ && is_permanent_thread_sleeping_.exchange(false)) {
    eventfd_write(wake_event_.get(), 1);
  }
}

bool DeviceThreads::WriteQueuedReply() {
  if (!has_replies_) return false;
  std::unique_lock lock(reply_mutex_);
  if (replies_.empty()) return false;
  const Reply reply = std::move(replies_.front());
  replies_.pop_front();
  has_replies_ = !replies_.empty();
  lock.unlock();
  absl::InlinedVector<iovec, 8> parts{{const_cast<char*>(reply.bytes.data()), reply.bytes.size()}};
  for (const Buffer& buffer : reply.data.buffers()) parts.push_back({const_cast<char*>(buffer.data()), buffer.size()});
  WriteReply(*reply.request, parts);
  return true;
}

void DeviceThreads::WriteReply(RequestSlot& request, std::span<const iovec> parts) {
  // It fails only if the request or the connection has ended.
  std::ignore = writev(device_, parts.data(), static_cast<int>(parts.size()));
  slots_.Free(request);
}

}  // namespace rowan
