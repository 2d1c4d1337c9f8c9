#include "runtime/posix/event_loop.h"

#include <fcntl.h>
#include <sys/epoll.h>
#include <sys/timerfd.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <csignal>
#include <ctime>
#include <span>
#include <thread>
#include <tuple>

#include "runtime/file_descriptor.h"
#include "runtime/posix/idle_monitor.h"
#include "runtime/posix/poll_policy.h"
#include "runtime/posix/posix_mailbox.h"
#include "runtime/posix/timer_queue.h"

namespace rowan {
namespace {

// About a millisecond of copying or encryption.
constexpr size_t kMaxInlineBytesPerEvent = 2 * kMiB;
// What a system call costs, in bytes copied.
constexpr size_t kInlineOperationCost = 4 * kKiB;
constexpr size_t kMaxEventsPerTurn = 256;

// The read end and the write end of the pipe that carries signal numbers out of the handler. They are never closed.
std::array<int, 2> signal_pipe = {-1, -1};

void ReportSignal(int signal_number) {
  const int saved_errno = errno;
  const auto byte = static_cast<char>(signal_number);
  std::ignore = write(signal_pipe[1], &byte, 1);
  errno = saved_errno;
}

void SetTerminationHandler(void (*handler)(int)) {
  struct sigaction action{};
  action.sa_handler = handler;
  action.sa_flags = SA_RESTART;
  for (const int signal_number : {SIGINT, SIGTERM}) sigaction(signal_number, &action, nullptr);
}

Duration ReadClock(clockid_t clock) {
  timespec reading{};
  clock_gettime(clock, &reading);
  return std::chrono::seconds(reading.tv_sec) + Duration(reading.tv_nsec);
}

class EpollEventLoop final : public EventLoop {
 public:
  explicit EpollEventLoop(std::shared_ptr<LoadHint> load_hint) : load_hint_(std::move(load_hint)) {}
  ~EpollEventLoop() override {
    if (signal_watcher_) SetTerminationHandler(SIG_DFL);
    mailbox_->Close();
  }

  Status Initialize() {
    // These two only end a sleep. Being edge-triggered, they need no read.
    for (const int descriptor : {mailbox_->wake_descriptor(), system_timer_.get()}) {
      epoll_event event{.events = EPOLLIN | EPOLLET};
      if (!epoll_.is_valid() || descriptor < 0 || epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, descriptor, &event) != 0) {
        return MakeSystemError(errno, "cannot create an event loop");
      }
    }
    return {};
  }

  void Run(Task<> task) override {
    TaskGroup group;
    is_run_complete_ = false;
    group.Spawn(RunAndSetFlag(std::move(task), is_run_complete_));
    FinishTurn();
    while (!is_run_complete_) RunTurn();
  }

  void EnablePolling() override { poll_policy_.Enable(CountUsableCores()); }
  void SetBatchDelay(Duration delay) override { batch_delay_ = delay; }
  const std::shared_ptr<LoadHint>& load_hint() const override { return load_hint_; }

  Runtime::TimerId StartTimer(TimePoint deadline, std::function<void()> callback) override {
    return timers_.Add(deadline, std::move(callback));
  }
  void CancelTimer(Runtime::TimerId id) override { timers_.Cancel(id); }

  Task<> Yield() override {
    Waiter waiter;
    co_await Enqueue{{}, waiter, yielded_};
  }

  Task<> WaitForEndOfTurn() override { co_await turn_ended_.Wait(); }

  std::unique_ptr<DescriptorWatcher> Watch(int descriptor) override {
    return std::make_unique<Watcher>(*this, descriptor);
  }

  Task<int> WaitForTerminationSignal() override {
    if (!signal_watcher_) {
      [[maybe_unused]] static const int result = pipe2(signal_pipe.data(), O_NONBLOCK | O_CLOEXEC);
      ROWAN_CHECK(result == 0);
      signal_watcher_ = Watch(signal_pipe[0]);
      SetTerminationHandler(ReportSignal);
    }
    std::array<char, 64> signal_numbers{};
    while (read(signal_pipe[0], signal_numbers.data(), signal_numbers.size()) <= 0) {
      co_await signal_watcher_->WaitUntilReadable();
    }
    co_return signal_numbers[0];
  }

