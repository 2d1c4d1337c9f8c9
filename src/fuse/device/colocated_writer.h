// Writes the replies to one busy caller from that caller's own core (journal/mount-threads.md).
//
// A program that walks a tree sleeps for each of its requests, and waking its idle core from another one is two thirds
// of a request's time. So while one thread sends most requests, a writer thread with the policy SCHED_IDLE polls on
// that thread's core. The scheduler treats such a core as idle, so the caller stays there, and its wake-up is local.
//
// Any other work starves the writer, so it runs only while most cores are idle, and nothing may wait for it. It takes
// no lock, the loop takes back a reply that the writer does not begin at once, and a writer that is preempted amid a
// reply gets its normal priority back.
#pragma once

#include <sys/uio.h>

#include <array>
#include <atomic>
#include <span>
#include <thread>

#include "fuse/device/request_slots.h"
#include "runtime/posix/poll_policy.h"
#include "runtime/posix_runtime.h"

namespace rowan {

class ColocatedWriter {
 public:
  // All methods are for `runtime`'s loop.
  ColocatedWriter(PosixRuntime& runtime, int device, RequestSlots& slots);
  ~ColocatedWriter() { Shutdown(); }

  // Call it for every reply that need not be written at once. Returns true if the writer has taken a copy of `parts`,
  // and will free `request`.
  bool TryWriteReply(RequestSlot& request, std::span<const iovec> parts);
  // Returns once all replies have been written. It takes no more afterwards.
  void Shutdown();

 private:
  static constexpr size_t kMaxReplyBytes = 16 * kKiB;

  enum class Mode : int { kParked, kPolling, kExiting };
  enum class ReplyState : uint8_t { kUnused, kOffered, kWriting };
  struct Reply {
    std::atomic<ReplyState> state = ReplyState::kUnused;
    size_t size = 0;
    std::array<char, kMaxReplyBytes> bytes{};
    // Only the loop uses these two.
    RequestSlot* request = nullptr;
    TimePoint offer_time;
  };

  // Returns true if `thread_id` has received most of the recent replies, at a high rate.
  bool RecordCaller(pid_t thread_id, TimePoint now);
  void FreeAnsweredRequests();
  bool IsMachineMostlyIdle() const;
  bool TryStartPolling(TimePoint now);
  void StopPolling(Mode next_mode);
  Task<> MonitorProgress();
  // These two run on the writer thread.
  bool WriteOfferedReply();
  void RunThread();

  PosixRuntime& runtime_;
  const int device_;
  RequestSlots& slots_;
  const int core_count_ = CountUsableCores();
  bool is_enabled_;
  TimePoint next_start_time_;
  int64_t caller_score_ = 0;
  TimePoint last_reply_time_;
  std::atomic<pid_t> caller_id_ = 0;
  std::atomic<Mode> mode_ = Mode::kParked;
  std::atomic<bool> is_on_caller_core_ = false;
  // The caller preempts the writer within write(2), so its next reply may be ready before that call returns.
  std::array<Reply, 2> replies_;
  std::thread thread_;
  TaskGroup monitor_;
};

}  // namespace rowan
