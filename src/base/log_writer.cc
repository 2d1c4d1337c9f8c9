#include "base/log_writer.h"

#include <pthread.h>
#include <unistd.h>

#include <cerrno>
#include <chrono>
#include <condition_variable>
#include <csignal>
#include <memory>
#include <mutex>
#include <string>
#include <system_error>
#include <thread>
#include <utility>

namespace rowan {
namespace {

constexpr std::chrono::seconds kWriteTimeout{1};
constexpr size_t kMaxQueuedBytes = size_t{1} << 20;

void WriteToStandardError(std::string_view text) {
  while (!text.empty()) {
    const ssize_t byte_count = write(STDERR_FILENO, text.data(), text.size());
    if (byte_count < 0 && errno == EINTR) continue;
    if (byte_count <= 0) return;
    text.remove_prefix(byte_count);
  }
}

// Its thread exists only while lines are queued.
class LogQueue {
 public:
  void WriteLine(std::string_view line) {
    std::unique_lock lock(mutex_);
    if (queued_text_.size() >= kMaxQueuedBytes) return;
    queued_text_ += line;
    if (!has_thread_) has_thread_ = StartThread();
    // At the limit on tasks, a line is worth more than the protection from a stall.
    if (!has_thread_) return WriteToStandardError(std::exchange(queued_text_, {}));
    if (!is_stalled_) is_stalled_ = !emptied_.wait_for(lock, kWriteTimeout, [this] { return !has_thread_; });
    // A fork may follow, and its child may start threads only if the parent had no other.
    if (!has_thread_) JoinThread();
  }

 private:
  void JoinThread() {
    if (thread_.joinable()) thread_.join();
  }

  bool StartThread() {
    JoinThread();
    // The thread inherits this mask, and so takes no signal that the process reads from a signalfd.
    sigset_t all_signals;
    sigset_t previous_mask;
    sigfillset(&all_signals);
    pthread_sigmask(SIG_SETMASK, &all_signals, &previous_mask);
    bool is_started = true;
    try {
      thread_ = std::thread([this] { WriteQueuedText(); });
    } catch (const std::system_error&) {
      is_started = false;
    }
    pthread_sigmask(SIG_SETMASK, &previous_mask, nullptr);
    return is_started;
  }

  void WriteQueuedText() {
    std::unique_lock lock(mutex_);
    while (!queued_text_.empty()) {
      const std::string text = std::exchange(queued_text_, {});
      lock.unlock();
      WriteToStandardError(text);
      lock.lock();
    }
    has_thread_ = is_stalled_ = false;
    emptied_.notify_all();
  }

  std::mutex mutex_;  // Guards the members below.
  std::condition_variable emptied_;
  std::string queued_text_;
  std::thread thread_;
  bool has_thread_ = false;  // Once it is false, `thread_` no longer needs the mutex.
  bool is_stalled_ = false;
};

// Never destroyed, because its thread may outlast `main`.
LogQueue* log_queue = nullptr;

}  // namespace

void WriteLogLine(std::string_view line) {
  log_queue == nullptr ? WriteToStandardError(line) : log_queue->WriteLine(line);
}

void EnableLogWriteTimeout() {
  log_queue = new LogQueue;
  // A child has no writing thread, and the parent's mutex may be locked.
  pthread_atfork(nullptr, nullptr, [] { std::construct_at(log_queue); });
}

}  // namespace rowan