  std::shared_ptr<Mailbox> mailbox() const override { return mailbox_; }

  Duration GetBusyTime() override { return ReadClock(CLOCK_THREAD_CPUTIME_ID) - poll_policy_.polled_time(); }

  bool ChargeInlineIo(size_t byte_count) override {
    const bool is_over_budget = inline_byte_count_ >= kMaxInlineBytesPerEvent;
    inline_byte_count_ += byte_count + kInlineOperationCost;
    return is_over_budget;
  }

 private:
  // Level-triggered. An interest stays registered until it is reported without a waiter, so a task that alternates
  // between waiting and reading makes no epoll_ctl call.
  class Watcher final : public DescriptorWatcher {
   public:
    Watcher(EpollEventLoop& loop, int descriptor) : loop_(loop), descriptor_(descriptor) {}
    ~Watcher() override {
      SetInterests(0);
      for (epoll_event& event : loop_.unhandled_events_) {
        if (event.data.ptr == this) event.data.ptr = nullptr;
      }
    }

    Task<> WaitUntilReadable() override { return Wait(EPOLLIN, readable_); }
    Task<> WaitUntilWritable() override { return Wait(EPOLLOUT, writable_); }

    void HandleEvents(uint32_t events) {
      if ((events & (EPOLLERR | EPOLLHUP)) != 0) events |= EPOLLIN | EPOLLOUT;
      uint32_t interests = interests_ & ~(events & EPOLLOUT);
      if ((events & EPOLLIN) != 0 && readable_.empty()) interests &= ~EPOLLIN;
      SetInterests(interests);
      if ((events & EPOLLIN) != 0) readable_.NotifyAll();
      if ((events & EPOLLOUT) != 0) writable_.NotifyAll();
    }

   private:
    Task<> Wait(uint32_t interest, WaitQueue& ready) {
      // The kernel may lack the memory for a registration. The caller then tries its call again.
      if (!SetInterests(interests_ | interest)) co_return co_await loop_.Yield();
      co_await ready.Wait();
    }

    bool SetInterests(uint32_t interests) {
      if (interests == interests_) return true;
      const int change = interests == 0 ? EPOLL_CTL_DEL : EPOLL_CTL_MOD;
      epoll_event event{.events = interests, .data = {.ptr = this}};
      if (epoll_ctl(loop_.epoll_.get(), interests_ == 0 ? EPOLL_CTL_ADD : change, descriptor_, &event) != 0) {
        return false;
      }
      interests_ = interests;
      return true;
    }

    EpollEventLoop& loop_;
    const int descriptor_;
    uint32_t interests_ = 0;
    WaitQueue readable_;
    WaitQueue writable_;
  };

  struct Enqueue : std::suspend_always {
    void await_suspend(std::coroutine_handle<> handle) const {
      waiter.handle = handle;
      waiters.push_back(waiter);
    }

    Waiter& waiter;
    internal::IntrusiveList<Waiter>& waiters;
  };

  static Task<> RunAndSetFlag(Task<> task, bool& is_complete) {
    co_await task;
    is_complete = true;
  }

  void RunTurn() {
    // A task that yields during this turn resumes at the end of the next one.
    internal::IntrusiveList<Waiter> yielded;
    yielded.swap(yielded_);
    if (yielded.empty()) {
      batch_delay_ > Duration::zero() ? WaitForEventBatch() : WaitForEvents();
    } else {
      CollectEvents(0);
    }
    unhandled_events_ = std::span(events_).first(event_count_);
    while (!unhandled_events_.empty()) {
      const epoll_event event = unhandled_events_.front();
      unhandled_events_ = unhandled_events_.subspan(1);
      if (event.data.ptr == nullptr) continue;
      static_cast<Watcher*>(event.data.ptr)->HandleEvents(event.events);
      FinishEvent();
    }
    RunPosted();
    FireTimers();
    while (!yielded.empty()) yielded.front().Schedule();
    FinishTurn();
  }

  void FinishTurn() {
    FinishEvent();
    while (!turn_ended_.empty()) {
      turn_ended_.NotifyAll();
      FinishEvent();
    }
  }

  void FinishEvent() {
    RunReadyTasks();
    inline_byte_count_ = 0;
  }

