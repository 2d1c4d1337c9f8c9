#include "fuse/device/colocated_readers.h"

#include <poll.h>
#include <pthread.h>
#include <sys/eventfd.h>

#include <algorithm>
#include <system_error>

#include "fuse/device/colocation.h"

namespace rowan {
namespace {

// A caller gets a reader after this many answers without such a pause between two.
constexpr uint32_t kMinAnswerCount = 8;
constexpr Duration kMaxCallerPause = 2ms;
// A reader stops when its caller has sent no request for this long.
constexpr Duration kIdleTimeout = 400us;
// Longer than a caller takes between two path walks.
constexpr Duration kMaxReadInterval = 60us;
// A starved reader delays a request by at most twice this.
constexpr int kMonitorIntervalMilliseconds = 1;
constexpr Duration kProgressTimeout = kMonitorIntervalMilliseconds * 1ms;
constexpr Duration kRetryInterval = 5ms;
constexpr pid_t kExitRequest = -1;

}  // namespace

ColocatedReaders::ColocatedReaders(Callbacks callbacks)
    : callbacks_(std::move(callbacks)), monitor_event_(eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC)) {}

void ColocatedReaders::Start() {
  if (!monitor_event_.is_valid() || sched_getaffinity(0, sizeof(allowed_cores_), &allowed_cores_) != 0) return;
  is_started_ = true;
  try {
    monitor_ = std::thread(&ColocatedReaders::RunMonitor, this);
  } catch (const std::system_error&) {
    is_started_ = false;
  }
}

void ColocatedReaders::Stop() {
  if (!is_started_.exchange(false)) return;
  eventfd_write(monitor_event_.get(), 1);
  monitor_.join();
}

void ColocatedReaders::RecordAnswer(pid_t thread_id, TimePoint now) {
  if (!is_started_ || thread_id == 0) return;
  Caller& caller = callers_[thread_id % kCallerCount];
  const bool is_same_caller = caller.thread_id.exchange(thread_id) == thread_id;
  if (now > caller.last_answer_time.exchange(now) + kMaxCallerPause || !is_same_caller) caller.answer_count = 0;
  if (++caller.answer_count < kMinAnswerCount || now < next_start_time_.load() || HasReader(thread_id)) return;
  if (new_caller_id_.exchange(thread_id) == 0) eventfd_write(monitor_event_.get(), 1);
}

bool ColocatedReaders::HasReader(pid_t thread_id) const {
  return std::ranges::any_of(readers_, [thread_id](const Reader& reader) { return reader.caller_id == thread_id; });
}

bool ColocatedReaders::IsReading(TimePoint now) const {
  return std::ranges::any_of(readers_, [now](const Reader& reader) {
    return reader.caller_id != 0 && now < reader.last_read_time.load() + kMaxReadInterval;
  });
}

void ColocatedReaders::RunMonitor() {
  pthread_setname_np(pthread_self(), "fuse-monitor");
  while (is_started_) {
    const bool has_readers = std::ranges::any_of(readers_, &std::optional<int>::has_value, &Reader::core);
    pollfd event{.fd = monitor_event_.get(), .events = POLLIN};
    if (eventfd_t count = 0; poll(&event, 1, has_readers ? kMonitorIntervalMilliseconds : -1) > 0) {
      eventfd_read(monitor_event_.get(), &count);
    }
    const TimePoint now = callbacks_.read_clock();
    const pid_t caller_id = new_caller_id_.exchange(0);
    if (caller_id != 0 && !HasReader(caller_id) && !TryStartReader(caller_id)) next_start_time_ = now + kRetryInterval;
    for (Reader& reader : readers_) CheckReader(reader, now);
  }
  for (Reader& reader : readers_) StopReader(reader);
  for (Reader& reader : readers_) {
    if (!reader.thread.joinable()) continue;
    reader.caller_id = kExitRequest;
    reader.caller_id.notify_one();
    reader.thread.join();
    reader.caller_id = 0;
  }
}

bool ColocatedReaders::TryStartReader(pid_t caller_id) {
  const auto reader =
      std::ranges::find_if(readers_, [](const Reader& other) { return other.caller_id == 0 && other.is_parked; });
  if (!can_restore_policy_ || reader == readers_.end() || callbacks_.count_idle_cores() <= 0) return false;
  const std::optional<int> core = FindLastCore(caller_id, allowed_cores_);
  if (!core) return false;
  if (!reader->thread.joinable()) {
    // Creating a thread takes the allocator's locks, which a starved reader may hold.
    for (Reader& other : readers_) StopReader(other);
    try {
      reader->thread = std::thread(&ColocatedReaders::RunReader, this, reader - readers_.begin());
    } catch (const std::system_error&) {
      return false;
    }
    can_restore_policy_ = CanLeaveIdlePolicy(reader->thread);
    if (!can_restore_policy_) return false;
  }
  if (!PinThread(reader->thread.native_handle(), *core)) return false;
  reader->core = core;
  SetSchedulingPolicy(reader->thread, SCHED_IDLE);
  reader->last_read_time = callbacks_.read_clock() - kMaxReadInterval;
  reader->caller_id = caller_id;
  reader->caller_id.notify_one();
  return true;
}

void ColocatedReaders::CheckReader(Reader& reader, TimePoint now) {
  if (!reader.core) return;
  const pid_t caller_id = reader.caller_id;
  if (caller_id == 0 || now > reader.last_read_time.load() + kProgressTimeout) return StopReader(reader);
  const std::optional<int> core = FindLastCore(caller_id, allowed_cores_);
  if (core && core != reader.core && PinThread(reader.thread.native_handle(), *core)) reader.core = core;
}

void ColocatedReaders::StopReader(Reader& reader) {
  if (!std::exchange(reader.core, std::nullopt)) return;
  reader.caller_id = 0;
  SetSchedulingPolicy(reader.thread, SCHED_OTHER);
  pthread_setaffinity_np(reader.thread.native_handle(), sizeof(allowed_cores_), &allowed_cores_);
}

void ColocatedReaders::RunReader(size_t index) {
  pthread_setname_np(pthread_self(), "fuse-local");
  Reader& reader = readers_[index];
  while (true) {
    reader.caller_id.wait(0);
    pid_t caller_id = reader.caller_id;
    if (caller_id == kExitRequest) return;
    reader.is_parked = false;
    for (TimePoint deadline = callbacks_.read_clock() + kIdleTimeout;
         caller_id != 0 && reader.caller_id == caller_id;) {
      const TimePoint now = callbacks_.read_clock();
      reader.last_read_time = now;
      if (callbacks_.receive_request(index) == caller_id) {
        deadline = now + kIdleTimeout;
      } else if (now > deadline) {
        reader.caller_id.compare_exchange_strong(caller_id, 0);
        break;
      }
      // A caller in another control group does not preempt this thread.
      sched_yield();
    }
    reader.is_parked = true;
  }
}

}  // namespace rowan
