#include "fuse/device/reply_deadline.h"

#include <unistd.h>

#include <atomic>
#include <csignal>
#include <optional>

#include "base/timespec.h"
#include "runtime/system_clocks.h"

namespace rowan {
namespace {

thread_local std::atomic<volatile uint32_t*> armed_timeout = nullptr;

void ClearTimeout(int /*signal_number*/) {
  if (volatile uint32_t* timeout = armed_timeout.load()) *timeout = 0;
}

std::optional<timer_t> CreateThreadTimer() {
  struct sigaction action{};
  action.sa_handler = ClearTimeout;
  action.sa_flags = SA_RESTART;
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGRTMIN);
  sigevent event{.sigev_signo = SIGRTMIN, .sigev_notify = SIGEV_THREAD_ID};
  event._sigev_un._tid = gettid();  // glibc 2.36 does not define sigev_notify_thread_id.
  timer_t timer{};
  const bool is_created = sigaction(SIGRTMIN, &action, nullptr) == 0 &&
                          pthread_sigmask(SIG_UNBLOCK, &signals, nullptr) == 0 &&
                          timer_create(CLOCK_BOOTTIME, &event, &timer) == 0;
  return is_created ? std::optional(timer) : std::nullopt;
}

// A zero `time` stops it. Returns false on failure.
bool SetThreadTimer(Duration time) {
  thread_local const std::optional<timer_t> kTimer = CreateThreadTimer();
  const itimerspec setting{.it_value = ConvertToTimespec(time)};
  return kTimer && timer_settime(*kTimer, TIMER_ABSTIME, &setting, nullptr) == 0;
}

}  // namespace

ReplyDeadline::ReplyDeadline(uint32_t& timeout, TimePoint deadline) {
  armed_timeout = &timeout;
  const Duration time = deadline.time_since_epoch();
  // A timer that is set to the past need not have fired when the call returns.
  if (!SetThreadTimer(time) || ReadClock(CLOCK_BOOTTIME) >= time) ClearTimeout(0);
}

ReplyDeadline::~ReplyDeadline() {
  armed_timeout = nullptr;
  SetThreadTimer({});
}

}  // namespace rowan
