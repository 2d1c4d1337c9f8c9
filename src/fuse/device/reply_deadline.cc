#include "fuse/device/reply_deadline.h"

#include <unistd.h>

#include <atomic>
#include <csignal>
#include <utility>

namespace rowan {
namespace {

thread_local std::atomic<volatile uint32_t*> armed_timeout = nullptr;

void ClearTimeout(int /*signal_number*/) {
  if (volatile uint32_t* timeout = armed_timeout.load()) *timeout = 0;
}

}  // namespace

ReplyDeadline::ReplyDeadline() {
  struct sigaction action{};
  action.sa_handler = ClearTimeout;
  action.sa_flags = SA_RESTART;
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGRTMIN);
  sigevent event{.sigev_signo = SIGRTMIN, .sigev_notify = SIGEV_THREAD_ID};
  event._sigev_un._tid = gettid();  // glibc 2.36 does not define sigev_notify_thread_id.
  timer_t timer{};
  if (sigaction(SIGRTMIN, &action, nullptr) == 0 && pthread_sigmask(SIG_UNBLOCK, &signals, nullptr) == 0 &&
      timer_create(CLOCK_BOOTTIME, &event, &timer) == 0) {
    timer_ = timer;
  }
}

ReplyDeadline::~ReplyDeadline() {
  Disarm();
  if (timer_) timer_delete(*timer_);
}

void ReplyDeadline::Arm(uint32_t& timeout, TimePoint deadline) {
  armed_timeout = &timeout;
  is_armed_ = true;
  const auto seconds = std::chrono::floor<std::chrono::seconds>(deadline.time_since_epoch());
  const itimerspec setting{.it_value = {seconds.count(), (deadline.time_since_epoch() - seconds).count()}};
  // A timer that is set to the past need not have fired when the call returns.
  timespec now{};
  if (!timer_ || timer_settime(*timer_, TIMER_ABSTIME, &setting, nullptr) != 0 ||
      clock_gettime(CLOCK_BOOTTIME, &now) != 0 ||
      std::chrono::seconds(now.tv_sec) + Duration(now.tv_nsec) >= deadline.time_since_epoch()) {
    ClearTimeout(0);
  }
}

void ReplyDeadline::Disarm() {
  if (!std::exchange(is_armed_, false)) return;
  armed_timeout = nullptr;
  const itimerspec setting{};
  if (timer_) timer_settime(*timer_, 0, &setting, nullptr);
}

}  // namespace rowan
