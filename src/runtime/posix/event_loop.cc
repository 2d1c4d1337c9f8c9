#include "runtime/posix/event_loop.h"

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/posix/stream_descriptor.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/signal_set.hpp>
#include <boost/asio/steady_timer.hpp>
#include <csignal>
#include <ctime>

#include "runtime/posix/timer_queue.h"

namespace rowan {
namespace {

namespace asio = boost::asio;
using AsioError = boost::system::error_code;
using Descriptor = asio::posix::basic_stream_descriptor<asio::io_context::executor_type>;

// About a millisecond of copying or encryption.
constexpr size_t kMaxInlineBytesPerEvent = 2 * kMiB;
// What a system call costs, in bytes copied.
constexpr size_t kInlineOperationCost = 4 * kKiB;
// A poll that finds an event adds one credit, and one that times out takes one. Without credit, few waits poll.
constexpr int kMaxPollCredit = 8;
constexpr int kEventsPerTrialPoll = 32;

class AsioEventLoop final : public EventLoop {
 public:
  void Run(Task<> task) override {
    TaskGroup group;
    group.Spawn(RunAndStop(std::move(task)));
    context_.restart();
    Post([] {});
    const auto work = asio::make_work_guard(context_);
    while (!context_.stopped()) {
      if (!PollForEvent()) context_.run_one();
    }
  }

  void SetPollDuration(Duration duration) override { poll_duration_ = duration; }

  Runtime::TimerId StartTimer(TimePoint deadline, std::function<void()> callback) override {
    return timers_.Add(deadline, std::move(callback));
  }
  void CancelTimer(Runtime::TimerId id) override { timers_.Cancel(id); }

  Task<> Yield() override {
    if (!std::exchange(is_yield_posted_, true)) asio::post(context_, [this] { CloseYieldBatch(); });
    co_await open_yield_batch_.Wait();
    co_await closed_yield_batch_.Wait();
  }

  std::unique_ptr<DescriptorWatcher> Watch(int descriptor) override;

  Task<int> WaitForTerminationSignal() override {
    if (!signals_) {
      signals_.emplace(context_, SIGINT, SIGTERM);
      ReceiveSignal();
    }
    if (!has_unreported_signal_) co_await signal_received_.Wait();
    has_unreported_signal_ = false;
    co_return last_signal_number_;
  }

  void Post(std::function<void()> callback) override {
    asio::post(context_, [this, callback = std::move(callback)] {
      callback();
      FinishEvent();
    });
  }

  bool ChargeInlineIo(size_t byte_count) override {
    const bool is_over_budget = inline_byte_count_ >= kMaxInlineBytesPerEvent;
    inline_byte_count_ += byte_count + kInlineOperationCost;
    return is_over_budget;
  }

  // Every handler ends with this call.
  void FinishEvent() {
    RunReadyTasks();
    inline_byte_count_ = 0;
    // A timeout is usually cancelled and later than the armed deadline, so it costs no system call.
    if (timers_.GetEarliestDeadline() < armed_deadline_) ArmSystemTimer();
  }

 private:
  Task<> RunAndStop(Task<> task) {
    co_await task;
    context_.stop();
  }

  // Returns true if it has run a handler.
  bool PollForEvent() {
    if (poll_duration_ == Duration::zero()) return false;
    if (poll_credit_ == 0 && ++unpolled_event_count_ < kEventsPerTrialPoll) return false;
    if (context_.poll_one() > 0) return true;
    unpolled_event_count_ = 0;
    for (const TimePoint deadline = Now() + poll_duration_; Now() < deadline;) {
      if (context_.poll_one() == 0) continue;
      poll_credit_ = std::min(poll_credit_ + 1, kMaxPollCredit);
      return true;
    }
    poll_credit_ = std::max(poll_credit_ - 1, 0);
    return false;
  }

  // Asio polls the descriptors before it runs a posted handler, but queues their handlers behind it. Hence two posts.
  void CloseYieldBatch() {
    is_yield_posted_ = false;
    Post([this] { closed_yield_batch_.NotifyAll(); });
    open_yield_batch_.NotifyAll();
    FinishEvent();
  }