  // Returns true if there is an event or a posted callback.
  bool CollectEvents(int timeout_milliseconds) {
    event_count_ = std::max(epoll_wait(epoll_.get(), events_.data(), kMaxEventsPerTurn, timeout_milliseconds), 0);
    return event_count_ > 0 || mailbox_->has_callbacks();
  }

  void WaitForEventBatch() {
    if (const TimePoint now = Now(); load_hint_->GetLevel(now) > 0) {
      std::this_thread::sleep_for(last_batch_time_ + batch_delay_ - now);
    }
    WaitForEvents();
    last_batch_time_ = Now();
  }

  void WaitForEvents() {
    const TimePoint start_time = Now();
    const TimePoint deadline = timers_.GetEarliestDeadline();
    if (deadline <= start_time) {
      CollectEvents(0);
      return;
    }
    idle_monitor_.RecordWait(start_time);
    if (load_hint_->GetLevel(start_time) > 0 ||
        !poll_policy_.Poll(start_time, [&](TimePoint now) { return CollectEvents(0) || now >= deadline; })) {
      ArmSystemTimer(start_time, deadline);
      mailbox_->SetSleeping(true);
      CollectEvents(mailbox_->has_callbacks() ? 0 : -1);
      mailbox_->SetSleeping(false);
    }
    poll_policy_.RecordWait(start_time);
  }

  // A timeout is usually cancelled and later than the armed deadline, so it costs no system call. An idle loop makes
  // the call, because that is cheaper than waking up for a cancelled timer.
  void ArmSystemTimer(TimePoint now, TimePoint deadline) {
    const bool can_keep_deadline = idle_monitor_.is_idle() ? armed_deadline_ == deadline : armed_deadline_ <= deadline;
    if (deadline == TimePoint::max() || (now < armed_deadline_ && can_keep_deadline)) return;
    armed_deadline_ = deadline;
    const int64_t nanoseconds = deadline.time_since_epoch().count();
    const itimerspec setting{.it_value = {nanoseconds / std::nano::den, nanoseconds % std::nano::den}};
    ROWAN_CHECK(timerfd_settime(system_timer_.get(), TFD_TIMER_ABSTIME, &setting, nullptr) == 0);
  }

  void RunPosted() {
    if (!mailbox_->has_callbacks()) return;
    for (absl::AnyInvocable<void()>& callback : mailbox_->TakeCallbacks()) {
      std::exchange(callback, nullptr)();
      FinishEvent();
    }
  }

  void FireTimers() {
    const TimePoint now = Now();
    // The count bounds the loop when a callback starts a timer that is already due.
    for (size_t count = timers_.size(); count > 0 && timers_.GetEarliestDeadline() <= now; --count) {
      timers_.TakeEarliest()();
      FinishEvent();
    }
  }

  const FileDescriptor epoll_{epoll_create1(EPOLL_CLOEXEC)};
  const std::shared_ptr<PosixMailbox> mailbox_ = std::make_shared<PosixMailbox>();
  const FileDescriptor system_timer_{timerfd_create(CLOCK_BOOTTIME, TFD_NONBLOCK | TFD_CLOEXEC)};
  std::array<epoll_event, kMaxEventsPerTurn> events_{};
  size_t event_count_ = 0;
  std::span<epoll_event> unhandled_events_;
  size_t inline_byte_count_ = 0;
  PollPolicy poll_policy_{Now, CountRunnableThreads};
  IdleMonitor idle_monitor_{Now()};
  const std::shared_ptr<LoadHint> load_hint_;
  Duration batch_delay_{};
  TimePoint last_batch_time_;

  TimerQueue timers_;
  TimePoint armed_deadline_ = TimePoint::max();
  internal::IntrusiveList<Waiter> yielded_;
  WaitQueue turn_ended_;
  bool is_run_complete_ = false;

  std::unique_ptr<DescriptorWatcher> signal_watcher_;
};

}  // namespace

Result<std::unique_ptr<EventLoop>> EventLoop::Create(std::shared_ptr<LoadHint> load_hint) {
  auto loop = std::make_unique<EpollEventLoop>(std::move(load_hint));
  ROWAN_RETURN_IF_ERROR(loop->Initialize());
  return std::unique_ptr<EventLoop>(std::move(loop));
}

TimePoint EventLoop::Now() { return TimePoint(ReadClock(CLOCK_BOOTTIME)); }

}  // namespace rowan
