#include "fuse/device/colocated_writer.h"

#include <fcntl.h>
#include <pthread.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <charconv>
#include <system_error>

#include "runtime/file_descriptor.h"
#include "runtime/posix/event_loop.h"

namespace rowan {
namespace {

// With fewer, the loop does not poll, and the scheduler would move it to the caller's core too.
constexpr int kMinCoreCount = 8;
// A reply to the caller adds 1 to its score.
constexpr int64_t kStartScore = 96;
constexpr int64_t kStopScore = 16;
constexpr int64_t kMaxScore = 512;
constexpr int64_t kOtherCallerPenalty = 2;
constexpr int64_t kRetractionPenalty = 4;
constexpr Duration kScoreDecayInterval = 300us;
// The writer cannot run before the caller sleeps. A longer wait would cost more than the remote wake-up.
constexpr Duration kOfferTimeout = 15us;
constexpr Duration kMonitorInterval = 2ms;
constexpr Duration kWriteTimeout = 1ms;
// Longer than a validation on a local network.
constexpr Duration kIdleTimeout = 2ms;
// After the machine was busy, or a reply was delayed.
constexpr Duration kRetryInterval = 50ms;
constexpr int64_t kRepliesPerCoreCheck = 4;

bool SetPolicy(std::thread& thread, int policy) {
  const sched_param parameters{};
  return pthread_setschedparam(thread.native_handle(), policy, &parameters) == 0;
}

int64_t CountPreemptions() {
  rusage usage{};
  getrusage(RUSAGE_THREAD, &usage);
  return usage.ru_nivcsw;
}

// It allocates no memory, because the allocator has locks.
bool MoveToCoreOf(pid_t thread_id, const cpu_set_t& allowed_cores) {
  constexpr int kFieldsFromNameToCore = 37;
  std::array<char, 1024> bytes{};
  fmt::format_to(bytes.data(), "/proc/{0}/task/{0}/stat", thread_id);
  const FileDescriptor file(open(bytes.data(), O_RDONLY | O_CLOEXEC));
  std::string_view text(bytes.data(), std::max<ssize_t>(read(file.get(), bytes.data(), bytes.size()), 0));
  text.remove_prefix(text.rfind(')') + 1);
  for (int count = 0; count < kFieldsFromNameToCore; ++count) text.remove_prefix(text.find(' ') + 1);
  int core = 0;
  if (std::from_chars(text.data(), text.data() + text.size(), core).ec != std::errc()) return false;
  if (!CPU_ISSET(core, &allowed_cores)) return false;
  cpu_set_t cores{};
  CPU_SET(core, &cores);
  return core == sched_getcpu() || sched_setaffinity(0, sizeof(cores), &cores) == 0;
}

}  // namespace

ColocatedWriter::ColocatedWriter(PosixRuntime& runtime, int device, RequestSlots& slots)
    : runtime_(runtime), device_(device), slots_(slots), is_enabled_(geteuid() == 0 && core_count_ >= kMinCoreCount) {}

bool ColocatedWriter::TryWriteReply(RequestSlot& request, std::span<const iovec> parts) {
  const auto thread_id = static_cast<pid_t>(request.header.pid);
  if (!is_enabled_ || !runtime_.is_polling_enabled() || thread_id == 0) return false;
  const TimePoint now = EventLoop::Now();
  const bool is_small = static_cast<const fuse_out_header*>(parts[0].iov_base)->len <= kMaxReplyBytes;
  if (!is_small || !RecordCaller(thread_id, now)) return false;
  if (mode_ == Mode::kParked && !TryStartPolling(now)) return false;
  FreeAnsweredRequests();
  const auto reply = std::ranges::find(replies_, nullptr, &Reply::request);
  if (!is_on_caller_core_ || reply == replies_.end()) return false;

  reply->size = 0;
  for (const iovec& part : parts) {
    std::copy_n(static_cast<const char*>(part.iov_base), part.iov_len, reply->bytes.data() + reply->size);
    reply->size += part.iov_len;
  }
  reply->state = ReplyState::kOffered;
  while (reply->state == ReplyState::kOffered && EventLoop::Now() < now + kOfferTimeout) {
  }
  if (auto offered = ReplyState::kOffered; reply->state.compare_exchange_strong(offered, ReplyState::kUnused)) {
    caller_score_ -= kRetractionPenalty;
    return false;
  }
  reply->request = &request;
  reply->offer_time = now;
  return true;
}

bool ColocatedWriter::RecordCaller(pid_t thread_id, TimePoint now) {
  const auto count_intervals = [](TimePoint time) { return time.time_since_epoch() / kScoreDecayInterval; };
  caller_score_ -= count_intervals(now) - count_intervals(std::exchange(last_reply_time_, now));
  caller_score_ =
      std::clamp<int64_t>(caller_score_ + (thread_id == caller_id_ ? 1 : -kOtherCallerPenalty), 0, kMaxScore);
  if (caller_score_ == 0) caller_id_ = thread_id;
  return thread_id == caller_id_ && caller_score_ >= (mode_ == Mode::kParked ? kStartScore : kStopScore);
}

void ColocatedWriter::FreeAnsweredRequests() {
  for (Reply& reply : replies_) {
    if (reply.request != nullptr && reply.state == ReplyState::kUnused) {
      slots_.Free(*std::exchange(reply.request, nullptr));
    }
  }
}

bool ColocatedWriter::IsMachineMostlyIdle() const { return CountRunnableThreads() <= core_count_ / 2; }

bool ColocatedWriter::TryStartPolling(TimePoint now) {
  if (now < next_start_time_) return false;
  next_start_time_ = now + kRetryInterval;
  if (!IsMachineMostlyIdle()) return false;
  if (!thread_.joinable()) {
    try {
      thread_ = std::thread(&ColocatedWriter::RunThread, this);
    } catch (const std::system_error&) {
      return false;
    }
    // Leaving SCHED_IDLE needs CAP_SYS_NICE.
    if (!SetPolicy(thread_, SCHED_IDLE) || !SetPolicy(thread_, SCHED_OTHER)) {
      Shutdown();
      return false;
    }
  }
  next_start_time_ = now;
  SetPolicy(thread_, SCHED_IDLE);
  mode_ = Mode::kPolling;
  mode_.notify_one();
  monitor_.Spawn(MonitorProgress());
  return true;
}

void ColocatedWriter::StopPolling(Mode next_mode) {
  SetPolicy(thread_, SCHED_OTHER);
  mode_ = next_mode;
  mode_.notify_one();
}

void ColocatedWriter::Shutdown() {
  is_enabled_ = false;
  if (!thread_.joinable()) return;
  monitor_.Cancel();
  StopPolling(Mode::kExiting);
  thread_.join();
  FreeAnsweredRequests();
}

Task<> ColocatedWriter::MonitorProgress() {
  for (bool is_useful = true; is_useful;) {
    co_await runtime_.Sleep(kMonitorInterval);
    FreeAnsweredRequests();
    const TimePoint now = EventLoop::Now();
    const auto is_stalled = [now](const Reply& reply) {
      return reply.request && now > reply.offer_time + kWriteTimeout;
    };
    if (std::ranges::any_of(replies_, is_stalled) || !IsMachineMostlyIdle()) next_start_time_ = now + kRetryInterval;
    is_useful = now >= next_start_time_ && caller_score_ >= kStopScore && now < last_reply_time_ + kIdleTimeout;
  }
  StopPolling(Mode::kParked);
}

bool ColocatedWriter::WriteOfferedReply() {
  for (Reply& reply : replies_) {
    auto offered = ReplyState::kOffered;
    if (reply.state != offered || !reply.state.compare_exchange_strong(offered, ReplyState::kWriting)) continue;
    // It fails only if the request or the connection has ended.
    std::ignore = write(device_, reply.bytes.data(), reply.size);
    reply.state = ReplyState::kUnused;
    return true;
  }
  return false;
}

void ColocatedWriter::RunThread() {
  pthread_setname_np(pthread_self(), "fuse-reply");
  cpu_set_t allowed_cores{};
  sched_getaffinity(0, sizeof(allowed_cores), &allowed_cores);
  while (mode_ != Mode::kExiting) {
    mode_.wait(Mode::kParked);
    for (int64_t preemption_count = 0, reply_count = 0; mode_ == Mode::kPolling;) {
      // A caller on this core displaces the writer after each reply.
      if (WriteOfferedReply() && ++reply_count % kRepliesPerCoreCheck == 0) {
        const int64_t previous_count = std::exchange(preemption_count, CountPreemptions());
        if (preemption_count - previous_count < kRepliesPerCoreCheck / 2) is_on_caller_core_ = false;
      }
      if (!is_on_caller_core_) is_on_caller_core_ = MoveToCoreOf(caller_id_, allowed_cores);
      // A caller in another control group does not preempt this thread.
      sched_yield();
    }
    is_on_caller_core_ = false;
  }
}

}  // namespace rowan