  void ArmSystemTimer() {
    armed_deadline_ = timers_.GetEarliestDeadline();
    const TimePoint now = Now();
    system_timer_.expires_after(std::max(armed_deadline_, now) - now);
    system_timer_.async_wait([this](AsioError error) {
      if (!error) FireTimers();
    });
  }

  void FireTimers() {
    armed_deadline_ = TimePoint::max();
    const TimePoint now = Now();
    // The count bounds the loop when a callback starts a timer that is already due.
    for (size_t count = timers_.size(); count > 0 && timers_.GetEarliestDeadline() <= now; --count) {
      timers_.TakeEarliest()();
      RunReadyTasks();
    }
    FinishEvent();
  }

  void ReceiveSignal() {
    signals_->async_wait([this](AsioError error, int signal_number) {
      if (error) return;
      last_signal_number_ = signal_number;
      has_unreported_signal_ = true;
      signal_received_.NotifyAll();
      ReceiveSignal();
      FinishEvent();
    });
  }

  // Descriptors need no locks, but the handler queue does, because worker threads post to it.
  asio::io_context context_{BOOST_ASIO_CONCURRENCY_HINT_UNSAFE_IO};
  size_t inline_byte_count_ = 0;

  Duration poll_duration_{};
  int poll_credit_ = 0;
  int unpolled_event_count_ = 0;

  TimerQueue timers_;
  asio::steady_timer system_timer_{context_};
  TimePoint armed_deadline_ = TimePoint::max();

  bool is_yield_posted_ = false;
  WaitQueue open_yield_batch_;
  WaitQueue closed_yield_batch_;

  std::optional<asio::signal_set> signals_;
  int last_signal_number_ = 0;
  bool has_unreported_signal_ = false;
  WaitQueue signal_received_;
};

// The state of a watcher, which Asio's pending handlers keep alive.
class Registration : public std::enable_shared_from_this<Registration> {
 public:
  Registration(AsioEventLoop& loop, asio::io_context& context, int descriptor)
      : loop_(loop), descriptor_(context.get_executor(), descriptor) {}

  Task<> Wait(Descriptor::wait_type type) {
    Direction& direction = GetDirection(type);
    if (!std::exchange(direction.is_armed, true)) Arm(type);
    co_await direction.ready.Wait();
  }

  void Release() { descriptor_.release(); }

 private:
  struct Direction {
    bool is_armed = false;
    WaitQueue ready;
  };

  Direction& GetDirection(Descriptor::wait_type type) { return type == Descriptor::wait_read ? reads_ : writes_; }

  void Arm(Descriptor::wait_type type) {
    descriptor_.async_wait(type, [self = shared_from_this(), type](AsioError error) { self->Complete(type, error); });
  }

  void Complete(Descriptor::wait_type type, AsioError error) {
    if (!descriptor_.is_open()) return;
    if (error == asio::error::operation_aborted) return Arm(type);
    // Asio never unsubscribes from EPOLLOUT, which would then wake the loop at every later wait for input.
    if (type == Descriptor::wait_write) descriptor_.assign(descriptor_.release());
    GetDirection(type).is_armed = false;
    GetDirection(type).ready.NotifyAll();
    loop_.FinishEvent();
  }

  AsioEventLoop& loop_;
  Descriptor descriptor_;
  Direction reads_;
  Direction writes_;
};

class AsioWatcher final : public DescriptorWatcher {
 public:
  explicit AsioWatcher(std::shared_ptr<Registration> registration) : registration_(std::move(registration)) {}
  ~AsioWatcher() override { registration_->Release(); }

  Task<> WaitUntilReadable() override { return registration_->Wait(Descriptor::wait_read); }
  Task<> WaitUntilWritable() override { return registration_->Wait(Descriptor::wait_write); }

 private:
  std::shared_ptr<Registration> registration_;
};

std::unique_ptr<DescriptorWatcher> AsioEventLoop::Watch(int descriptor) {
  return std::make_unique<AsioWatcher>(std::make_shared<Registration>(*this, context_, descriptor));
}

}  // namespace

std::unique_ptr<EventLoop> EventLoop::Create() { return std::make_unique<AsioEventLoop>(); }

TimePoint EventLoop::Now() {
  timespec now{};
  clock_gettime(CLOCK_BOOTTIME, &now);
  return TimePoint(std::chrono::seconds(now.tv_sec) + Duration(now.tv_nsec));
}

}  // namespace rowan
